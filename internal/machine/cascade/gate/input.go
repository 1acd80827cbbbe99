package gate

import (
	"maps"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ReleasedInput is an input set that may be decrypted. A fork can end that permission, so
// the caller gets a new value for each call of Open.
type ReleasedInput struct{ opened roundrecord.ChainInput }

// Decisions holds what agreement and the release rule have reported of the unpublished
// rounds. The zero value is ready for use.
type Decisions struct {
	isHalted bool
	byRound  map[uint64]decision
}

type decision struct {
	root                  protocol.Hash
	rowCount, minRowCount int
	isReleased            bool
}

// Decide records the input set of round. It returns false, and changes nothing, if round has one.
func (d *Decisions) Decide(round uint64, root protocol.Hash, rowCount, minRowCount int) bool {
	if d.IsDecided(round) {
		return false
	}
	if d.byRound == nil {
		d.byRound = map[uint64]decision{}
	}
	d.byRound[round] = decision{root: root, rowCount: rowCount, minRowCount: minRowCount}
	return true
}

// Release records that the release rule permits decrypting round. It ignores an undecided round.
func (d *Decisions) Release(round uint64) {
	if decided, ok := d.byRound[round]; ok {
		decided.isReleased = true
		d.byRound[round] = decided
	}
}

// Halt closes the gate permanently.
func (d *Decisions) Halt() { d.isHalted = true }

// Forget drops all rounds up to lastRound.
func (d *Decisions) Forget(lastRound uint64) {
	maps.DeleteFunc(d.byRound, func(round uint64, _ decision) bool { return round <= lastRound })
}

// IsDecided reports whether Decide has been called for round.
func (d *Decisions) IsDecided(round uint64) bool {
	_, ok := d.byRound[round]
	return ok
}

// IsReleased reports whether round is decided and released.
func (d *Decisions) IsReleased(round uint64) bool { return d.byRound[round].isReleased }

// IsHalted reports whether Halt has been called.
func (d *Decisions) IsHalted() bool { return d.isHalted }

// GetReleasedInput checks that opened may be decrypted. opened.List must be the hash of
// the list that this operator has itself built for opened.InputRoot.
func (d *Decisions) GetReleasedInput(opened roundrecord.ChainInput) (ReleasedInput, error) {
	decided, ok := d.byRound[opened.Round]
	switch {
	case d.isHalted:
		return ReleasedInput{}, ErrHalted
	case !ok || decided.root != opened.InputRoot || decided.rowCount != opened.RowCount:
		return ReleasedInput{}, ErrUndecided
	case decided.rowCount < decided.minRowCount:
		return ReleasedInput{}, ErrTooFewRows
	case !decided.isReleased:
		return ReleasedInput{}, ErrNotReleased
	}
	return ReleasedInput{opened}, nil
}
