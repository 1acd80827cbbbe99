package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

// earlyFetchAttemptCount attempts take longer than an approver needs to start serving the adopted successor's file.
const earlyFetchAttemptCount = 2

// fetchSuccessorFile returns the file of the successor that configuration names, and saves it as
// successor.json. Clients need a quorum to serve it, so an operator that has not approved it takes
// it from its peers. isLate says that an approver without the file has failed.
func (h handoverSender) fetchSuccessorFile(ctx context.Context, configuration *protocol.Configuration, isLate bool) (*protocol.Network, error) {
	directory, id := h.operator.options.Directory, configuration.LatestSettings().Successor
	if saved, err := client.FetchNetwork(ctx, directory.GetPath(operatordir.SuccessorName), id); err == nil {
		return saved, nil
	}
	successor, err := directory.LoadApprovedSuccessor(id)
	if err != nil {
		var approvals []protocol.Signature
		for _, adopted := range configuration.Amendments(protocol.MaxRound) {
			if isLate && adopted.Amendment.Successor == id && configuration.IsRosterLabel(adopted.Round) {
				approvals = adopted.Amendment.Approvals
			}
		}
		if successor, err = selectSuccessorFile(h.fetchSuccessorCopies(ctx, id), approvals, h.operator.network.Quorum()); err != nil {
			return nil, err
		}
	}
	return successor, directory.SaveSuccessor(successor)
}

// fetchSuccessorCopies returns each operator's file for the network ID id, or nil, in roster order.
func (h handoverSender) fetchSuccessorCopies(ctx context.Context, id protocol.Hash) []*protocol.Network {
	o := h.operator
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	copies := make([]*protocol.Network, o.network.OperatorCount())
	var requests sync.WaitGroup
	for offset, peer := range o.getSettings(o.node.Load().loop.GetStatus()).Operators {
		requests.Go(func() {
			copies[offset], _ = client.FetchNetwork(ctx, strings.TrimRight(peer.APIURL, "/")+"/v1/successor", id)
		})
	}
	requests.Wait()
	return copies
}

// selectSuccessorFile returns a copy that an honest operator serves. The network ID does not cover
// addresses, so copies can differ. A signer of approvals that serves no copy is faulty. If those signers
// and the holders of a copy are a quorum together, the holders cannot all be faulty too.
func selectSuccessorFile(copies []*protocol.Network, approvals []protocol.Signature, quorum int) (*protocol.Network, error) {
	failedCount := 0
	for _, approval := range approvals {
		if copies[approval.Operator-1] == nil {
			failedCount++
		}
	}
	var selected *protocol.Network
	selectedCount, countsByFingerprint := 0, map[protocol.Hash]int{}
	for _, network := range slices.DeleteFunc(copies, func(network *protocol.Network) bool { return network == nil }) {
		fingerprint := network.Fingerprint()
		if countsByFingerprint[fingerprint]++; countsByFingerprint[fingerprint] > selectedCount {
			selected, selectedCount = network, countsByFingerprint[fingerprint]
		}
	}
	// Between different copies, only a quorum decides: this operator may itself be cut off from the honest holders.
	if selectedCount >= quorum || len(countsByFingerprint) == 1 && selectedCount+failedCount >= quorum {
		return selected, nil
	}
	return nil, fmt.Errorf("at most %d operators serve the same of %d files, expected %d", selectedCount, len(countsByFingerprint), quorum)
}
