package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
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

// exclusions says who is left out of a round's attempt. Within an epoch that set only
// grows, so an operator can spoil one attempt. If it leaves less than a quorum, some
// exclusion was a mistake, and the next epoch starts with everybody.
type exclusions struct {
	epoch    uint64
	excluded machine.OperatorSet // In epoch.
	accusers map[exclusionKey]machine.OperatorSet
	// equivocators have signed two stages or two proofs where peers can follow only one.
	equivocators map[exclusionKey]bool
	// invalidProvers are the operators against which this operator has evidence.
	invalidProvers machine.OperatorSet
	// lateOperators are those that this operator has accused after a wait.
	lateOperators machine.OperatorSet
}

type exclusionKey struct {
	epoch   uint64
	accused int
}

// countAccusation records that accuser has accused an operator in epoch.
func (r *round) countAccusation(epoch uint64, accused, accuser int) {
	accusers := r.accusers[exclusionKey{epoch, accused}]
	accusers.Add(accuser)
	r.accusers[exclusionKey{epoch, accused}] = accusers
	for {
		for _, operator := range r.ring {
			accusers := r.accusers[exclusionKey{r.epoch, operator}]
			if !r.excluded.Contains(operator) && (accusers.Len() >= r.env.Quorum() || accusers.Contains(operator)) {
				r.excluded.Add(operator)
				r.env.RecordEvent(r.number, EventSkipped, operator)
			}
		}
		if r.excluded.Len() <= r.getMaxFaultCount() {
			return
		}
		r.epoch, r.excluded = r.epoch+1, 0
	}
}

// markEquivocator has the operator of s accused. Excluding it at once could split the
// honest operators, because some may never accept a flooder's stage among its ancestors.
func (r *round) markEquivocator(s *stage) {
	r.equivocators[exclusionKey{s.Epoch / stageEpochsPerEpoch, s.Operator}] = true
}

// excludeFlooder handles a signer that has reached the record limit. Peers may hold
// other records of it, so it counts as having signed every accusation of the epoch.
func (r *round) excludeFlooder(signer int) {
	epoch := r.epoch
	for _, accused := range r.ring {
		r.countAccusation(epoch, accused, signer)
	}
}

// accuseOperator signs an accusation against a shuffler of the current attempt, once.
func (r *round) accuseOperator(operator int) {
	isCurrent := r.attempt.epoch == r.epoch && !r.excluded.Contains(operator)
	if isCurrent && !r.accusers[exclusionKey{r.epoch, operator}].Contains(r.env.Self) {
		accusation := Accusation{Epoch: r.epoch, Accused: operator}
		accusation.Signature = r.env.Keys.Sign(accusation.Statement(r.number))
		r.announceRecord(Record{Accusation: &accusation}, nil)
	}
}

// accuseLateOperator accuses a peer after a wait, unless the round can finish without its help.
func (r *round) accuseLateOperator(operator int) {
	if operator != r.env.Self && !slices.ContainsFunc(r.chains, r.holdsChain) {
		r.lateOperators.Add(operator)
		r.accuseOperator(operator)
	}
}

// accuseFailedOperators accuses the operators for which no timeout needs to pass.
func (r *round) accuseFailedOperators() {
	for _, operator := range r.attempt.order {
		// This operator suspects itself while it cannot finish a round.
		isSuspected := r.peers.IsSuspected(operator) && (operator != r.env.Self || r.epoch == 0)
		isExpectedToFail := (isSuspected || r.isStraggler(operator)) && r.hasQuorum() && !slices.ContainsFunc(r.chains, r.holdsChain)
		if isExpectedToFail || r.invalidProvers.Contains(operator) || r.equivocators[exclusionKey{r.epoch, operator}] {
			r.accuseOperator(operator)
		}
	}
}

// planEvidence checks evidence once its files are held, and accuses its operator if
// it holds. file tells the evidence apart from other evidence against that operator.
// It reports whether the evidence has been refuted.
func (r *round) planEvidence(file File, operator int, newEvidence func() roundrecord.Evidence) bool {
	key := taskKey{kind: evidenceTask, file: file, variant: uint64(operator)}
	var job CheckEvidence
	if r.taskByKey[key] == nil {
		job.Evidence = newEvidence()
		if job.Files = r.findFiles(job.Evidence.Files()); job.Files == nil {
			return false
		}
	}
	t := r.planTask(key, func(t *task) Job {
		t.inputs, job.Task = job.Files, t.Task
		return job
	})
	if t.isRejected() && file.Kind != ShareFile { // An invalid share does not spoil the chain.
		r.invalidProvers.Add(operator)
		r.accuseOperator(operator)
	}
	return t.isDone()
}
