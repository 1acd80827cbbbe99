package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/testing/s3test"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/verify"
)

// bucketMirror is an audit.Mirror that records its rounds and counts its warnings.
type bucketMirror struct {
	audit.Mirror
	addedRounds  []uint64
	warningCount int
}

func newBucketMirror(cluster *apitest.Cluster, endpoint s3test.Endpoint, prefix string, last uint64) *bucketMirror {
	m := new(bucketMirror)
	m.Mirror = audit.Mirror{Network: cluster.Network.Network, Directory: s3test.Location + prefix, LastRound: last,
		Getenv: endpoint.Getenv, LeaseInterval: time.Second, Metrics: new(audit.MirrorMetrics),
		HandleWarning: func(error) { m.warningCount++ },
		HandleRound: func(report *verify.Report) error {
			m.addedRounds = append(m.addedRounds, report.Header.Round)
			return nil
		}}
	return m
}

func (m *bucketMirror) expectRounds(t *testing.T, expected ...uint64) {
	t.Helper()
	err := m.CopyRounds(t.Context())
	if slices.Sort(m.addedRounds); err != nil || !slices.Equal(m.addedRounds, expected) {
		t.Fatalf("added the rounds %v with error %v, expected %v", m.addedRounds, err, expected)
	}
}

func TestMirrorInABucket(t *testing.T) {
	sample.SkipUnlessSelected(t)
	server := s3test.Start(t)
	publicURL := server.URL + "/" + s3test.Bucket
	for _, variable := range server.GetEnvironment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}

	t.Run("a handover", func(t *testing.T) {
		cluster, s := startMockNetwork(t)
		cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))
		cluster.PublishRound()
		successor := cluster.StartSuccessor(t)
		publishEmptyRounds(successor, 8)
		s.runCommand("", "mirror --to 7 --out", s3test.Location+"/handover").expectExit(0, "round 1: 3 inputs")
		cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
		s.runCommand("", "mirror --to 8 --out", s3test.Location+"/handover/").expectExit(0, "Mirrored round 8")
		s.runCommand("", "verify --from 1 --mirror", publicURL+"/handover").expectExit(0, "Round 8 of successor")
		_, other := startMockNetwork(t)
		other.runCommand("", "mirror --out", s3test.Location+"/handover").expectExit(exitUsage, "mirrors network")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		s.runCommand("", "mirror --out", s3test.Location+"/handover").expectExit(exitFailure, "signature")
	})

	t.Run("faults of the store", func(t *testing.T) {
		cluster, s := startMockNetwork(t)
		cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))
		publishEmptyRounds(cluster, 2)
		proxy := server.StartProxy(t)
		var requestCount atomic.Int64
		proxy.SetFaultSelector(func(request *http.Request) (fault s3test.Fault) {
			if strings.Contains(request.URL.Path, "/rounds/") && requestCount.Add(1) <= 40 {
				faults := []s3test.Fault{{Status: 403}, {CutRequestAfter: 5}, {ShouldAlterRequest: true}, {Status: 503}}
				return faults[requestCount.Load()%4]
			}
			return fault
		})
		mirror := newBucketMirror(cluster, proxy.Endpoint, "/faults", 2)
		if mirror.expectRounds(t, 1, 2); mirror.warningCount != 1 {
			t.Errorf("%d warnings, expected 1", mirror.warningCount)
		}
		s.runCommand("", "verify --from 1 --mirror", publicURL+"/faults").expectExit(0, "Round 2 verified")
	})

	t.Run("an interrupted repair and a damaged object", func(t *testing.T) {
		cluster, s := startMockNetwork(t)
		publishEmptyRounds(cluster, 4)
		newBucketMirror(cluster, server, "/repair", 4).expectRounds(t, 1, 2, 3, 4)
		store, key := server.OpenStore(t, s3test.Location+"/repair"), "rounds/2/records.json"
		size, _ := store.GetSize(t.Context(), key)
		zeros := io.NewSectionReader(strings.NewReader(strings.Repeat("0", int(size))), 0, size)
		if err := store.Put(t.Context(), key, zeros, objectstore.Headers{}); err != nil {
			t.Fatal(err)
		}
		proxy := server.StartProxy(t)
		ctx, interrupt := context.WithCancel(t.Context())
		proxy.SetFaultSelector(func(request *http.Request) (fault s3test.Fault) {
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, key) {
				interrupt()
				fault.Status = http.StatusServiceUnavailable
			}
			return fault
		})
		interrupted := newBucketMirror(cluster, proxy.Endpoint, "/repair", 4)
		interrupted.FirstRound = 1
		if err := interrupted.CopyRounds(ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("error %v, expected the repair of round 2 to begin", err)
		}
		proxy.SetFaultSelector(func(request *http.Request) (fault s3test.Fault) {
			if strings.Contains(request.URL.Path, "/rounds/1/manifest") {
				t.Error("a rerun without --from read a complete round")
			}
			return fault
		})
		newBucketMirror(cluster, proxy.Endpoint, "/repair", 4).expectRounds(t, 2)
		s.runCommand("", "verify --from 1 --mirror", publicURL+"/repair").expectExit(0, "Round 4 verified")
	})

	t.Run("two writers", func(t *testing.T) {
		cluster, _ := startMockNetwork(t)
		cluster.PublishRound()
		proxy, hasRound, result := server.StartProxy(t), make(chan struct{}, 2), make(chan error)
		first := newBucketMirror(cluster, proxy.Endpoint, "/writers", 0)
		first.HandleRound = func(*verify.Report) error {
			hasRound <- struct{}{}
			return nil
		}
		go func() { result <- first.CopyRounds(t.Context()) }()
		<-hasRound
		err := newBucketMirror(cluster, server, "/writers", 1).CopyRounds(t.Context())
		if !errors.Is(err, audit.ErrMirrorLocked) {
			t.Errorf("the second writer has error %v, expected %v", err, audit.ErrMirrorLocked)
		}
		proxy.SetFault(s3test.Fault{Status: http.StatusForbidden})
		cluster.PublishRound()
		second := newBucketMirror(cluster, server, "/writers", 2)
		second.HandleRound = func(*verify.Report) error {
			proxy.SetFault(s3test.Fault{})
			err = <-result
			return nil
		}
		if secondErr := second.CopyRounds(t.Context()); secondErr != nil || !errors.Is(err, audit.ErrMirrorLocked) {
			t.Errorf("after the expiry, the writers have the errors %v and %v, expected only the first to fail", err, secondErr)
		}
	})
}
