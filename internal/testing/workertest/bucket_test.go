package workertest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/s3test"
	"petrel.example/petrel/internal/testing/testnet"
)

// listLocalFiles returns the files of round on all machines of operator, but for its record.
func listLocalFiles(c *clustertest.Cluster, operator int, round uint64) (paths []string) {
	pattern := filepath.Join(c.GetOperatorDirectory(operator)+"*", operatordir.DataName, "*", fmt.Sprint(round), "[^.]*")
	paths, err := filepath.Glob(pattern)
	c.RequireSuccess(err)
	return paths
}

// Operator 1 has two workers. Operators 1 and 2 move their archives while they run, and the others start with buckets.
func TestArchivesInBucketsOutlastOutagesKillsAndDamage(t *testing.T) {
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 4 * time.Second
	c := clustertest.NewCluster(t, 9, parameters, 2, 0, 0, 0, 0, 0, 0, 0, 0)
	server, operators := s3test.Start(t), testnet.ListOperators(9)
	proxy := server.StartProxy(t)
	for name, value := range proxy.GetVariables() {
		t.Setenv(name, value)
	}
	for _, operator := range operators[2:] {
		c.EditConfig(c.GetOperatorDirectory(operator), func(config *operatordir.Config) { config.Archive = s3test.Location })
	}
	startProcesses(c)
	load := c.StartLoad(clustertest.NewWorkload())
	firstRound := c.Client.GetOpenRound()
	for c.WaitForRound(1, firstRound).InputCount == 0 {
		firstRound++
	}
	waitForRounds := func(count uint64) uint64 { return c.WaitForRound(1, c.GetStatus(1).LatestRound+count).Round }
	waitForRounds(archive.LocalRoundCount)
	proxy.SetFault(s3test.Fault{Status: http.StatusForbidden})
	requireMatch(t, runPetrel(t, 1, "operator", "move-archive", "--dir", c.GetOperatorDirectory(1), "--to", "s3://denied"),
		"nothing was changed")
	proxy.SetFault(s3test.Fault{})
	for _, operator := range operators[:2] {
		if len(listLocalFiles(c, operator, firstRound)) == 0 {
			t.Fatalf("operator %d has no file of round %d", operator, firstRound)
		}
		runPetrel(t, 0, "operator", "move-archive", "--dir", c.GetOperatorDirectory(operator), "--to", s3test.Location)
		if paths := listLocalFiles(c, operator, firstRound); len(paths) > 0 {
			t.Errorf("operator %d still has %v", operator, paths)
		}
	}

	// An outage, in which half of the requests hang.
	outageEnd := make(chan struct{})
	proxy.SetFaultSelector(func(*http.Request) s3test.Fault {
		if rand.N(2) == 0 {
			select {
			case <-outageEnd:
			case <-t.Context().Done():
			}
		}
		return s3test.Fault{Status: http.StatusServiceUnavailable}
	})
	waitForRounds(3)
	if pending := listSamples(fetchMetrics(c, 2), "petrel_archive_pending_uploads"); pending[0] == 0 {
		t.Error("no upload is pending in the outage")
	}

	// Each victim is killed while the proxy holds one of its uploads. Other uploads are cut or altered.
	var victimPrefix atomic.Pointer[string]
	heldUploads := make(chan struct{})
	proxy.SetFaultSelector(func(request *http.Request) s3test.Fault {
		prefix := victimPrefix.Load()
		if request.Method != http.MethodPut {
			return s3test.Fault{Delay: time.Millisecond}
		} else if prefix != nil && strings.Contains(request.URL.Path, *prefix) && victimPrefix.CompareAndSwap(prefix, nil) {
			heldUploads <- struct{}{}
			<-heldUploads
			return s3test.Fault{CutRequestAfter: 1}
		}
		return map[int]s3test.Fault{0: {CutRequestAfter: 1}, 1: {ShouldAlterRequest: true}}[rand.N(50)]
	})
	close(outageEnd)
	for _, victim := range []int{2, 5} {
		victimPrefix.Store(new(archive.FormatBucketPrefix(c.Network.ID, victim) + "/"))
		select {
		case <-heldUploads:
		case <-c.NewContext().Done():
			t.Fatalf("operator %d uploads nothing", victim)
		}
		c.KillOperators(victim)
		heldUploads <- struct{}{}
		c.StartOperators(victim)
	}
	proxy.SetFault(s3test.Fault{})

	store := server.OpenStore(t, s3test.Location)
	key := fmt.Sprintf("%s/rounds/%d/%s", archive.FormatBucketPrefix(c.Network.ID, 1), firstRound, roundrecord.ListFile)
	intact, err := objectstore.ReadAll(t.Context(), store, key, 1<<30)
	c.RequireSuccess(err)
	zeros := io.NewSectionReader(bytes.NewReader(make([]byte, len(intact))), 0, int64(len(intact)))
	c.RequireSuccess(store.Put(t.Context(), key, zeros, objectstore.Headers{}))

	lastRound := c.GetStatus(1).LatestRound
	load.Finish()
	for _, operator := range operators {
		for round := uint64(1); round <= lastRound; round++ {
			c.WaitUntil(func() error {
				if paths := listLocalFiles(c, operator, round); len(paths) > 0 {
					return fmt.Errorf("operator %d still has %v", operator, paths)
				}
				return nil
			})
			c.VerifyTranscript(operator, round)
		}
	}
	c.WaitUntil(func() error {
		restored, err := objectstore.ReadAll(t.Context(), store, key, 1<<30)
		if err == nil && !bytes.Equal(restored, intact) {
			err = fmt.Errorf("%s is still damaged", key)
		}
		return err
	})
	for _, worker := range c.ListWorkers() {
		rounds, _ := os.ReadDir(filepath.Join(c.GetDirectory(worker), operatordir.DataName, parts.DirectoryName))
		if len(rounds) > archive.LocalRoundCount+1 {
			t.Errorf("worker %d has parts of %d rounds", worker.Worker, len(rounds))
		}
	}
}
