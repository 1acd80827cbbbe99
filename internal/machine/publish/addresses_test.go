package publish

import (
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestAbsentOperatorLearnsAnAddressWithoutSendingAMessage(t *testing.T) {
	const address = "moved.example:7200"
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 10, Addresses: []protocol.AddressChange{{Operator: 1, PeerAddress: address}}}
	amendment.Approvals = machinetest.SignAll(machinetest.NewOperatorSet(1, 2, 3, 4, 6), amendment.Statement())
	moved := newFixture(t)
	chain, configuration := moved.buildChain(2), moved.env.Configuration.AdoptAmendments(3, []protocol.Amendment{amendment})
	chain = append(chain, certifyHeader(roundrecord.NewHeader(configuration, 3, chain[1].HeaderHash, testInputs.Count, testInputs.Root, testOutputRoot)))
	moved.HandleMessage(2, Headers{chain, configuration.Amendments(3)})
	moved.requireRounds(0, 3)
	moved.env.Uptime += 4 * statusInterval
	for _, peer := range []int{2, 3, 4, 6, 7, 8, 9} {
		moved.HandleMessage(peer, Status{Round: 3, HeaderHash: chain[2].HeaderHash})
	}
	moved.Tick()
	message := requireEffects[Headers](moved, 1)[0]

	absent := New(machinetest.NewEnv(5, 9))
	amendment.Addresses = []protocol.AddressChange{{Operator: 1, PeerAddress: "false.example:7200"}}
	absent.HandleMessage(2, Headers{message.Headers, []protocol.AdoptedAmendment{{Round: 3, Amendment: amendment}}})
	if absent.GetHighestConfiguration() != nil {
		t.Fatal("an amendment that the header does not cover was adopted")
	}
	absent.HandleMessage(1, message)
	if learned := absent.GetHighestConfiguration(); learned == nil || learned.LatestSettings().Operators[0].PeerAddress != address {
		t.Errorf("the absent operator has not learned the address %s", address)
	}
}
