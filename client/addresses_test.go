package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// newTimeoutContext turns a call that would never return into a failure.
func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func startServer(t *testing.T, handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// followToFirstOutput returns nil once c has delivered an output from start on.
func followToFirstOutput(t *testing.T, c *client.Client, start client.OutputID) error {
	if err := c.FollowOutputs(newTimeoutContext(t), start, func([]client.Output) error { return errStopFollowing }); err != errStopFollowing {
		return errors.Join(errors.New("no output was delivered"), err)
	}
	return nil
}

func TestNewClientUsesMovedOperators(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(5))
	var move protocol.Amendment
	for i, server := range cluster.Servers[:2] {
		move.Addresses = append(move.Addresses, protocol.AddressChange{Operator: i + 1, APIURL: startServer(t, api.New(server.Config))})
	}
	cluster.PublishRound(move)
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	// As over a real link, the amendments arrive after the other first requests have left.
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/amendments", func(body []byte) []byte {
		time.Sleep(50 * time.Millisecond)
		return body
	})}, 3)
	if report := requireValue(runJob(t, cluster, newJob(t, cluster))); !report.IsFinished {
		t.Errorf("report %+v, expected receipts", report)
	}
	requireValue(newClient(t, cluster, client.Options{}).FetchOpenRound(t.Context()))
	if _, operators, err := newClient(t, cluster, client.Options{}).CompareRound(t.Context(), 1); len(operators) != 3 {
		t.Errorf("operators %v and error %v, expected all three", operators, err)
	}

	fork := cluster.Fork(3)
	fork.PublishRound(move)
	publishSubmissions(fork, 2, 1)
	_, err := newClient(t, cluster, client.Options{}).Lookup(t.Context(), protocol.SubmissionID{Label: 1})
	if _, isFork := errors.AsType[*client.ForkError](err); !isFork {
		t.Errorf("error %v, expected the fork that only the moved operators show", err)
	}
}

func TestFollowerLearnsCorrectedURLsFromTheFormerOnes(t *testing.T) {
	t.Parallel()
	cluster, wrongURL := apitest.Start(t, 3, apitest.WithOpenRound(6)), startServer(t, http.NotFoundHandler())
	var mistake, correction protocol.Amendment
	for i, server := range cluster.Servers {
		mistake.Addresses = append(mistake.Addresses, protocol.AddressChange{Operator: i + 1, APIURL: wrongURL + "/" + strings.Repeat("x", i+1)})
		correction.Addresses = append(correction.Addresses, protocol.AddressChange{Operator: i + 1, APIURL: server.URL})
	}
	cluster.PublishRound(mistake)
	correctURLs := sync.OnceFunc(func() {
		addSubmission(cluster, 2)
		cluster.PublishRound(correction)
	})
	if err := followToFirstOutput(t, newClient(t, cluster, client.Options{OnRetry: func(error) { correctURLs() }}), newOutputID(cluster, 1, 0)); err != nil {
		t.Error(err)
	}
}

func TestFollowerReplacesAMirrorsFalseSuccessorAddresses(t *testing.T) {
	t.Parallel()
	cluster, mirror := apitest.Start(t, 3, apitest.WithOpenRound(7)), t.TempDir()
	successor := cluster.StartSuccessor(t)
	publishSubmissions(successor, 1, 1)
	file, directory := string(successor.Encode()), filepath.Join(mirror, wire.MirrorSuccessorDirectory)
	for _, server := range successor.Servers {
		file = strings.Replace(file, server.URL, startServer(t, http.NotFoundHandler()), 1)
	}
	os.Mkdir(directory, 0o755)
	os.WriteFile(filepath.Join(directory, wire.MirrorNetworkFile), []byte(file), 0o644)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	c := newClient(t, cluster, client.Options{Mirror: mirror, AllowAnyIssuer: true, OnRetry: func(error) { cluster.SetFaults(apitest.Faults{}) }})
	if err := followToFirstOutput(t, c, newOutputID(successor, 1, 0)); err != nil {
		t.Error(err)
	}
}
