package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// round is the state of one unpublished round.
type round struct {
	*Cascade
	number     uint64
	ring       []int // All operators, in the order in which they would shuffle.
	leaderRing []int // From the RingOrder, if any.

	input       roundrecord.ChainInput // List is zero until OpenInput is done.
	minRowCount int
	isDecided   bool
	isReleased  bool

	recordLog
	statusExchange
	exclusions
	progressClock

	attempt   attempt
	tasks     []*task // Running and finished ones, in the order of their start.
	taskByKey map[taskKey]*task
	retryAt   time.Duration
	files     []*fileState
	fileByKey map[File]*fileState
	passCount int // Of planning passes.
	offers    map[Offer]bool
	events    map[eventKey]bool

	hasOutput  bool
	outputRoot protocol.Hash
}

func newRound(c *Cascade, number uint64) *round {
	return &round{
		Cascade:        c,
		number:         number,
		ring:           c.listRosterRing(number),
		recordLog:      newRecordLog(c.env.OperatorCount()),
		statusExchange: statusExchange{peerStatuses: make([]Status, c.env.OperatorCount()+1)},
		exclusions:     exclusions{accusers: map[exclusionKey]machine.OperatorSet{}, equivocators: map[exclusionKey]bool{}},
		taskByKey:      map[taskKey]*task{},
		fileByKey:      map[File]*fileState{},
		offers:         map[Offer]bool{},
		events:         map[eventKey]bool{},
	}
}

func (r *round) setInput(root protocol.Hash, rowCount int) {
	if r.input.InputRoot != root || r.input.RowCount != rowCount {
		r.cancelUnplannedTasks()
		r.dropFilesExcept(nil)
		r.input, r.attempt = roundrecord.ChainInput{Round: r.number, InputRoot: root, RowCount: rowCount}, attempt{}
		if rowCount > 0 {
			r.proposeRing()
		}
	}
}

func (r *round) getInputFile() File {
	return File{Kind: ListFile, RowCount: r.input.RowCount, Scope: r.input.InputRoot}
}

// planRound repeats the planning pass until it signs no further record, since
// each record can enable more jobs.
func (r *round) planRound() {
	for recordCount := -1; recordCount != len(r.records); {
		recordCount = len(r.records)
		r.passCount++
		r.planTasks()
		r.cancelUnplannedTasks()
	}
	r.sendStatus()
}

// planTasks marks every job that should be running now, and starts the new ones.
func (r *round) planTasks() {
	r.requests = nil
	r.updateAttempt()
	r.offerLists()
	r.accuseFailedOperators()
	isInputHeld := r.planInput()
	r.followStages()
	r.planOwnStage()
	if !isInputHeld {
		return
	}
	r.planPrefetch()
	current := r.attempt.getChain()
	if current != nil {
		r.planChain(current)
		r.monitorProofs(current)
	} else {
		r.monitorStages()
	}
	// A chain with all its proofs may have passed a peer's gate, whoever was excluded since.
	for _, c := range r.chains {
		if c != current && r.isViable(c) {
			r.planChain(c)
		} else if c != current {
			r.planProofEvidence(c)
		}
	}
	r.planFileCheck()
}

// planInput reports whether the input list is held.
func (r *round) planInput() bool {
	file := r.getInputFile()
	opened := r.planTask(taskKey{kind: openTask, file: file}, func(t *task) Job {
		t.outputs = []File{file}
		return OpenInput{t.Task, file}
	})
	if opened.isDone() {
		r.input.List, r.decodeTime = opened.Hashes[0], opened.DecodeTime
		r.recordEvent(EventInputOpened, 0, file.Scope)
	}
	return opened.isDone()
}

type eventKey struct {
	name     string
	operator int
	scope    protocol.Hash
}

// recordEvent adds an event to the timeline, once for each scope.
func (r *round) recordEvent(name string, operator int, scope protocol.Hash) {
	if key := (eventKey{name, operator, scope}); !r.events[key] {
		r.events[key] = true
		r.env.RecordEvent(r.number, name, operator)
	}
}

// hasQuorum reports whether enough operators are unsuspected to finish the round.
func (r *round) hasQuorum() bool {
	return len(slices.DeleteFunc(slices.Clone(r.ring), r.peers.IsSuspected)) >= r.env.Quorum()
}
