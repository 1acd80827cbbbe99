package client_test

import (
	"net/http"
	"os"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func addSubmission(cluster *apitest.Cluster, label uint64) protocol.SubmissionID {
	return cluster.AddSubmissions(cluster.GenerateSubmissions(label, 1))[0].SubmissionID
}

func expectLookup(t *testing.T, c *client.Client, id protocol.SubmissionID, status wire.SubmissionStatus, networkID protocol.Hash) {
	t.Helper()
	if result, err := c.Lookup(t.Context(), id); result.Status != status || result.NetworkID != networkID {
		t.Errorf("%s is %q in network %s with error %v, expected %s in %s", id, result.Status, result.NetworkID, err, status, networkID)
	}
}

func TestLookupSearchesEveryNetworkOfTheChain(t *testing.T) {
	t.Parallel()
	first := apitest.Start(t, 3, apitest.WithOpenRound(7))
	for range 3 {
		first.PublishRound()
	}
	oldID := addSubmission(first, 4)
	second := first.StartSuccessor(t)
	// The label of newID is ahead of the second network's clock, as it is if the third has shorter rounds.
	third := second.StartSuccessor(t, apitest.WithOpenRound(10))
	first.SendHandover(t, third)
	newID := addSubmission(third, 9)
	for range 9 {
		third.PublishRound()
	}
	for _, cluster := range []*apitest.Cluster{first, second, third} {
		c := newClient(t, cluster, client.Options{})
		expectLookup(t, c, oldID, wire.StatusPublished, first.ID)
		expectLookup(t, c, newID, wire.StatusPublished, third.ID)
		expectLookup(t, c, protocol.SubmissionID{Label: 1}, wire.StatusExpired, third.ID)
		expectLookup(t, c, protocol.SubmissionID{Label: 20}, wire.StatusPending, third.ID)
	}
	if results := requireValue(newClient(t, first, client.Options{}).WaitForPublication(t.Context(), []protocol.SubmissionID{{Label: 20}})); results[0].Status != wire.StatusPending {
		t.Errorf("status %s for a label that the last network has not reached, expected pending", results[0].Status)
	}

	first.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	c := newClient(t, third, client.Options{})
	_, err := c.Lookup(t.Context(), oldID)
	expectError(t, err, client.ErrNetworkNotSearched, first.ID.String())
	expectLookup(t, c, newID, wire.StatusPublished, third.ID)
	expectLookup(t, c, protocol.SubmissionID{Label: 8}, wire.StatusExpired, third.ID) // The first network ended before that label.
	if results := requireValue(c.LookupInNetwork(t.Context(), []protocol.SubmissionID{{Label: 1}}, false)); results[0].Status != wire.StatusExpired {
		t.Errorf("status %s in a single network, expected expired", results[0].Status)
	}
}

func TestLookupFindsALateLabelOfThePredecessor(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	id := addSubmission(cluster, 3)
	c := newClient(t, cluster.StartSuccessor(t), client.Options{})
	if results := requireValue(c.WaitForPublication(newTimeoutContext(t), []protocol.SubmissionID{id})); results[0].Round != 3 || !results[0].IsPredecessor {
		t.Errorf("result %+v, expected round 3 of the predecessor", results[0])
	}
}

func TestLookupFindsACurrentLabelInThePredecessor(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	oldID := addSubmission(cluster, 1)
	cluster.PublishRound()
	successor := cluster.StartSuccessor(t)
	newID, c := addSubmission(successor, 1), newClient(t, successor, client.Options{})
	expectLookup(t, c, oldID, wire.StatusPublished, cluster.ID)
	expectLookup(t, c, newID, wire.StatusPending, successor.ID)
	if t.Failed() {
		return // WaitForPublication would block until its timeout.
	}
	if results := requireValue(c.WaitForPublication(newTimeoutContext(t), []protocol.SubmissionID{oldID})); !results[0].IsPredecessor {
		t.Errorf("result %+v, expected a round of the predecessor", results[0])
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	expectLookup(t, newClient(t, successor, client.Options{}), newID, wire.StatusPending, successor.ID)
}

func TestStalledNetworkCannotRuleOutASuccessor(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	cluster.PublishRound()
	cluster.PublishRound()
	successor := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) { proposal.Predecessor = cluster.ID })
	id := addSubmission(successor, 1)
	successor.PublishRound()
	_, err := newClient(t, cluster, client.Options{}).Lookup(t.Context(), id)
	expectError(t, err, client.ErrNetworkNotSearched, "successor")
	expectLookup(t, newClient(t, cluster, client.Options{Successors: []*protocol.Network{successor.Network.Network}}), id, wire.StatusPublished, successor.ID)
}

// The second network takes submissions without a handover, as operators of release 0.3.0 do.
func TestLookupFindsAnUnapprovedSuccessorOnlyWithItsFile(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(3))
	cluster.PublishRound()
	cluster.PublishRound()
	successor := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) { proposal.Predecessor = cluster.ID })
	id := addSubmission(successor, 1)
	successor.PublishRound()
	expectLookup(t, newClient(t, cluster, client.Options{Successors: []*protocol.Network{successor.Network.Network}}), id, wire.StatusPublished, successor.ID)
	// This is the accepted limit of journal/bugs/lookup-misses-unapproved-successor.md.
	expectLookup(t, newClient(t, cluster, client.Options{}), id, wire.StatusExpired, cluster.ID)
}

func TestNothingIsPendingInANetworkWhoseURLsAreReused(t *testing.T) {
	t.Parallel()
	cluster, mirror := apitest.Start(t, 3, apitest.WithOpenRound(7)), t.TempDir()
	id := addSubmission(cluster, 1)
	os.CopyFS(wire.FormatRoundLocation(mirror, 1), cluster.PublishRound().Publish())
	replacement := api.New(cluster.StartSuccessor(t).Servers[0].Config)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		replacement.ServeHTTP(writer, request)
	}})
	expectLookup(t, newClient(t, cluster, client.Options{Mirror: mirror}), id, wire.StatusPublished, cluster.ID)
	if _, _, err := newClient(t, cluster, client.Options{Mirror: mirror}).CompareRound(t.Context(), 1); err != nil {
		t.Error(err)
	}
	_, err := newClient(t, cluster, client.Options{}).Lookup(t.Context(), id)
	expectError(t, err, client.ErrUnreachable, "has ended")
}

func TestLookupFindsALaterNetworkWithoutTheOldOperators(t *testing.T) {
	t.Parallel()
	first := apitest.Start(t, 3, apitest.WithOpenRound(13))
	oldID := addSubmission(first, 1)
	second := first.StartSuccessor(t, apitest.WithOpenRound(8))
	third := second.StartSuccessor(t, apitest.WithOpenRound(3))
	first.SendHandover(t, third)
	newID := addSubmission(third, 1)
	third.PublishRound()
	third.PublishRound()
	listed := client.Options{Successors: []*protocol.Network{second.Network.Network, third.Network.Network}}
	second.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectLookup(t, newClient(t, first, listed), newID, wire.StatusPublished, third.ID)

	reusedURL := api.New(third.Servers[0].Config)
	for _, test := range []struct {
		intercept apitest.Interceptor
		options   client.Options
	}{
		{apitest.DropConnection, listed},
		{func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			reusedURL.ServeHTTP(writer, request)
		}, client.Options{}},
	} {
		first.SetFaults(apitest.Faults{Intercept: test.intercept})
		second.SetFaults(apitest.Faults{Intercept: test.intercept})
		c := newClient(t, first, test.options)
		expectLookup(t, c, newID, wire.StatusPublished, third.ID)
		for _, id := range []protocol.SubmissionID{oldID, {Label: 3}} { // The third network calls the second ID pending.
			_, err := c.Lookup(t.Context(), id)
			expectError(t, err, client.ErrNetworkNotSearched, "")
			ctx := newTimeoutContext(t)
			_, err = c.WaitForPublication(ctx, []protocol.SubmissionID{id})
			expectError(t, err, client.ErrNetworkNotSearched, "")
			if ctx.Err() != nil {
				t.Fatal("the call waited for the rounds of a later network")
			}
		}
	}
}
