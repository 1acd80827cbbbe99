// Package exclusion decides which operators a round leaves out. Only a quorum of accusations excludes a peer.
// Set counts the accusations, and Delays, Silences and Backoff hold this operator's causes for them.
package exclusion

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/protocol"
)

// Accusation is an operator's signed statement that Accused has failed in an epoch
// of a round. It is no evidence. It excludes Accused together with those of a
// quorum, which has an honest member, or if Accused has signed it itself.
type Accusation struct {
	Epoch     uint64
	Accused   int
	Signature protocol.Signature
}

// Statement returns what the accuser signs.
func (a Accusation) Statement(round uint64) protocol.Statement {
	return protocol.Statement{Type: protocol.TypeAccusation, Round: round, Slot: a.Epoch,
		Digest: protocol.Hash{byte(a.Accused)}}
}

// Set says who is left out of a round's attempt. It follows from signed records alone.
// Within an epoch that set only grows, so an operator can spoil one attempt. If it leaves less
// than a quorum, some exclusion was a mistake, and the next epoch starts with everybody.
type Set struct {
	env      *machine.Env
	round    uint64
	epoch    uint64
	excluded machine.OperatorSet // In epoch.
	accusers map[exclusionKey]machine.OperatorSet
	// equivocators have signed two records where peers can follow only one.
	equivocators map[exclusionKey]bool
}

type exclusionKey struct {
	epoch   uint64
	accused int
}

// NewSet returns the first epoch of round, in which nobody is excluded.
func NewSet(env *machine.Env, round uint64) *Set {
	return &Set{env: env, round: round, accusers: map[exclusionKey]machine.OperatorSet{},
		equivocators: map[exclusionKey]bool{}}
}

// GetEpoch returns the current epoch.
func (e *Set) GetEpoch() uint64 { return e.epoch }

// GetExcluded returns the operators that are excluded from the current epoch.
func (e *Set) GetExcluded() machine.OperatorSet { return e.excluded }

// GetAccusers returns the accusers in the current epoch.
func (e *Set) GetAccusers(accused int) machine.OperatorSet {
	return e.accusers[exclusionKey{e.epoch, accused}]
}

// LacksOneAccuser reports whether one more accusation would suffice to exclude accused.
func (e *Set) LacksOneAccuser(accused int) bool {
	return e.GetAccusers(accused).Len() >= e.env.Quorum()-1
}

func (e *Set) isExcludedBy(accused int, accusers machine.OperatorSet) bool {
	return accusers.Len() >= e.env.Quorum() || accusers.Contains(accused)
}

// CountAccusation records that accuser has accused an operator in epoch.
func (e *Set) CountAccusation(epoch uint64, accused, accuser int) {
	accusers := e.accusers[exclusionKey{epoch, accused}]
	accusers.Add(accuser)
	e.accusers[exclusionKey{epoch, accused}] = accusers
	for {
		for operator := 1; operator <= e.env.OperatorCount(); operator++ {
			if !e.excluded.Contains(operator) && e.isExcludedBy(operator, e.GetAccusers(operator)) {
				e.excluded.Add(operator)
				e.env.RecordEvent(e.round, timeline.EventSkipped, operator)
			}
		}
		if e.excluded.Len() <= e.env.GetMaxFaultCount() {
			return
		}
		e.epoch, e.excluded = e.epoch+1, 0
	}
}

// MarkEquivocator has operator accused. Excluding it at once could split the honest
// operators, because some may never accept a flooder's stage among its ancestors.
func (e *Set) MarkEquivocator(epoch uint64, operator int) {
	e.equivocators[exclusionKey{epoch, operator}] = true
}

// IsEquivocator reports whether MarkEquivocator has named operator in the current epoch.
func (e *Set) IsEquivocator(operator int) bool {
	return e.equivocators[exclusionKey{e.epoch, operator}]
}

// ExcludeFlooder handles a signer that has reached the record limit. Peers may hold
// other records of it, so it counts as having signed every accusation of the epoch.
func (e *Set) ExcludeFlooder(signer int) {
	epoch := e.epoch
	for accused := 1; accused <= e.env.OperatorCount(); accused++ {
		e.CountAccusation(epoch, accused, signer)
	}
}
