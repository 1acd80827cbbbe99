package client_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// restartAfterRosterChange returns a client that has only the proof of a change, which it has stored when the latest
// round was proofOffset before the roster's first label. No operator answers it.
func restartAfterRosterChange(t *testing.T, proofOffset uint64) (_ *client.Client, retired *testnet.Network, label uint64) {
	cluster := startRosterCluster(t)
	_, label = cluster.ChangeRoster(t, []int{joiner, joiner, joiner}, 2)
	cluster.PublishThrough(label - proofOffset)
	options := client.Options{RosterDirectory: t.TempDir()}
	requireValue(newClient(t, cluster, options).GetOperator(1).FetchConfiguration(t.Context(), nil))
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	return newClient(t, cluster, options), cluster.Network, label
}

func expectNoEncryptionUnder(t *testing.T, c *client.Client, label uint64, keyID protocol.Hash) {
	t.Helper()
	submissions, err := c.Encrypt(label, testnet.GeneratePayloads(1), nil)
	if err == nil && protocol.VerifySubmissionProofs(keyID, submissions)[0] == nil {
		t.Errorf("label %d is encrypted under key %s", label, keyID)
	}
}

func TestClientThatKnowsAChangeUsesNoKeyOfTheRetiredRoster(t *testing.T) {
	t.Parallel()
	c, retired, label := restartAfterRosterChange(t, 1)
	expectNoEncryptionUnder(t, c, label, retired.KeyID)
}

// The forged header names the genuine next roster and first label, and is not older than the stored proof.
func TestRetiredRosterCannotSignItsLastHeaderAgain(t *testing.T) {
	t.Parallel()
	forgeDocument := func(c *client.Client, retired *testnet.Network, editHeader func(*protocol.Header)) *wire.Amendments {
		change := c.Network().ListRosterChanges()[0]
		header := change.Header.Header
		header.Round, header.Configuration = change.GetFirstLabel()-1, protocol.NewConfiguration(retired.Network).Hash(1)
		editHeader(&header)
		change.Header = retired.SignHeader(header)
		return &wire.Amendments{Header: &change.Header, Rosters: []protocol.RosterChange{change}}
	}
	for name, proofOffset := range map[string]uint64{"key after the last header": 1, "key after an earlier header": 5} {
		t.Run(name, func(t *testing.T) {
			c, retired, label := restartAfterRosterChange(t, proofOffset)
			stolen, _ := retired.RotateKey(1)
			document := forgeDocument(c, retired, func(header *protocol.Header) { header.NextKeyID = stolen.KeyID })
			document.Keys = []protocol.JointKey{stolen.JointKey}
			c.AdoptAmendments(document)
			expectNoEncryptionUnder(t, c, label, stolen.KeyID)
			if c.GetFork() == nil {
				t.Error("the client reports no fork")
			}
		})
	}
	t.Run("successor", func(t *testing.T) {
		c, retired, _ := restartAfterRosterChange(t, 1)
		closing := retired.ApproveAmendment(protocol.Amendment{FinalRound: 5, Successor: protocol.Hash{1}})
		closed := protocol.NewConfiguration(retired.Network).AdoptAmendments(1, []protocol.Amendment{closing})
		document := forgeDocument(c, retired, func(header *protocol.Header) { header.Configuration = closed.Hash(1) })
		document.Amendments = closed.Amendments(1)
		if c.AdoptAmendments(document); c.Configuration().LatestSettings().FinalRound != 0 {
			t.Error("the client has adopted the closing amendment")
		}
	})
}

func TestHeaderOfALaterRosterWithTheFirstLabelOfTheFirstKeyCausesNoPanic(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	forged, last := cluster.Network.ChangeRoster(nil, []int{joiner, joiner, joiner}, 2)
	header := forged.RunEmptyRounds(last, last.Header.Round+1).Header.Header
	header.KeyID, header.KeyFirstLabel = protocol.Hash{1}, 1
	c := newClient(t, cluster, client.Options{})
	c.AdoptAmendments(&wire.Amendments{Amendments: last.Configuration.Amendments(protocol.MaxRound),
		Header: new(forged.SignHeader(header)), Rosters: forged.ListRosterChanges()})
	if len(c.Configuration().Keys()) == 0 {
		t.Error("the key schedule is empty")
	}
}

// A thief of the first roster's keys has one of its addresses, and answers a new client before the honest operators do.
func TestClientThatSeesBothHistoriesOfARosterEncryptsNothing(t *testing.T) {
	t.Parallel()
	cluster := startRosterCluster(t)
	_, firstLabel := cluster.ChangeRoster(t, []int{joiner, 2, 3}, 2)
	cluster.PublishThrough(firstLabel + 1)
	thief, label := cluster.Network, firstLabel+2
	stolen, _ := thief.RotateKey(1)
	forgedHeader := thief.NewTranscript(testnet.RoundPlan{}).Header.Header
	forgedHeader.Round, forgedHeader.HeaderKeys = label+5, protocol.HeaderKeys{KeyID: stolen.KeyID, KeyFirstLabel: 17}
	c := newClient(t, cluster, client.Options{})
	requireValue(0, c.AdoptAmendments(&wire.Amendments{Header: new(thief.SignHeader(forgedHeader)), Keys: []protocol.JointKey{stolen.JointKey}}))
	expectKey(t, c, label, stolen.KeyID)

	c.RefreshConfiguration(t.Context())
	for name, err := range map[string]error{
		"Encrypt":         getError(c.Encrypt(label, testnet.GeneratePayloads(1), nil)),
		"FindOpenNetwork": getError(c.FindOpenNetwork(t.Context())), // The thief could have named a successor.
	} {
		if !errors.As(err, new(*client.ForkError)) {
			t.Errorf("%s: error %v, expected a fork", name, err)
		}
	}
}
