package client_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func expectFork(t *testing.T, cluster *apitest.Cluster, err error) {
	t.Helper()
	if fork, isFork := errors.AsType[*client.ForkError](err); !isFork || errors.Join(fork.First.Verify(cluster), fork.Second.Verify(cluster)) != nil {
		t.Errorf("error %v, expected a fork with two valid headers", err)
	}
}

// Five operators certify a history without the submission. The four that published it answer late.
func TestExpiryThatAnyOperatorContradictsIsAFork(t *testing.T) {
	t.Parallel()
	const label = 6
	for name, forgeHistory := range map[string]func(fork *apitest.Cluster){
		"empty rounds": func(fork *apitest.Cluster) {
			for range label + 1 {
				fork.PublishRound()
			}
		},
		"closing amendment": func(fork *apitest.Cluster) { fork.PublishRound(protocol.Amendment{FinalRound: label - 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t, 9)
			id, fork := cluster.AddSubmissions(cluster.GenerateSubmissions(label, 1))[0].SubmissionID, cluster.Fork(1, 2, 3, 4, 5)
			for range label {
				cluster.PublishRound()
			}
			forgeHistory(fork)
			for _, idCount := range []int{1, 100} {
				c := newClient(t, cluster, client.Options{})
				cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 6, 7, 8, 9)
				c.RefreshConfiguration(t.Context()) // The client now counts the four as failed.
				cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					time.Sleep(700 * time.Millisecond) // More than the grace period after a quorum of answers.
					honest.ServeHTTP(writer, request)
				}}, 9)
				_, err := c.WaitForPublication(t.Context(), slices.Repeat([]protocol.SubmissionID{id}, idCount))
				expectFork(t, cluster, err)
			}
		})
	}
}

func TestClientNeverAcceptsBothPublicationAndExpiry(t *testing.T) {
	for _, idCount := range []int{1, 100} {
		for _, statuses := range [][]wire.SubmissionStatus{{wire.StatusPublished, wire.StatusExpired}, {wire.StatusExpired, wire.StatusPublished}} {
			cluster := apitest.Start(t, 3)
			ids := slices.Repeat([]protocol.SubmissionID{cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0].SubmissionID}, idCount)
			cluster.PublishRound()
			c := newClient(t, cluster, client.Options{})
			// All operators serve one history at a time, so only the client's memory shows the fork.
			lookUp := func(status wire.SubmissionStatus) ([]client.LookupResult, error) {
				if cluster.SetFaults(apitest.Faults{}); status == wire.StatusExpired {
					fork := cluster.Fork(1, 2, 3)
					fork.PublishRound()
					fork.PublishRound()
				}
				return c.LookupAll(t.Context(), ids)
			}
			if status := requireValue(lookUp(statuses[0]))[0].Status; status != statuses[0] {
				t.Fatalf("status %s, expected %s", status, statuses[0])
			}
			_, err := lookUp(statuses[1])
			expectFork(t, cluster, err)
			_, err = collectOutputIDs(t, c, newOutputID(cluster, 1, 0), 1)
			expectFork(t, cluster, err)
		}
	}
}

func TestFrozenOperatorDelaysExpiriesOnce(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	var ids []protocol.SubmissionID
	for cluster.PublishRound(); len(ids) < 100; cluster.PublishRound() {
		ids = append(ids, protocol.SubmissionID{Label: uint64(len(ids) + 1)})
	}
	var headerRequestCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasPrefix(request.URL.Path, "/v1/rounds/") {
			headerRequestCount.Add(1)
		}
		apitest.HoldRequest(writer, request, honest)
	}}, 3)
	lookups := requireValue(newClient(t, cluster, client.Options{}).LookupAll(t.Context(), ids))
	if count := headerRequestCount.Load(); lookups[99].Status != wire.StatusExpired || count > 32 {
		t.Errorf("status %s after %d timeouts, expected expired after one group of concurrent timeouts", lookups[99].Status, count)
	}
}

func TestForkIsFoundInABranchThatIsSeveralRoundsBehind(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(5))
	publishSubmissions(cluster.Fork(3), 1, 1)
	for range 4 {
		cluster.PublishRound()
	}
	expectFork(t, cluster, getError(newClient(t, cluster, client.Options{}).Lookup(t.Context(), protocol.SubmissionID{Label: 3})))
	_, _, err := newClient(t, cluster, client.Options{}).CompareRound(t.Context(), 4)
	expectFork(t, cluster, err)
	expectFork(t, cluster, newClient(t, cluster, client.Options{}).FollowRounds(t.Context(), 3, func(*client.Client, *wire.Round) error { return errStopFollowing }))
}
