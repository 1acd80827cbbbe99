package protocol_test

import (
	"encoding/json"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

func TestKeyEpochNetworkVectors(t *testing.T) {
	addCases := func(_ *testnet.Network, file *networkVectors) {
		file.AddCase("unchanged", networkMembers{}, true, "")
		for _, testCase := range [][2]string{
			{"0", "does not match"}, {"630", "does not match"}, {"599.999", "20 rounds"}, {"-600", "20 rounds"},
			{"600.0001", "whole milliseconds"}, {"31622401", "whole milliseconds up to"},
		} {
			members := networkMembers{"key_epoch_duration_seconds": json.RawMessage(testCase[0])}
			file.AddCase("key_epoch_duration_seconds set to "+testCase[0], members, false, testCase[1])
		}
		unmarked := testnet.NewWithMarker(protocol.MinSizeMarker, 3, func(p *protocol.NetworkProposal) {
			p.KeyEpochDuration = protocol.DefaultKeyEpochDuration
		})
		file.AddCase("key epochs without marker 3", splitMembers(unmarked.Encode()), false, "requires marker 3")
	}
	vectorfile.RunCasesInNetwork(t, "key-epochs/networks.json", testnet.NewRotating, addCases, evaluateNetwork)
}

func TestKeyNeedsAllApprovalsAndCurrentParent(t *testing.T) {
	n := testnet.NewRotating(5)
	second, toSecond := n.RotateKey(10)
	if err := toSecond.Verify(n); err != nil {
		t.Fatal(err)
	}
	partial := toSecond
	partial.Approvals = partial.Approvals[:4]
	if err := partial.Verify(n); !errors.Is(err, protocol.ErrNoQuorum) {
		t.Errorf("four of five approvals: error %v, expected ErrNoQuorum", err)
	}
	c := adoptAmendments(protocol.NewConfiguration(n.Network), 5, toSecond)
	if c.Keys().Find(25).ID != n.ID || c.Keys().Find(26).ID != second.KeyID ||
		len(c.Amendments(protocol.MaxRound)) != 0 {
		t.Errorf("keys %+v, expected the second from label 26 and no listed amendment", c.Keys())
	}
	_, toSibling := n.RotateKey(40)
	_, toThird := second.RotateKey(40)
	for name, err := range map[string]error{
		"replaced parent": c.CheckAmendment(26, toSibling), "parent not in force": c.CheckAmendment(25, toThird),
	} {
		if !errors.Is(err, protocol.ErrAmendmentInapplicable) {
			t.Errorf("%s: error %v, expected ErrAmendmentInapplicable", name, err)
		}
	}
	if err := c.CheckAmendment(26, toThird); err != nil {
		t.Error(err)
	}
}

// Whatever later rounds adopt, each header gives the final key of every label that it claims to determine.
func TestHeadersDetermineFinalKeys(t *testing.T) {
	network := testnet.NewRotating(3).Network
	rapid.Check(t, func(t *rapid.T) {
		c, followed := protocol.NewConfiguration(network), protocol.NewKeySchedule(network.ID)
		var headers []protocol.Header
		for round := uint64(1); round <= 100; round++ {
			if rapid.Bool().Draw(t, "hasKey") {
				change := protocol.KeyChange{
					ID:     protocol.Hash{byte(round)},
					Parent: c.Keys().GetLatest().ID,
					Roster: network.ID,
				}
				expiryRound := round + rapid.Uint64Range(0, 3).Draw(t, "slack")
				c = adoptAmendments(c, round, protocol.Amendment{Version: 1, ExpiryRound: expiryRound, Key: change})
			}
			headers = append(headers,
				protocol.Header{NetworkID: network.ID, Round: round, HeaderKeys: c.GetHeaderKeys(round)})
			followed = followed.FollowHeader(headers[round-1])
		}
		for _, header := range headers {
			if keys := c.WithKeys(followed).GetHeaderKeys(header.Round); keys != header.HeaderKeys {
				t.Fatalf("round %d: keys %+v from the headers, expected %+v", header.Round, keys, header.HeaderKeys)
			}
			for label := uint64(1); label <= 120; label++ {
				keyID, isFound := header.FindKeyID(label)
				isDetermined := header.KeyFirstLabel <= label && label <= header.Round+protocol.KeyDelay
				if isFound != isDetermined || isFound && keyID != c.Keys().Find(label).ID {
					t.Fatalf("header %+v gives key %s (%t) for label %d, with the keys %+v", header, keyID, isFound,
						label, c.Keys())
				}
			}
		}
	})
}
