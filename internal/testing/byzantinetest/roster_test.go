package byzantinetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const leaver, rosterSize = 4, 4

// endingRoster is a cluster with rounds of a second, whose operator leaver is removed after lastRound.
type endingRoster struct {
	*cluster
	lastRound   uint64
	directories [rosterSize + 1]*operatordir.Directory // By roster index.
	// stopFunctions each end one operator, and wait for that.
	stopFunctions [rosterSize + 1]func()
}

// startEndingRoster returns once the change is adopted. It calls onRestart between two processes of an operator.
func startEndingRoster(t *testing.T, onRestart func(r *endingRoster, index int)) *endingRoster {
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
	r := &endingRoster{cluster: c}
	for _, member := range c.network.Operators {
		directory := &operatordir.Directory{
			Path: fmt.Sprintf("%s/%d", path, member.Index), IdentityKey: c.network.IdentityKeys[member.Index-1],
			Config: operatordir.Config{APIListen: formatAddress(member.Index), PeerListen: member.PeerAddress, AdminListen: "127.0.0.1:0"},
		}
		c.requireNoError(os.Mkdir(directory.Path, 0o700))
		for index := rosterSize + 1; index <= operatorCount; index++ {
			delete(c.nodes[member.Index].peers, index)
		}
		r.directories[member.Index] = directory
		r.startOperator(member.Index, c.createOperator(member.Index, directory), onRestart)
	}
	c.client = client.New(c.network.Network, client.Options{})
	t.Cleanup(c.client.Close)
	c.waitForEach(c.honest, "healthy connections to all peers", c.isConnected)

	roster := &protocol.Roster{Parent: c.network.ID, Threshold: 2, Operators: c.network.Operators[:leaver-1]}
	c.nodes[leaver].injectMessage(testnet.ListOperators(leaver-1), replica.Approvals{Amendment: c.network.ApproveAmendment(protocol.Amendment{Roster: roster})})
	c.waitUntil("an adopted roster", func() bool {
		if latest, err := c.client.GetLatestRound(t.Context()); err == nil && !latest.NextRosterID.IsZero() {
			r.lastRound = latest.NextKeyFirstLabel - 1
		}
		return r.lastRound != 0
	})
	return r
}

// startOperator runs first, unless that is nil, and then a new process whenever the last one asks for a restart.
func (r *endingRoster) startOperator(index int, first *operator.Operator, onRestart func(r *endingRoster, index int)) {
	ctx, cancel := context.WithCancel(r.Context())
	var process sync.WaitGroup
	r.stopFunctions[index] = func() { cancel(); process.Wait() }
	r.Cleanup(r.stopFunctions[index])
	process.Go(func() {
		err := operator.ErrNeedsRestart
		if first != nil {
			if err = first.Run(ctx); errors.Is(err, operator.ErrNeedsRestart) && onRestart != nil {
				onRestart(r, index)
			}
		}
		if errors.Is(err, operator.ErrNeedsRestart) {
			var next *operator.Operator
			if next, err = operator.New(operator.Options{Directory: r.directories[index], Logger: r.newLogger(index)}); err == nil {
				err = next.Run(ctx)
			}
		}
		if err != nil {
			r.Errorf("operator %d: %v", index, err)
		}
	})
}

// withholdLastCertificate keeps the peers' signatures on the last header from each of operators.
func (r *endingRoster) withholdLastCertificate(operators ...int) {
	for _, index := range operators {
		r.nodes[index].setBehaviour(behaviour{filterInbound: func(message machine.Message) machine.Message {
			endorsement, _ := message.(publish.Endorsement)
			headers, _ := message.(publish.Headers)
			if count := len(headers.Headers); endorsement.Header.Round == r.lastRound || count > 0 && headers.Headers[count-1].Round == r.lastRound {
				return publish.Status{Round: protocol.MaxRound}
			}
			return message
		}})
	}
}

func (r *endingRoster) hasSignedLastRound(index int) bool {
	endorsements := listMessages[publish.Endorsement](r.nodes[index])
	return endorsements[len(endorsements)-1].Header.Round == r.lastRound
}

func (r *endingRoster) waitForRetirement() {
	r.waitUntil("the retirement", func() bool { return r.getStatus(leaver).Reason == wire.UnreadyRetired })
}

func (r *endingRoster) servesLastRound(index int) bool {
	firstRosterClient := client.New(r.network.Network, client.Options{})
	defer firstRosterClient.Close()
	_, err := firstRosterClient.GetOperator(index).GetRound(r.Context(), r.lastRound)
	return err == nil
}

// The operator that leaves signs its roster's last header, and learns of the certificate only from /v1/rosters.
// If the other signers are malicious, it has the only copy of the round's outputs.
func TestLeavingOperatorServesTheLastRoundThatItHasSigned(t *testing.T) {
	r := startEndingRoster(t, nil)
	r.withholdLastCertificate(leaver)
	r.waitForRetirement()
	if !r.hasSignedLastRound(leaver) {
		t.Fatalf("the operator has not signed round %d", r.lastRound)
	}
	r.waitForEach([]int{leaver}, "the last round", r.servesLastRound)
}

// No peer sends the certificate to two signers. The one that stays must give it to its replica before the restart, since
// that would otherwise go on signing. The one that leaves is stopped, and then starts as retired.
func TestSignersTakeTheLastHeaderFromTheRosterHistory(t *testing.T) {
	const staying = leaver - 1
	var latestStoredRound atomic.Uint64
	r := startEndingRoster(t, func(r *endingRoster, index int) {
		if index == staying {
			latestStoredRound.Store(readCertifiedRound(r.network, r.directories[index]))
		}
	})
	r.withholdLastCertificate(r.honest...)
	r.waitForEach([]int{staying, leaver}, "a signature on the last header", r.hasSignedLastRound)
	r.stopFunctions[leaver]()
	r.setRewriter([]int{1, 2}, nil)
	r.waitUntil("the restart", func() bool { return latestStoredRound.Load() != 0 })
	if round := latestStoredRound.Load(); round != r.lastRound {
		t.Errorf("the replica has ended with the header of round %d, expected %d", round, r.lastRound)
	}
	history := cryptotest.Must(os.ReadFile(r.directories[staying].GetPath(operatordir.RostersName)))
	r.requireNoError(os.WriteFile(r.directories[leaver].GetPath(operatordir.RostersName), history, 0o644))
	r.startOperator(leaver, nil, nil)
	r.waitForRetirement()
	r.waitForEach([]int{staying, leaver}, "the last round", r.servesLastRound)
}

// readCertifiedRound returns the round of the latest header in the store of a stopped operator.
func readCertifiedRound(network *testnet.Network, directory *operatordir.Directory) uint64 {
	records := cryptotest.Must(store.Open(directory.GetPath(operatordir.DataName), store.Options{}))
	defer records.Close()
	publisher := publish.New(&machine.Env{Network: network.Network, Keys: machinetest.Keys{RosterSize: rosterSize}})
	if err := records.Load(publisher.Restore); err != nil {
		panic(err)
	}
	return publisher.GetCertifiedRound()
}
