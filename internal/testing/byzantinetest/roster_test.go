package byzantinetest

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// The operator that leaves signs its roster's last header, and learns of the certificate only from /v1/rosters.
// If the other signers are malicious, it has the only copy of the round's outputs.
func TestLeavingOperatorServesTheLastRoundThatItHasSigned(t *testing.T) {
	const leaver, rosterSize = 4, 4
	t.Parallel()
	c, basePort, path := &cluster{T: t, honest: testnet.ListOperators(rosterSize)}, clustertest.ReservePorts(t), t.TempDir()
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	c.network = testnet.NewRotating(rosterSize, func(proposal *protocol.NetworkProposal) {
		proposal.RoundDuration, proposal.MaxMessageDelay, proposal.ReleaseDelay = time.Second, 50*time.Millisecond, 100*time.Millisecond
		proposal.GenesisTime, proposal.KeyEpochDuration = time.Now().UTC().Truncate(time.Second), time.Hour
		for i := range proposal.Operators {
			proposal.Operators[i].APIURL, proposal.Operators[i].PeerAddress = "http://"+formatAddress(1+i), formatAddress(1+i+rosterSize)
		}
	})
	c.createNodes(nil)
	var operators sync.WaitGroup
	t.Cleanup(operators.Wait)
	for _, member := range c.network.Operators {
		directory := &operatordir.Directory{
			Path: fmt.Sprintf("%s/%d", path, member.Index), IdentityKey: c.network.IdentityKeys[member.Index-1],
			Config: operatordir.Config{APIListen: formatAddress(member.Index), PeerListen: member.PeerAddress, AdminListen: "127.0.0.1:0"},
		}
		c.requireNoError(os.Mkdir(directory.Path, 0o700))
		for index := rosterSize + 1; index <= operatorCount; index++ {
			delete(c.nodes[member.Index].peers, index)
		}
		running := c.createOperator(member.Index, directory)
		operators.Go(func() {
			err := running.Run(t.Context())
			if errors.Is(err, operator.ErrNeedsRestart) {
				if running, err = operator.New(operator.Options{Directory: directory, Logger: c.newLogger(member.Index)}); err == nil {
					err = running.Run(t.Context())
				}
			}
			if err != nil {
				t.Errorf("operator %d: %v", member.Index, err)
			}
		})
	}
	c.client = client.New(c.network.Network, client.Options{})
	defer c.client.Close()
	c.waitForEach(c.honest, "healthy connections to all peers", c.isConnected)

	roster := &protocol.Roster{Parent: c.network.ID, Threshold: 2, Operators: c.network.Operators[:leaver-1]}
	c.nodes[leaver].injectMessage(testnet.ListOperators(leaver-1), replica.Approvals{Amendment: c.network.ApproveAmendment(protocol.Amendment{Roster: roster})})
	var lastRound uint64
	c.waitUntil("an adopted roster", func() bool {
		if latest, err := c.client.GetLatestRound(t.Context()); err == nil && !latest.NextRosterID.IsZero() {
			lastRound = latest.NextKeyFirstLabel - 1
		}
		return lastRound != 0
	})
	c.nodes[leaver].setBehaviour(behaviour{filterInbound: func(message machine.Message) machine.Message {
		endorsement, _ := message.(publish.Endorsement)
		headers, _ := message.(publish.Headers)
		if count := len(headers.Headers); endorsement.Header.Round == lastRound || count > 0 && headers.Headers[count-1].Round == lastRound {
			return publish.Status{Round: protocol.MaxRound}
		}
		return message
	}})
	c.waitUntil("the retirement", func() bool { return c.getStatus(leaver).Reason == wire.UnreadyRetired })
	if endorsements := listMessages[publish.Endorsement](c.nodes[leaver]); endorsements[len(endorsements)-1].Header.Round != lastRound {
		t.Fatalf("the operator has not signed round %d", lastRound)
	}
	c.waitUntil("the last round at the retired operator", func() bool {
		_, err := c.client.GetOperator(leaver).GetRound(t.Context(), lastRound)
		return err == nil
	})
}
