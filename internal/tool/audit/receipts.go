package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// The verdicts on receipts.
var (
	// ErrReceiptBroken reports that a submission with a receipt is in neither of its rounds.
	ErrReceiptBroken = errors.New("receipt was not honoured")
	// ErrReceiptUndecided marks a receipt whose rounds are unpublished or were not checked.
	ErrReceiptUndecided = errors.New("receipts are undecided")
)

// ReceiptSet tracks whether the submissions of verified receipts are published.
// That none is published twice is checked by the verifier, for all inputs.
type ReceiptSet struct {
	unpublishedByLabel map[uint64][]protocol.SubmissionID
	isRoundAdded       map[uint64]bool
}

// NewReceiptSet returns the set of the receipts for ids.
func NewReceiptSet(ids []protocol.SubmissionID) *ReceiptSet {
	set := &ReceiptSet{map[uint64][]protocol.SubmissionID{}, map[uint64]bool{}}
	for _, id := range ids {
		set.unpublishedByLabel[id.Label] = append(set.unpublishedByLabel[id.Label], id)
	}
	return set
}

// AddRound takes the sorted, verified input IDs of round.
func (s *ReceiptSet) AddRound(round uint64, inputIDs []protocol.SubmissionID) error {
	s.isRoundAdded[round] = true
	for _, label := range []uint64{round - 1, round} {
		s.unpublishedByLabel[label] = slices.DeleteFunc(s.unpublishedByLabel[label],
			func(id protocol.SubmissionID) bool {
				_, isIncluded := slices.BinarySearchFunc(inputIDs, id, protocol.SubmissionID.Compare)
				return isIncluded
			})
	}
	if absent := s.unpublishedByLabel[round-1]; len(absent) > 0 && s.isRoundAdded[round-1] {
		return newBrokenReceiptError(absent[0])
	}
	return nil
}

func (s *ReceiptSet) listUndecided() []protocol.SubmissionID {
	return slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(s.unpublishedByLabel))...)),
		protocol.SubmissionID.Compare)
}

// VerifyReceiptRounds asks the operators about the receipts that are still undecided, and verifies the
// rounds that have published them. A lookup alone shows an input, but not that its payload is an output.
func (a *Auditor) VerifyReceiptRounds(ctx context.Context) error {
	lookups, err := a.Client.LookupInNetwork(ctx, a.Receipts.listUndecided(), false)
	if err != nil {
		return err
	}
	rounds := map[uint64]bool{}
	for _, lookup := range lookups {
		if lookup.Status == wire.StatusExpired {
			return newBrokenReceiptError(lookup.SubmissionID)
		} else if lookup.Status == wire.StatusPublished && !a.Receipts.isRoundAdded[lookup.Round] {
			rounds[lookup.Round] = true
		}
	}
	return RunPipeline(ctx, func(_ context.Context, pipeline *Pipeline) error {
		for _, round := range slices.Sorted(maps.Keys(rounds)) {
			if err := pipeline.AddJob(a.newRound(a.Client, round, "").newJob()); err != nil {
				return err
			}
		}
		return nil
	})
}

// CheckRemainder returns nil if the added rounds have honoured every receipt.
func (s *ReceiptSet) CheckRemainder() error {
	if undecided := s.listUndecided(); len(undecided) > 0 {
		id := undecided[0]
		return fmt.Errorf("%d %w: submission %s needs rounds %d and %d, which are not both published and checked",
			len(undecided), ErrReceiptUndecided, id, id.Label, id.Label+1)
	}
	return nil
}

func newBrokenReceiptError(id protocol.SubmissionID) error {
	return fmt.Errorf("%w: submission %s is in neither round %d nor round %d", ErrReceiptBroken, id, id.Label,
		id.Label+1)
}
