package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/transfer"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// components are the parts of a round that its planners share.
type components struct {
	*host
	number  uint64
	input   roundrecord.ChainInput // List is zero until OpenInput is done.
	attempt recordlog.Attempt
	timing  timing.Timing
	// firstLateEpoch follows the last epoch that had charges before the round was late, and is 0 without one.
	firstLateEpoch uint64

	timeline   *timeline.Timeline
	exclusions *exclusion.Set
	delays     *exclusion.Delays
	silences   *exclusion.Silences
	log        *recordlog.Log
	statuses   *gossip.Exchange
	work       *workspace.Workspace
	downloads  *transfer.Downloader
	relays     *transfer.Relays
	disputes   *transfer.Disputes
}

func newComponents(h *host, number uint64) *components {
	c := &components{host: h, number: number, timeline: timeline.New(h.env, number),
		exclusions: exclusion.NewSet(h.env, number), work: workspace.New(h.env, number)}
	c.delays = exclusion.NewDelays(c.exclusions, &c.timing, h.storedDelays)
	c.silences = exclusion.NewSilences(c.exclusions, &c.timing, h.peers)
	c.log = recordlog.New(h.env, number, c.exclusions, c.timeline)
	c.statuses = gossip.New(h.env, number, c.log, &c.timing)
	c.downloads = transfer.NewDownloader(
		transfer.Round{Env: h.env, Attempt: &c.attempt, Timing: &c.timing, Work: c.work, Statuses: c.statuses})
	c.relays = transfer.NewRelays(c.downloads, h.options.MinRelayedRowCount)
	c.disputes = transfer.NewDisputes(c.relays)
	return c
}

func (c *components) getInputFile() job.File {
	return job.File{Kind: job.ListFile, RowCount: c.input.RowCount, Scope: c.input.InputRoot}
}

// round runs the planners of one unpublished round.
type round struct {
	*components
	pacer    *pacer
	verifier *verifier
	accuser  *accuser
	shuffler *shuffler
	waiter   *waiter
	stalls   measurement.StallDetector
}

func newRound(h *host, number uint64) *round {
	c := newComponents(h, number)
	r := &round{components: c, pacer: &pacer{components: c}, verifier: newVerifier(c)}
	r.accuser = &accuser{components: c, verifier: r.verifier}
	r.shuffler = &shuffler{components: c, accuser: r.accuser}
	r.waiter = &waiter{components: c, verifier: r.verifier, accuser: r.accuser}
	return r
}

func (r *round) setInput(root protocol.Hash, rowCount int) {
	if r.input.InputRoot == root && r.input.RowCount == rowCount {
		return
	}
	if rowCount > 0 && r.log.CountRecordsOf(r.env.Self) == 0 {
		if order := r.topology.signRingOrder(r.number); order != nil {
			r.log.AnnounceRecord(recordlog.Record{Ring: order}, nil)
		}
	}
	r.pacer.roundTrip = min(r.topology.getQuorumRoundTrip(), 2*r.env.Network.MaxMessageDelay)
	r.accuser.blocked = r.meter.GetBlockedPeers(rowCount)
	r.work.CancelUnplannedTasks()
	r.work.DropFilesExcept(nil)
	r.input, r.attempt = roundrecord.ChainInput{Round: r.number, InputRoot: root, RowCount: rowCount}, recordlog.Attempt{}
}

// planRound repeats the planning pass until it signs no further record and deletes
// no file, since each can enable more jobs.
func (r *round) planRound() {
	r.pacer.updateTiming()
	for hasChanged := true; hasChanged; {
		recordCount := len(r.log.ListRecords())
		r.planTasks()
		hasDroppedFile := r.downloads.PlanFetches()
		hasChanged = hasDroppedFile || recordCount != len(r.log.ListRecords())
		r.work.CancelUnplannedTasks()
	}
	r.sendStatus()
}

func (r *round) sendStatus() {
	r.statuses.SendStatus(gossip.Status{Files: r.work.ListServedFiles(), Baseline: r.meter.GetBaseline(),
		FailedSources: r.downloads.GetFailedPeers() & r.env.GetPeers()}, machine.NewOperatorSet(r.attempt.Order...))
}

// planTasks lists every job, download and wait that should be running now.
func (r *round) planTasks() {
	r.statuses.StartPass()
	r.updateAttempt()
	r.pacer.followEpoch()
	r.accuser.accuseFailedOperators()
	r.delays.EndWaits()
	isInputHeld := r.planInput()
	r.log.FollowStages(&r.attempt, r.input)
	r.shuffler.planOwnStage()
	if !isInputHeld {
		return
	}
	r.shuffler.planPrefetch()
	current := r.attempt.GetChain()
	if current != nil {
		r.waiter.planCurrentChain(current)
	} else {
		r.waiter.awaitStage()
	}
	for _, c := range r.log.ListChains() {
		// A chain with all its proofs may have passed a peer's gate, whoever was excluded since.
		if c != current && r.verifier.isViable(c) {
			r.verifier.planChain(c)
		}
		r.verifier.planProofEvidence(c)
	}
	r.work.PlanFileCheck(r.timing.Now, 2*r.timing.GetBudget())
}

// updateAttempt follows the exclusions, and drops the files that are no longer of use.
func (r *round) updateAttempt() {
	if r.log.IsCurrent(&r.attempt) {
		return
	}
	next := r.log.NewAttempt(r.getInputFile(), r.timing.Now)
	var scopes []protocol.Hash
	for _, list := range next.Lists {
		scopes = append(scopes, list.Scope)
	}
	if previous := r.attempt.GetChain(); previous != nil && !r.verifier.isViable(previous) {
		r.verifier.openRun(previous).isAbandoned = true
	}
	for _, c := range r.log.ListChains() {
		if r.verifier.isViable(c) || c.Path == next.GetLastList().Scope {
			scopes = append(scopes, c.StageID)
			for _, s := range c.Lineage {
				scopes = append(scopes, s.Path)
			}
		}
	}
	if r.attempt.Order != nil { // A peer that stayed in the old attempt would blame this operator for the deleted files.
		r.statuses.SendMissingRecords(next.Predecessors)
	}
	r.attempt = next
	r.disputes.StartAttempt()
	r.work.DropFilesExcept(scopes)
}

// planInput reports whether the input list is held.
func (r *round) planInput() bool {
	file := r.getInputFile()
	opened := r.work.PlanTask(workspace.TaskKey{Kind: workspace.OpenTask, File: file}, func(t *workspace.Task) job.Job {
		t.Outputs = []job.File{file}
		return job.OpenInput{Task: t.Task, Output: file}
	})
	if opened.IsDone() {
		r.input.List = opened.Hashes[0]
		r.timeline.Record(timeline.EventInputOpened, 0, file.Scope)
	}
	return opened.IsDone()
}

// detectStall reports whether the round has stopped for no known reason. A crash is one.
func (r *round) detectStall() bool {
	eventCount := r.timeline.CountEvents() + r.exclusions.GetExcluded().Len()
	if c := r.attempt.GetChain(); c != nil { // The fastest verifier has no other events while it waits for a quorum.
		eventCount += r.verifier.openRun(c).decryption.CountOpenGates()
	}
	isStalled := r.stalls.DetectStall(r.meter, &r.timing, r.input.RowCount, r.pacer.getRowsPerLink(), eventCount)
	return isStalled && !r.verifier.hasOutput && !slices.ContainsFunc(r.attempt.Order, r.peers.HasStopped)
}
