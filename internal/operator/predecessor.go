package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

var (
	problemNoHandover    = wire.NewProblem(wire.CodeRecovering, "the network is a successor, and this operator has no proof that its predecessor has handed over to it")
	problemRevokedIssuer = wire.NewProblem(wire.CodeUnauthorized, "%v by a predecessor of this network", protocol.ErrUnknownIssuer)
)

// successorBackend is the backend of a network that has a predecessor.
type successorBackend struct {
	backend
	server             *api.Server // It stores the proofs of the handovers.
	hasPublishedInputs atomic.Bool
}

// Submit refuses the submissions that the predecessors rule out. No payout worker follows
// a successor that its predecessor has not named, so nobody would pay its outputs.
func (b *successorBackend) Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	isOpen, revokedIssuers := b.isHandedOver(), b.listInheritedRevocations()
	results := make([]wire.SubmitResult, len(submissions))
	var admitted [][]byte
	var admittedIndexes []int
	for index, encoded := range submissions {
		switch {
		case !isOpen:
			results[index].Problem = problemNoHandover
		case slices.ContainsFunc(revokedIssuers, (*protocol.Submission)(encoded).NamesIssuer):
			results[index].Problem = problemRevokedIssuer
		default:
			admitted, admittedIndexes = append(admitted, encoded), append(admittedIndexes, index)
		}
	}
	if len(admitted) > 0 {
		for i, result := range b.backend.Submit(ctx, admitted) {
			results[admittedIndexes[i]] = result
		}
	}
	return results
}

// PassesAll implements admission.Filter.
func (b *successorBackend) PassesAll() bool {
	return b.isHandedOver() && len(b.listInheritedRevocations()) == 0
}

// isHandedOver also holds for a successor that has published inputs. Under an
// earlier release, all of its operators may have missed or lost the proof.
func (b *successorBackend) isHandedOver() bool {
	return len(b.server.ListHandovers()) > 0 || b.hasPublishedInputs.Load()
}

// listInheritedRevocations returns the issuers of the network file that a predecessor has revoked.
func (b *successorBackend) listInheritedRevocations() (revoked []protocol.PublicKey) {
	for _, handover := range b.server.ListHandovers() {
		for _, issuer := range handover.RevokedIssuers {
			if slices.Contains(b.operator.network.Issuers, issuer) {
				revoked = append(revoked, issuer)
			}
		}
	}
	return revoked
}

// followPredecessors copies the proofs of the handovers from peers, until this operator has all final ones.
func (b *successorBackend) followPredecessors(ctx context.Context) {
	var scannedRound uint64
	maxDelay := min(maxHandoverRetryDelay, b.operator.network.RoundDuration)
	retry.RunUntilSuccess(ctx, successorPollInterval, maxDelay, func() error {
		successors := b.listUnprovenSuccessors()
		if len(successors) == 0 {
			b.operator.isAwaitingHandover.Store(false)
			return nil
		}
		for ; !b.isHandedOver() && scannedRound < b.GetLatestRound(); scannedRound++ {
			round, err := b.GetRound(scannedRound + 1)
			if err != nil {
				break
			}
			b.hasPublishedInputs.Store(round.InputCount > 0)
		}
		b.copyHandovers(ctx, successors)
		isAwaiting := !b.isHandedOver() && b.operator.options.GetTime().After(b.operator.network.GenesisTime)
		if b.operator.isAwaitingHandover.Store(isAwaiting); isAwaiting {
			b.operator.logger.Warn("submissions are refused until the predecessor has published a closing amendment that names this network", "predecessor", b.operator.network.Predecessor)
		}
		return errors.New("a final proof of a handover is missing")
	})
}

// listUnprovenSuccessors returns those of this network and its known predecessors that lack a final proof of the handover to them.
func (b *successorBackend) listUnprovenSuccessors() (successors []*protocol.Network) {
	successor := b.operator.network
	for _, handover := range b.server.ListHandovers() {
		if !handover.IsFinal {
			successors = append(successors, successor)
		}
		successor = handover.Network
	}
	if !successor.Predecessor.IsZero() {
		successors = append(successors, successor)
	}
	return successors
}

func (b *successorBackend) copyHandovers(ctx context.Context, successors []*protocol.Network) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, peer := range b.operator.getSettings(b.getNode().loop.GetStatus()).Operators {
		for _, successor := range successors {
			if peer.Index != b.operator.keys.Operator() {
				requests.Go(func() {
					if err := b.server.CopyHandover(ctx, peer.APIURL, successor); err != nil {
						b.operator.logger.Debug("cannot copy the proof of a handover", "peer", peer.Index, "error", err)
					}
				})
			}
		}
	}
	requests.Wait()
}
