package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const joiner = testnet.NewOperator

// rosterPlans are changes of a roster of three.
var rosterPlans = map[string]struct {
	members   []int
	threshold int
}{
	"one replaced":         {[]int{1, joiner, 3}, 2},
	"grown and renumbered": {[]int{3, joiner, 2, joiner, joiner}, 3},
	"supermajority":        {[]int{2, 3, 1, joiner}, 4},
	"all replaced":         {[]int{joiner, joiner, joiner}, 2},
}

func runForEachRosterPlan(t *testing.T, runTest func(t *testing.T, cluster *apitest.Cluster, firstLabel uint64)) {
	t.Parallel()
	for name, plan := range rosterPlans {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startRosterCluster(t)
			_, firstLabel := cluster.ChangeRoster(t, plan.members, plan.threshold)
			runTest(t, cluster, firstLabel)
		})
	}
}

// startRosterCluster has an open round in which a roster that is proposed in round 1 has applied for a while.
func startRosterCluster(t *testing.T) *apitest.Cluster {
	return apitest.Start(t, 3, apitest.WithOpenRound(20), func(proposal *protocol.NetworkProposal) {
		proposal.KeyEpochDuration = protocol.MinEpochRoundCount * proposal.RoundDuration
	})
}

func generateSubmission(cluster *apitest.Cluster, label uint64) *protocol.Submission {
	return cluster.FindKey(label).GenerateSubmissions(label, 1)[0]
}

func stopServers(cluster *apitest.Cluster, servers ...int) {
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, servers...)
}

// Each call is the first of a new client, which has only the network file.
func TestEveryCallCrossesARosterChange(t *testing.T) {
	runForEachRosterPlan(t, func(t *testing.T, cluster *apitest.Cluster, label uint64) {
		ctx, start := t.Context(), func() *client.Client { return newClient(t, cluster, client.Options{}) }
		next := cluster.FindKey(label)
		last, late := generateSubmission(cluster, label-1), generateSubmission(cluster, label-1)
		cluster.PublishThrough(label - 2)
		requireValue(start().Submit(ctx, last))
		cluster.PublishRound()

		first := requireValue(start().Encrypt(label, testnet.GeneratePayloads(2), cluster.IssuerKey))
		receipt := requireValue(start().Submit(ctx, first[0]))
		if err := receipt.Verify(next); err != nil || start().VerifyReceipt(receipt) == nil {
			t.Errorf("the receipt is not that of the new roster alone: %v", err)
		}
		results := start().SubmitAll(ctx, []*protocol.Submission{first[1]})
		requireValue(0, results[0].Err)
		_, err := start().Submit(ctx, late)
		expectCode(t, err, wire.CodeExpired)
		expectLookup(t, start(), late.ID(cluster.ID), wire.StatusPending, cluster.ID)

		header := cluster.PublishRound().Header
		expectLookup(t, start(), last.ID(cluster.ID), wire.StatusPublished, cluster.ID)
		expectLookup(t, start(), late.ID(cluster.ID), wire.StatusExpired, cluster.ID)
		expectLookup(t, start(), first[0].ID(cluster.ID), wire.StatusPublished, cluster.ID)
		for name, getRound := range map[string]func(*client.Client) (*wire.Round, error){
			"GetRound":       func(c *client.Client) (*wire.Round, error) { return c.GetRound(ctx, label) },
			"WaitForRound":   func(c *client.Client) (*wire.Round, error) { return c.WaitForRound(ctx, label) },
			"GetLatestRound": func(c *client.Client) (*wire.Round, error) { return c.GetLatestRound(ctx) },
			"CompareRound": func(c *client.Client) (*wire.Round, error) {
				round, _, err := c.CompareRound(ctx, label)
				return round, err
			},
		} {
			if round, err := getRound(start()); err != nil || round.HeaderHash != header.HeaderHash {
				t.Errorf("%s returns %v and the error %v, expected round %d", name, round, err, label)
			}
		}
		if latest := requireValue(start().FetchLatestRound(ctx)); latest.Number != label || latest.UnconfirmedErr != nil {
			t.Errorf("the latest round is %+v, expected %d", latest, label)
		}
		if outputs := requireValue(start().GetVerifiedOutputs(ctx, header.Header)); len(outputs) != 2 {
			t.Errorf("%d outputs, expected 2", len(outputs))
		}
		requireValue(start().Export(ctx, label, t.TempDir(), client.ExportOptions{Operator: next.OperatorCount()}))

		follower := start()
		ids, err := collectOutputIDs(t, follower, newOutputID(cluster, 1, 0), 3)
		expected := []client.OutputID{
			newOutputID(cluster, label-1, 0), newOutputID(cluster, label, 0), newOutputID(cluster, label, 1)}
		if err != errStopFollowing || !slices.Equal(ids, expected) {
			t.Errorf("outputs %v and the error %v, expected %v", ids, err, expected)
		}
		requireValue(follower.FetchOpenRound(ctx))
		statuses := follower.GetStatus(ctx)
		for i, operator := range next.Operators {
			if len(statuses) != next.OperatorCount() || statuses[i].Err != nil || statuses[i].Operator != operator {
				t.Fatalf("statuses %+v, expected those of %+v", statuses, next.Operators)
			}
		}
	})
}

func TestRequestsInFlightCrossARosterChange(t *testing.T) {
	runForEachRosterPlan(t, func(t *testing.T, cluster *apitest.Cluster, label uint64) {
		cluster.PublishThrough(label - 2)
		c, ctx := newClient(t, cluster, client.Options{}), newTimeoutContext(t)
		requireValue(c.FetchOpenRound(ctx)) // The operators still report their indexes in the first roster.
		submissions := []*protocol.Submission{generateSubmission(cluster, label-1), generateSubmission(cluster, label)}
		var ids []protocol.SubmissionID
		isSent, isRefused := make(chan []client.Result), make(chan struct{}, 64)
		cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(
			apitest.RewriteBody("/v1/submissions/batch", func(body []byte) []byte {
				var response wire.BatchResponse
				if json.Unmarshal(body, &response); response.Results[0].Problem != nil {
					isRefused <- struct{}{}
				}
				return body
			}))})
		requireValue(c.Submit(ctx, submissions[0]))
		go func() { isSent <- c.SubmitAll(ctx, submissions[1:]) }()
		<-isRefused
		cluster.PublishRound()
		requireValue(0, (<-isSent)[0].Err)
		for _, submission := range submissions {
			ids = append(ids, submission.ID(cluster.ID))
		}
		cluster.SetFaults(callOnLongPoll("/v1/rounds/18", func() { cluster.PublishRound() }))
		for i, result := range requireValue(c.WaitForPublication(ctx, ids)) {
			if result.Status != wire.StatusPublished || result.Round != ids[i].Label {
				t.Errorf("label %d is %s in round %d, expected publication in its own", ids[i].Label, result.Status, result.Round)
			}
		}
	})
}

func TestBatchIsSplitBetweenRosters(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	_, label := cluster.ChangeRoster(t, []int{joiner, joiner, joiner}, 2)
	cluster.PublishThrough(label - 1)
	c := newClient(t, cluster, client.Options{})
	requireValue(0, c.RefreshConfiguration(t.Context()))
	results := c.SubmitAll(t.Context(),
		[]*protocol.Submission{generateSubmission(cluster, label-1), generateSubmission(cluster, label)})
	expectCode(t, results[0].Err, wire.CodeExpired)
	requireValue(0, results[1].Err)
}

func TestClientWalksSeveralRostersAndFallsBackToLeavers(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	id := addSubmission(cluster, 1)
	for range 2 {
		_, label := cluster.ChangeRoster(t, []int{joiner, joiner, joiner}, 2)
		cluster.PublishThrough(label)
	}
	_, label := cluster.AdoptKey()
	cluster.PublishThrough(label)
	c := newClient(t, cluster, client.Options{})
	requireValue(0, c.RefreshConfiguration(t.Context()))
	requireValue(c.GetRound(t.Context(), label))
	requireValue(0, c.RefreshConfiguration(t.Context()))
	expectKey(t, c, label, cluster.FindKey(label).KeyID)

	// The present operators have not copied the archive.
	cluster.SetFaults(apitest.Faults{Intercept: answerWithProblem(wire.CodeNotFound)}, 7, 8, 9)
	round := requireValue(c.GetRound(t.Context(), 1))
	requireValue(c.GetVerifiedOutputs(t.Context(), round.Header))
	expectLookup(t, c, id, wire.StatusPublished, cluster.ID)
}

// serveDocuments returns the faults of a server that has only the JSON documents of documentsByPath.
func serveDocuments(documentsByPath map[string]any) apitest.Faults {
	return apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if document, isServed := documentsByPath[request.URL.Path]; isServed {
			json.NewEncoder(writer).Encode(document)
		} else {
			writeProblem(writer, wire.CodeNotFound)
		}
	}}
}

func TestClientRefusesASelfCertifiedRoster(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	genuine := cluster.PublishRound()
	forged, last := cluster.Network.ChangeRoster(genuine, []int{joiner, joiner, joiner}, 2)
	header, change := forged.RunEmptyRounds(last, last.Header.Round+1).Header, forged.ListRosterChanges()[0]
	selfSigned, unrelated := change, change
	selfSigned.Header, unrelated.Header = forged.SignHeader(change.Header.Header), genuine.Header
	for _, changes := range [][]protocol.RosterChange{nil, {selfSigned}, {unrelated}} {
		cluster.SetFaults(serveDocuments(map[string]any{"/v1/rounds/latest": header, "/v1/amendments": wire.Amendments{
			Amendments: last.Configuration.Amendments(protocol.MaxRound), Header: &header, Rosters: changes}}))
		c := newClient(t, cluster, client.Options{})
		expectError(t, c.RefreshConfiguration(t.Context()), client.ErrInvalidResponse, "")
		expectError(t, getError(c.GetLatestRound(t.Context())), client.ErrInvalidResponse, "")
		if c.GetRoster().GetRosterID() != cluster.ID || len(c.Network().ListRosterChanges()) > 0 {
			t.Error("the client has adopted the roster")
		}
	}
}

// The thief has every key of the first roster, and its addresses.
func TestRetiredRosterCannotRewindClient(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	next, label := cluster.ChangeRoster(t, []int{joiner, joiner, joiner}, 2)
	cluster.PublishThrough(label + 1)
	options, thief := client.Options{RosterDirectory: t.TempDir()}, cluster.Network
	requireValue(0, newClient(t, cluster, options).RefreshConfiguration(t.Context()))
	restart := func() *client.Client { return newClient(t, cluster, options) }
	isFork := func(err error) bool { return errors.As(err, new(*client.ForkError)) }
	newDocument := func(signers *testnet.Network, transcript *testnet.Transcript) *wire.Amendments {
		return &wire.Amendments{Amendments: transcript.Configuration.Amendments(protocol.MaxRound),
			Header: &transcript.Header, Keys: []protocol.JointKey{signers.JointKey}, Rosters: signers.ListRosterChanges()}
	}

	t.Run("stored roster", func(t *testing.T) {
		stopServers(cluster, 1, 2, 3)
		requireValue(restart().Submit(t.Context(), generateSubmission(cluster, label+2)))
	})
	t.Run("later rounds", func(t *testing.T) {
		c, continued := restart(), thief.RunEmptyRounds(nil, label+2)
		expectError(t, c.VerifyHeader(continued.Header), protocol.ErrWrongRoster, "")
		expectError(t, c.AdoptAmendments(newDocument(thief, continued)), protocol.ErrWrongRoster, "")
		receipt := thief.NewReceipts(thief.NewBatch(1, thief.GenerateSubmissions(label, 1)))[0]
		expectError(t, c.VerifyReceipt(&receipt), protocol.ErrInvalidSignature, "")
	})
	t.Run("earlier amendments and keys", func(t *testing.T) {
		stolenKey, rotation := thief.RotateKey(label)
		closing := thief.ApproveAmendment(protocol.Amendment{FinalRound: label - 1, Successor: protocol.Hash{1}})
		amendments := []protocol.Amendment{rotation, closing}
		for size := range 3 { // The list is longer than the genuine one.
			amendments = append(amendments, thief.ApproveAmendment(protocol.Amendment{MaxRoundSize: 10 + size}))
		}
		forged := thief.NewTranscript(testnet.RoundPlan{Amendments: amendments})
		for _, isRefreshed := range []bool{false, true} {
			c := restart()
			if isRefreshed {
				requireValue(0, c.RefreshConfiguration(t.Context()))
			}
			c.AdoptAmendments(newDocument(stolenKey, forged))
			if c.Configuration().LatestSettings().FinalRound != 0 {
				t.Error("the client has adopted the closing amendment")
			}
			requireValue(0, c.RefreshConfiguration(t.Context()))
			expectKey(t, c, label+protocol.KeyDelay, next.KeyID)
		}

		id := generateSubmission(cluster, label+2).ID(cluster.ID)
		proof := protocol.LookupProof{Rounds: []protocol.RoundProof{forged.ProveID(id)},
			Amendments: forged.Configuration.Amendments(protocol.MaxRound)}
		cluster.SetFaults(serveDocuments(map[string]any{
			"/v1/submissions/" + id.String(): wire.Lookup{SubmissionID: id, Status: wire.StatusExpired, Proof: &proof}}), 4)
		defer cluster.SetFaults(apitest.Faults{}, 4)
		expectError(t, getError(restart().GetOperator(1).Lookup(t.Context(), id)), client.ErrInvalidResponse, "precedes")
	})
	t.Run("conflicting chain", func(t *testing.T) {
		other, last := thief.ChangeRoster(thief.RunEmptyRounds(nil, 4), []int{1, 2, joiner}, 2)
		document := newDocument(other, other.RunEmptyRounds(last, last.Header.Round+1))
		c := restart()
		if err := c.AdoptAmendments(document); !isFork(err) || !isFork(c.GetFork()) {
			t.Errorf("error %v, expected a fork", err)
		}
		cluster.SetFaults(serveDocuments(map[string]any{"/v1/amendments": document}), 4, 5, 6)
		defer cluster.SetFaults(apitest.Faults{}, 4, 5, 6)
		if _, err := collectOutputIDs(t, restart(), newOutputID(cluster, 1, 0), 1); !isFork(err) {
			t.Errorf("following ends with %v, expected a fork", err)
		}
		if roster := restart().GetRoster(); roster.GetRosterID() != next.GetRosterID() {
			t.Errorf("the stored roster is %s, expected %s", roster.GetRosterID(), next.GetRosterID())
		}
	})
	t.Run("deceived before the change was known", func(t *testing.T) {
		c := newClient(t, cluster, client.Options{})
		requireValue(0, c.VerifyHeader(thief.RunEmptyRounds(nil, label+9).Header))
		c.AdoptAmendments(&wire.Amendments{Rosters: next.ListRosterChanges()})
		if !isFork(c.GetFork()) {
			t.Error("the client reports no fork")
		}
	})
}

// A follower that has seen only the adopting header would let the retired roster sign the rounds up to its last.
func TestFollowerStoresTheLastHeaderOfARetiredRoster(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	_, label := cluster.ChangeRoster(t, []int{1, 2, joiner}, 2)
	options := client.Options{RosterDirectory: t.TempDir()}
	c := newClient(t, cluster, options)
	requireValue(0, c.RefreshConfiguration(t.Context()))
	cluster.PublishThrough(label)
	requireValue(c.GetRound(t.Context(), label-1))
	if change := newClient(t, cluster, options).Network().ListRosterChanges()[0]; !change.IsFinal() {
		t.Errorf("the stored proof is of round %d, expected %d", change.Header.Round, label-1)
	}
}

func TestDamagedRosterFileIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	next, label := cluster.ChangeRoster(t, []int{1, 2, joiner}, 2)
	cluster.PublishThrough(label)
	var warnings []error
	options := client.Options{RosterDirectory: t.TempDir(), OnRetry: func(err error) { warnings = append(warnings, err) }}
	requireValue(0, os.WriteFile(filepath.Join(options.RosterDirectory, cluster.ID.String()+".json"), []byte("{"), 0o600))
	requireValue(0, newClient(t, cluster, options).RefreshConfiguration(t.Context()))
	if roster := newClient(t, cluster, options).GetRoster(); roster.GetRosterID() != next.GetRosterID() || len(warnings) != 1 {
		t.Errorf("roster %s and the warnings %v, expected %s and one warning", roster.GetRosterID(), warnings, next.GetRosterID())
	}
}

func TestClientFollowsAHandoverAfterARosterChange(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	_, label := cluster.ChangeRoster(t, []int{1, joiner, joiner}, 2)
	cluster.PublishThrough(label)
	id := generateSubmission(cluster, label+1)
	cluster.AddSubmissions([]*protocol.Submission{id})
	successor := cluster.StartSuccessor(t)
	publishSubmissions(successor, 1, 1)
	ids, err := collectOutputIDs(t, newClient(t, cluster, client.Options{AllowAnyIssuer: true}), newOutputID(cluster, 1, 0), 2)
	if expected := []client.OutputID{newOutputID(cluster, label+1, 0), newOutputID(successor, 1, 0)}; !slices.Equal(ids, expected) {
		t.Errorf("outputs %v and the error %v, expected %v", ids, err, expected)
	}
	stopServers(cluster, 1, 2, 3) // Only the successor's operators know the second roster.
	expectLookup(t, newClient(t, successor, client.Options{}), id.ID(cluster.ID), wire.StatusPublished, cluster.ID)
	stopServers(cluster)
	c := newClient(t, cluster, client.Options{Successors: []*protocol.Network{successor.Network.Network}, RetryTimeout: time.Second})
	if open := requireValue(c.FindOpenNetwork(t.Context())); open.Network().ID != successor.ID {
		t.Errorf("network %s is open, expected the successor", open.Network().ID)
	}
}

// All operators restart together at a roster change.
func TestRefreshRetriesWhileAllOperatorsRecover(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	cluster.SetFaults(apitest.Faults{State: wire.StateRecovering}, 1, 2, 3)
	_, err := newClient(t, cluster, client.Options{RetryTimeout: time.Millisecond}).FetchLatestRound(t.Context())
	expectCode(t, err, wire.CodeRecovering)
	defer time.AfterFunc(500*time.Millisecond, func() { cluster.SetFaults(apitest.Faults{}, 1, 2, 3) }).Stop()
	requireValue(newClient(t, cluster, client.Options{RetryTimeout: time.Minute}).FetchLatestRound(t.Context()))
}
