package replica

import (
	"errors"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// ErrKeyAmendment is an error of ApproveAmendment.
var ErrKeyAmendment = errors.New("an operator approves only the keys that it has generated itself")

// An operator seals up to concurrentRoundCount rounds ahead of its configuration, and must know their keys.
const _ = uint(protocol.KeyDelay - concurrentRoundCount)

// rotationHost implements rotation.Host.
type rotationHost struct{ replica *Replica }

func (h rotationHost) ApproveKey(amendment protocol.Amendment) { h.replica.approveOnce(amendment) }

func (h rotationHost) GetApprovers(amendment protocol.Amendment) (approvers machine.OperatorSet) {
	pool := &h.replica.amendments
	if index := pool.find(amendment.Digest()); index >= 0 {
		for _, approval := range pool.pending[index].Approvals {
			approvers.Add(approval.Operator)
		}
	}
	return approvers
}

// isKeyLost reports whether round is empty because its key is given up. Its certified header has the last word.
func (r *Replica) isKeyLost(round uint64) bool {
	keyID, certified := r.env.Configuration.Keys().Find(round).ID, r.publisher.GetConfiguration().Keys().Find(round)
	if certified.ID == keyID && certified.IsLost(round) {
		return true
	}
	return round > r.publisher.GetCertifiedRound() && r.rotation.IsLost(keyID) &&
		r.env.Configuration.Settings(round).HasKeyEpochs
}

// followKeyLoss discards the input sets of all unpublished rounds if one was built before
// its key was given up, or the other way round. They all have one key: see mayBuild.
func (r *Replica) followKeyLoss() {
	for round := r.publishedRound + 1; round <= min(r.inputRound, r.publisher.GetCertifiedRound()+1); round++ {
		if r.inputSets[round].isKeyLost != r.isKeyLost(round) {
			r.discardInputSets()
		}
	}
}

func (r *Replica) discardInputSets() {
	r.inputRound, r.inputRoot = r.publishedRound, r.publisher.GetPublishedHeader().InputRoot
	r.cascadeRound, r.releasedRound, r.build = r.publishedRound, r.publishedRound, inputSetBuild{}
	clear(r.inputSets)
	r.publisher.DiscardRounds()
}

// mayBuild reports whether the input set of round may be built. The first round of a key waits for the
// publication of the previous one, whose inputs are in its transcript and vanish if that key is lost.
func (r *Replica) mayBuild(round uint64) bool {
	if r.env.Configuration.Keys().IsLastLabel(round-1) && r.publishedRound < round-1 {
		return false
	}
	return round <= r.getLastRound() && (r.rotation.HasCommitments(round) || r.isKeyLost(round))
}
