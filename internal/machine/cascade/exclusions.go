package cascade

import (
	"petrel.example/petrel/internal/machine"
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
	return protocol.Statement{Type: protocol.TypeAccusation, Round: round, Slot: a.Epoch, Digest: protocol.Hash{byte(a.Accused)}}
}

// exclusions says who is left out of a round's attempt. It follows from signed records alone.
// Within an epoch that set only grows, so an operator can spoil one attempt. If it leaves less
// than a quorum, some exclusion was a mistake, and the next epoch starts with everybody.
type exclusions struct {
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

func newExclusions(env *machine.Env, round uint64) *exclusions {
	return &exclusions{env: env, round: round, accusers: map[exclusionKey]machine.OperatorSet{}, equivocators: map[exclusionKey]bool{}}
}

func (e *exclusions) getAccusers(accused int) machine.OperatorSet {
	return e.accusers[exclusionKey{e.epoch, accused}]
}

func (e *exclusions) lacksOneAccuser(accused int) bool {
	return e.getAccusers(accused).Len() >= e.env.Quorum()-1
}

func (e *exclusions) isExcludedBy(accused int, accusers machine.OperatorSet) bool {
	return accusers.Len() >= e.env.Quorum() || accusers.Contains(accused)
}

// countAccusation records that accuser has accused an operator in epoch.
func (e *exclusions) countAccusation(epoch uint64, accused, accuser int) {
	accusers := e.accusers[exclusionKey{epoch, accused}]
	accusers.Add(accuser)
	e.accusers[exclusionKey{epoch, accused}] = accusers
	for {
		for operator := 1; operator <= e.env.OperatorCount(); operator++ {
			if !e.excluded.Contains(operator) && e.isExcludedBy(operator, e.getAccusers(operator)) {
				e.excluded.Add(operator)
				e.env.RecordEvent(e.round, EventSkipped, operator)
			}
		}
		if e.excluded.Len() <= getMaxFaultCount(e.env) {
			return
		}
		e.epoch, e.excluded = e.epoch+1, 0
	}
}

// markEquivocator has operator accused. Excluding it at once could split the honest
// operators, because some may never accept a flooder's stage among its ancestors.
func (e *exclusions) markEquivocator(epoch uint64, operator int) {
	e.equivocators[exclusionKey{epoch, operator}] = true
}

func (e *exclusions) isEquivocator(operator int) bool {
	return e.equivocators[exclusionKey{e.epoch, operator}]
}

// excludeFlooder handles a signer that has reached the record limit. Peers may hold
// other records of it, so it counts as having signed every accusation of the epoch.
func (e *exclusions) excludeFlooder(signer int) {
	epoch := e.epoch
	for accused := 1; accused <= e.env.OperatorCount(); accused++ {
		e.countAccusation(epoch, accused, signer)
	}
}
