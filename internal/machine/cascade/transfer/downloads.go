// Package transfer downloads the files of a round. It runs the fetches, routes lists over relays,
// and has every operator fetch a disputed list. Package sources chooses the peer for each file.
package transfer

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

// No stage takes maxStageBudgetCount budgets under the assumptions of the bound against malicious operators.
const maxStageBudgetCount = 5

// Round holds the parts of a round that its transfers use.
type Round struct {
	Env      *machine.Env
	Attempt  *recordlog.Attempt
	Timing   *timing.Timing
	Work     *workspace.Workspace
	Statuses *gossip.Exchange
}

// Download says where a file can be had.
type Download struct {
	File job.File
	Hash protocol.Hash // Zero until a signed record gives it.
	// origin is the operator that must serve the file. relay, if not 0, is asked
	// first, and may still be receiving the file itself.
	Origin, Relay int
	IsPrivate     bool // The origin sends it to this operator first.
	IsOptional    bool // The current attempt does not need it, or not yet.
	// IsFirstColumnOnly postpones the rest of a list.
	IsFirstColumnOnly bool
	EarlierCopyCount  int // See sources.Request.
}

// Downloader turns the files that a pass requests into Fetch jobs, from the sources that selector chooses.
type Downloader struct {
	Round
	selector *sources.Selector[job.File]
	requests []Download // Of the current pass, one for each file.
}

// NewDownloader returns a downloader that fetches nothing.
func NewDownloader(round Round) *Downloader {
	return &Downloader{Round: round, selector: sources.New[job.File](round.Env.OperatorCount())}
}

// NewSignedDownload returns the download of signed from its producer.
func NewSignedDownload(signed recordlog.SignedFile) Download {
	return Download{File: signed.File, Hash: signed.Hash, Origin: signed.File.Operator}
}

// AdvanceTime applies the round's Timing, and times the sources. No file is requested from unreachable.
func (l *Downloader) AdvanceTime(unreachable, excluded machine.OperatorSet) {
	t, copyCount := l.Timing, l.Env.OperatorCount()-1
	if t.IsLate { // The origin serves the shufflers first.
		copyCount -= excluded.Len()
	}
	unreachable.Add(l.Env.Self)
	l.selector.Advance(l.Env.Uptime, sources.Timing{Transfer: t.Step, Queue: t.GetQueueTime(), Stall: t.Stall,
		ListCopy: t.GetBroadcastTime(1), ListBroadcast: t.GetBroadcastTime(copyCount), IsLate: t.IsLate,
		MaxFaultCount: t.MaxFaultCount},
		unreachable, excluded)
}

// GetFailedPeers returns the operators that are unreachable, or whose delay as a source has reached the stall timeout.
func (l *Downloader) GetFailedPeers() machine.OperatorSet { return l.selector.GetFailedPeers() }

// IsStalled is sources.Selector.IsStalled.
func (l *Downloader) IsStalled(file job.File) bool { return l.selector.IsStalled(file) }

// listEligibleHolders returns the peers that may be asked for another operator's file, in order of preference.
// An excluded operator can be the only honest holder. It then accuses nobody, so a late round asks it in the end.
func (l *Downloader) listEligibleHolders() []int {
	a := l.Attempt
	if !l.Timing.IsLate || a.SinceLastStage.GetElapsed(l.Timing.Now) > maxStageBudgetCount*l.Timing.GetBudget() {
		return a.Predecessors
	}
	return slices.DeleteFunc(slices.Clone(a.Predecessors), a.Excluded.Contains)
}

// Request has a file downloaded, unless it is held or being produced here.
func (l *Downloader) Request(d Download) sources.State {
	index := slices.IndexFunc(l.requests, func(other Download) bool { return other.File == d.File })
	if index < 0 {
		l.requests = append(l.requests, d)
	} else if l.requests[index].Hash.IsZero() { // Of two signed contents for one name, the pass's first one counts.
		l.requests[index] = d
	}
	if !d.Hash.IsZero() && l.Work.GetHash(d.File) == d.Hash {
		return sources.Held
	}
	return l.selector.GetState(d.File, d.Hash, d.Origin)
}

// RequestFromProducer requests a file that is checked by its content, and not by a signed hash.
func (l *Downloader) RequestFromProducer(file job.File) {
	if file.Operator != l.Env.Self {
		l.Request(Download{File: file, Origin: file.Operator})
	}
}

// PlanFetches ends a pass. It reports whether it deleted a file.
func (l *Downloader) PlanFetches() (hasDroppedFile bool) {
	peers := l.listEligibleHolders()
	for _, d := range l.requests {
		state := l.Work.OpenFile(d.File)
		hasHashMismatch := !state.Hash.IsZero() && !d.Hash.IsZero() && state.Hash != d.Hash
		isProducedHere := state.Writer != nil && state.Writer.Key.Kind != workspace.FetchTask
		if !hasHashMismatch && (!state.Hash.IsZero() || isProducedHere) {
			continue
		}
		request := sources.Request{Hash: d.Hash, Origin: d.Origin, Relay: d.Relay,
			Holders:     l.Statuses.ListHolders(d.File, d.Hash, peers),
			IsBroadcast: !d.IsPrivate, IsList: d.File.Kind == job.ListFile, IsOptional: d.IsOptional,
			EarlierCopyCount: d.EarlierCopyCount}
		if hasHashMismatch {
			l.selector.ObserveMismatch(d.File, request, state.UnverifiedSources)
			l.Work.DropFile(d.File)
			hasDroppedFile = true
		} else if d.Hash.IsZero() && state.HasBytes &&
			l.Work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: d.File}).IsRejected() {
			// The source has probably replaced the file, and a resumed download would mix two versions.
			l.Work.DropFile(d.File)
			hasDroppedFile = true
		}
		hasDroppedFile = l.planFetch(state, request, d.IsFirstColumnOnly) || hasDroppedFile
	}
	l.requests = l.requests[:0]
	l.selector.Prune()
	return hasDroppedFile
}

func (l *Downloader) planFetch(state *workspace.FileState, request sources.Request,
	isFirstColumnOnly bool) (hasDroppedFile bool) {
	key := workspace.TaskKey{Kind: workspace.FetchTask, File: state.File}
	running := l.Work.FindTask(key)
	if running == nil && l.Work.AreJobsDelayed() {
		return false // No source is timed for a local failure.
	}
	if running.IsRejected() && running.RejectedOperator != 0 && running.SignedHash == request.Hash {
		l.selector.ObserveWrongChunk(state.File, request)
	} else if running.IsRejected() {
		l.selector.ObserveError(state.File, request)
	}
	source := l.selector.ChooseSource(state.File, request)
	if running != nil && (running.IsRejected() || running.Source != source ||
		running.IsFirstColumnOnly && !isFirstColumnOnly ||
		!running.SignedHash.IsZero() && !request.Hash.IsZero() && running.SignedHash != request.Hash) {
		l.Work.RemoveTask(running)
	}
	if source == 0 {
		return false
	}
	// Wrong bytes of an earlier source would show only at the end, and so waste the turn of this one.
	hasDroppedFile = l.Timing.IsLate && !request.Hash.IsZero() && !request.IsOptional &&
		state.UnverifiedSources&^machine.NewOperatorSet(source) != 0
	if hasDroppedFile {
		l.Work.DropFile(state.File)
		l.selector.ObserveRestart(state.File)
	}
	l.Work.PlanTask(key, func(t *workspace.Task) job.Job {
		// A relay that is still receiving the file has no chunk hashes.
		if !isFirstColumnOnly && (source == request.Origin || slices.Contains(request.Holders, source)) {
			t.SignedHash = request.Hash
		}
		if t.SignedHash.IsZero() {
			state.UnverifiedSources.Add(source)
		}
		t.Outputs, t.Source, t.IsFirstColumnOnly = []job.File{state.File}, source, isFirstColumnOnly
		return job.Fetch{Task: t.Task, File: state.File, Source: source, Hash: t.SignedHash,
			IsFirstColumnOnly: isFirstColumnOnly}
	})
	return hasDroppedFile
}

// ObserveProgress takes the progress of a fetch.
func (l *Downloader) ObserveProgress(progress job.Progress) {
	if t := l.Work.FindTaskByID(progress.Task); t != nil {
		l.Work.OpenFile(t.Key.File).HasBytes = true
		l.selector.ObserveProgress(t.Key.File, float64(progress.HeldSize)/float64(progress.Size))
	}
}
