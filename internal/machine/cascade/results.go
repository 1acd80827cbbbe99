package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// retryDelay is how long no job starts after one has failed.
const retryDelay = time.Second

var receivedEvents = [...]string{ListFile: EventListReceived, ProofFile: EventProofReceived, ShareFile: EventShareReceived}

// handleResult applies a result. That of a cancelled task is dropped, so a list
// or share that is no longer planned is never announced.
func (r *round) handleResult(result taskResult) {
	t := r.findTaskFunc(func(t *task) bool { return t.Task == result.getTask() })
	if t == nil {
		return
	}
	switch result := result.(type) {
	case ListReady:
		r.announceList(t, result.Hash)
		return
	case Done:
		r.completeTask(t, result)
	case Rejected:
		r.blameOperator(t, result.Operator)
	case Failed:
		r.retryAt = r.env.Uptime + retryDelay
	}
	r.tasks = slices.DeleteFunc(r.tasks, func(other *task) bool { return other == t })
}

func (r *round) announceList(t *task, outputList protocol.Hash) {
	// The ancestors go along, because this message can overtake their announcements.
	var lists []List
	own := r.input.FirstStageV1(r.env.Self)
	if t.stage != nil {
		own = t.stage.NextStage(r.env.Self)
		for _, s := range t.stage.chain {
			lists = append(lists, s.getListRecord())
		}
	}
	own.OutputList = outputList
	r.announce(Records{Lists: append(lists, List{own, r.env.Keys.Sign(own.ListStatement())})})
	if s := r.stagesByID[own.ID()]; s != nil {
		r.addHeldFile(s.getListFile())
		t.taskKey, t.startedAt = taskKey{kind: proveTask, stage: s}, r.env.Uptime
	}
}

func (r *round) completeTask(t *task, done Done) {
	if done.HopEstimate > 0 {
		r.pace.hopEstimate = done.HopEstimate
	}
	if t.isComputeOnly() {
		r.pace.longestJob = max(r.pace.longestJob, r.env.Uptime-t.startedAt)
	}
	switch t.kind {
	case openTask:
		r.input.List, r.openedAt = done.Hash, r.env.Uptime
		r.mark(EventInputOpened, 0)
	case fetchTask:
		r.addHeldFile(t.file)
		r.mark(receivedEvents[t.file.Kind], t.producer)
	case proveTask:
		shuffle := protocol.ShuffleV1{Stage: t.stage.StageV1, Proof: done.Hash}
		shuffle.Signature = r.env.Keys.Sign(shuffle.Statement())
		r.addHeldFile(File{ProofFile, t.stage.RowCount, done.Hash})
		r.announce(Records{Shuffles: []protocol.ShuffleV1{shuffle}})
	case absorbTask:
		t.stage.isAbsorbed = true
		r.mark(EventProofAbsorbed, t.stage.Operator)
	case verifyTask:
		for _, s := range t.stage.chain {
			s.isVerified = true
		}
		r.mark(EventChainVerified, 0)
	case shareTask:
		record := protocol.NewShareV1(t.stage.StageV1, r.env.Self, done.Hash)
		record.Signature = r.env.Keys.Sign(record.Statement())
		r.addHeldFile(File{ShareFile, t.stage.RowCount, done.Hash})
		r.announce(Records{Shares: []protocol.ShareV1{record}})
	case combineTask:
		r.hasOutput, r.outputRoot = true, done.Hash
		r.mark(EventDecrypted, 0)
	}
}

func (r *round) blameOperator(t *task, operator int) {
	switch {
	case t.kind == combineTask:
		r.skip(operator)
		for _, s := range r.combination.shares {
			s.isInvalid = s.isInvalid || s.Operator == operator
		}
	case t.stage == nil:
		// Intake verified the input set, so the local copy is at fault.
		r.retryAt = r.env.Uptime + retryDelay
	case t.kind == shuffleTask:
		r.rejectStage(t.stage)
	default:
		for _, s := range t.stage.chain {
			if s.Operator == operator {
				r.rejectStage(s)
			}
		}
	}
}
