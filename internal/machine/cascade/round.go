package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// components are the parts of a round that the planners of its shuffles and of its decryption share.
type components struct {
	*host
	number    uint64
	log       *recordLog
	statuses  *statusExchange
	work      *workspace
	downloads *downloader
	budgets   *budgets
	timeline  *timeline

	defaultSharers sharerChoice

	// updateTiming sets these.
	timing      timing
	unreachable machine.OperatorSet
}

// round plans one unpublished round.
type round struct {
	components
	input      roundrecord.ChainInput // List is zero until OpenInput is done.
	roundTrip  time.Duration          // To a quorum, as measured before the round.
	exclusions *exclusions
	history    epochHistory
	attempt    attempt
	delayers   machine.OperatorSet // See ReportDelayers.
	blocked    machine.OperatorSet // The result of listBlockedPeers when the input was set.
	disputants machine.OperatorSet // See detectDispute.
	runs       map[*chain]*chainRun

	lastProgress progressMark

	sinceCompetingDecryption stopwatch // See awaitComputation.

	hasOutput  bool
	outputRoot protocol.Hash
}

func newRound(h *host, number uint64) *round {
	events, work, statuses := newTimeline(h.env, number), newWorkspace(h.env, number), newStatusExchange(h.env)
	r := &round{exclusions: newExclusions(h.env, number), history: newEpochHistory(h.env.OperatorCount()), runs: map[*chain]*chainRun{}}
	r.components = components{host: h, number: number, log: newRecordLog(h.env, number, r.exclusions, events), statuses: statuses,
		work: work, downloads: newDownloader(work, statuses), budgets: newBudgets(h.env.OperatorCount()), timeline: events}
	r.restoreHistory()
	return r
}

func (r *round) setInput(root protocol.Hash, rowCount int) {
	if r.input.InputRoot == root && r.input.RowCount == rowCount {
		return
	}
	if rowCount > 0 && r.log.recordCounts[r.env.Self] == 0 {
		if order := r.topology.signRingOrder(r.number); order != nil {
			r.log.announceRecord(Record{Ring: order}, nil)
		}
	}
	r.roundTrip = min(r.topology.getQuorumRoundTrip(), 2*r.env.Network.MaxMessageDelay)
	r.blocked = r.listBlockedPeers(rowCount)
	r.defaultSharers = newSharerChoice(r.env, r.stragglers.speeds)
	r.work.cancelUnplannedTasks()
	r.work.dropFilesExcept(nil)
	r.input, r.attempt = roundrecord.ChainInput{Round: r.number, InputRoot: root, RowCount: rowCount}, attempt{}
}

func (r *round) getInputFile() job.File {
	return job.File{Kind: job.ListFile, RowCount: r.input.RowCount, Scope: r.input.InputRoot}
}

// advanceTime charges the waits of the last pass. Budgets are charged only while peers can be
// expected to make progress: before the decision, a peer may not have seen this input set.
func (r *round) advanceTime(elapsed time.Duration, hasGraceEnded bool) {
	hasQuorum := selectOperators(r.env, r.peers.IsSuspected).Len() <= getMaxFaultCount(r.env)
	if hasGraceEnded && hasQuorum && r.decisions.IsDecided(r.number) && !r.input.List.IsZero() {
		r.budgets.endWaitsFor(r.listAwaitedPeers())
		r.budgets.advance(elapsed, getMaxFaultCount(r.env))
	}
	for peer := range r.unreachable.All() {
		r.history.outageTimes[peer] += elapsed
	}
	r.storeHistory()
	r.work.observeJobDurations()
	if r.input.RowCount >= minProbedRowCount && hasQuorum {
		r.stragglers.probes.measureDuringRound(r.input.RowCount, r.budgets.getLargestCharge() > r.timing.stall)
	}
}

// planRound repeats the planning pass until it signs no further record and deletes
// no file, since each can enable more jobs.
func (r *round) planRound() {
	r.updateTiming()
	for hasChanged := true; hasChanged; {
		recordCount := len(r.log.records)
		r.planTasks()
		hasChanged = r.downloads.planFetches(r.listEligibleHolders()) || recordCount != len(r.log.records)
		r.work.cancelUnplannedTasks()
	}
	r.sendStatus()
}

// planTasks lists every job, download and wait that should be running now.
func (r *round) planTasks() {
	r.statuses.requests, r.statuses.shareKeys = nil, nil
	r.updateAttempt()
	r.updateHistory()
	r.accuseFailedOperators()
	r.budgets.endWaits()
	isInputHeld := r.planInput()
	r.followStages()
	r.planOwnStage()
	if !isInputHeld {
		return
	}
	r.planPrefetch()
	current := r.attempt.getChain()
	if current != nil {
		r.planCurrentChain(current)
	} else {
		r.awaitStage()
	}
	for _, c := range r.log.chains {
		// A chain with all its proofs may have passed a peer's gate, whoever was excluded since.
		if c != current && r.isViable(c) {
			r.planChain(c)
		}
		r.planProofEvidence(c)
	}
	r.work.planFileCheck(r.budgets.now, 2*r.timing.getBudget())
}

// planInput reports whether the input list is held.
func (r *round) planInput() bool {
	file := r.getInputFile()
	opened := r.work.planTask(taskKey{kind: openTask, file: file}, func(t *task) job.Job {
		t.outputs = []job.File{file}
		return job.OpenInput{Task: t.Task, Output: file}
	})
	if opened.isDone() {
		r.input.List = opened.Hashes[0]
		r.timeline.record(EventInputOpened, 0, file.Scope)
	}
	return opened.isDone()
}

// timeline records each event of a round once.
type timeline struct {
	env        *machine.Env
	round      uint64
	isRecorded map[eventKey]bool
}

type eventKey struct {
	name     string
	operator int
	scope    protocol.Hash
}

func newTimeline(env *machine.Env, round uint64) *timeline {
	return &timeline{env, round, map[eventKey]bool{}}
}

func (t *timeline) record(name string, operator int, scope protocol.Hash) {
	if key := (eventKey{name, operator, scope}); !t.isRecorded[key] {
		t.isRecorded[key] = true
		t.env.RecordEvent(t.round, name, operator)
	}
}
