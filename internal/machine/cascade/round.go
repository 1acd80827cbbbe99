package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// round is the state of one unpublished round.
type round struct {
	*Cascade
	number uint64

	minRowCount int
	isDecided   bool
	isReleased  bool

	stages        []*stage // Parents precede their children.
	stagesByID    map[protocol.Hash]*stage
	recordCounts  []int           // By signer.
	recordIDs     []protocol.Hash // Only appended to, so messages can share it.
	heldFiles     []File          // Only appended to, so messages can share it.
	peerFiles     [][]File        // What each peer says it holds.
	nextStatusAt  time.Duration
	statusReplies machine.ReplyLimiter
	// hasForgery is set for the rest of a Records message after an invalid signature.
	hasForgery bool

	tasks   []*task
	retryAt time.Duration
	schedule

	hasOutput  bool
	outputRoot protocol.Hash
}

// schedule is the part of a round that starts again when its input set changes.
type schedule struct {
	input      protocol.ChainInput // List is zero until OpenInput is done.
	openedAt   time.Duration
	pace       pace
	skipped    machine.OperatorSet
	cheaters   machine.OperatorSet // Skipped for an invalid stage, and never asked again.
	penalties  map[int]int         // By operator: the weight of its timeouts.
	hasStalled bool                // The best chain has run out of shufflers below a quorum.
	turn       turn
	fileTimer  timer[File]

	combination combination
	quorumTimer timer[*stage]
}

func newRound(c *Cascade, number uint64) *round {
	return &round{
		Cascade:      c,
		number:       number,
		stagesByID:   map[protocol.Hash]*stage{},
		recordCounts: make([]int, c.env.OperatorCount()+1),
		peerFiles:    make([][]File, c.env.OperatorCount()+1),
	}
}

func (r *round) setInput(root protocol.Hash, rowCount int) {
	if r.input.InputRoot != root || r.input.RowCount != rowCount {
		r.cancelAllTasks()
		r.schedule = schedule{input: protocol.ChainInput{Round: r.number, InputRoot: root, RowCount: rowCount}, penalties: map[int]int{}}
	}
}

// planTasks marks every job that should be running now, and starts the new ones.
func (r *round) planTasks() {
	if r.input.List.IsZero() {
		r.planTask(taskKey{kind: openTask}, func(t Task) machine.Job { return OpenInput{t, r.input.InputRoot, r.input.RowCount} })
		return
	}
	r.skipLateStage()
	highest := r.rankChains()
	best := highest[timely]
	isCombining := r.planCombination(best)
	isFinal := r.planShuffle(best, isCombining)
	r.planChain(best, isFinal)
	if isCombining {
		r.planChain(r.combination.last, true)
		return
	}
	// A chain that was given up is taken again if its files arrive after all.
	r.planFetches(highest[overdue])
	// Once no chain reaches a quorum, that one's files may never come.
	// It must not hide the stages of an honest operator that was skipped by mistake.
	for _, s := range r.stages {
		if r.hasStalled && s.availability > unavailable && r.outranks(s, best) {
			r.planFetches(s)
		}
	}
	for _, last := range r.listSharedChains() {
		r.planChain(last, true)
	}
}

// planChain fetches and verifies the chain that ends at last. If isFinal is set,
// it goes on to this operator's share.
func (r *round) planChain(last *stage, isFinal bool) {
	if last == nil {
		return
	}
	r.planFetches(last)
	if index := slices.IndexFunc(last.chain, func(s *stage) bool { return !s.isAbsorbed }); index >= 0 {
		if next := last.chain[index]; r.isComplete(next) {
			r.planTask(taskKey{kind: absorbTask, stage: next}, func(t Task) machine.Job { return AbsorbProof{t, *next.shuffle} })
		}
		return
	}
	// An operator that has rejected a stage shuffles another list instead. The others must
	// reach the same verdict, or they wait for it on a chain that never becomes final.
	if !last.isVerified && (isFinal || r.hasStalled || slices.ContainsFunc(last.chain, r.isDisputed)) {
		r.planTask(taskKey{kind: verifyTask, stage: last}, func(t Task) machine.Job { return VerifyChain{t, *last.shuffle} })
	}
	if !isFinal || r.holdsOwnShare(last) {
		return
	}
	if list, err := r.openGate(last); err == nil {
		r.planTask(taskKey{kind: shareTask, stage: last}, func(t Task) machine.Job {
			r.mark(EventGateOpened, 0)
			return CreateShare{t, list}
		})
	}
}

func (r *round) isSuspected(operator int) bool {
	return operator != r.env.Self && r.peers.IsSuspected(operator)
}

// isResponsive reports whether operator is still expected to take part in the round.
func (r *round) isResponsive(operator int) bool {
	return !r.skipped.Contains(operator) && !r.isSuspected(operator)
}

func (r *round) skip(operator int) {
	if !r.skipped.Contains(operator) {
		r.skipped.Add(operator)
		r.penalties[operator]++
		r.mark(EventSkipped, operator)
	}
}

func (r *round) mark(event string, operator int) { r.env.Mark(r.number, event, operator) }
