package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
	"petrel.example/petrel/protocol"
)

// download says where a file can be had.
type download struct {
	file job.File
	hash protocol.Hash // Zero until a signed record gives it.
	// origin is the operator that must serve the file. relay, if not 0, is asked
	// first, and may still be receiving the file itself.
	origin, relay int
	isPrivate     bool // The origin sends it to this operator first.
	isOptional    bool // The current attempt does not need it, or not yet.
	// isFirstColumnOnly postpones the rest of a list.
	isFirstColumnOnly bool
	earlierCopyCount  int // See sources.Request.
}

// supply says where the bytes of a file came from.
type supply struct {
	sources  machine.OperatorSet
	hash     protocol.Hash // The signed hash at the time of the first request.
	hasBytes bool
	// isRelayed is set if the first request went to a peer that was neither the origin nor a holder.
	isRelayed bool
}

func (s supply) classify(signedHash protocol.Hash) sources.Supply {
	switch {
	case s.sources.Len() != 1:
		return sources.SeveralSources
	case s.hash != signedHash:
		return sources.BeforeSignature
	case s.isRelayed:
		return sources.FromRelay
	}
	return sources.AfterSignature
}

// downloader turns the files that a pass requests into Fetch jobs, from the sources that selector chooses.
type downloader struct {
	work     *workspace
	statuses *statusExchange
	selector *sources.Selector[job.File]
	requests []download // Of the current pass, one for each file.
}

func newDownloader(work *workspace, statuses *statusExchange) *downloader {
	return &downloader{work: work, statuses: statuses, selector: sources.New[job.File](work.env.OperatorCount())}
}

// request has a file downloaded, unless it is held or being produced here.
func (l *downloader) request(d download) sources.State {
	index := slices.IndexFunc(l.requests, func(other download) bool { return other.file == d.file })
	if index < 0 {
		l.requests = append(l.requests, d)
	} else if l.requests[index].hash.IsZero() { // Of two signed contents for one name, the pass's first one counts.
		l.requests[index] = d
	}
	if !d.hash.IsZero() && l.work.getHash(d.file) == d.hash {
		return sources.Held
	}
	return l.selector.GetState(d.file, d.hash, d.origin)
}

// requestFromProducer requests a file that is checked by its content, and not by a signed hash.
func (l *downloader) requestFromProducer(file job.File) {
	if file.Operator != l.work.env.Self {
		l.request(download{file: file, origin: file.Operator})
	}
}

// planFetches ends a pass. It prefers holders in the order of peers, and reports whether it deleted a file.
func (l *downloader) planFetches(peers []int) (hasDroppedFile bool) {
	for _, d := range l.requests {
		state := l.work.openFile(d.file)
		hasHashMismatch := !state.hash.IsZero() && !d.hash.IsZero() && state.hash != d.hash
		isProducedHere := state.writer != nil && state.writer.key.kind != fetchTask && state.writer.key.kind != copyTask
		if !hasHashMismatch && (!state.hash.IsZero() || isProducedHere) {
			continue
		}
		request := sources.Request{Hash: d.hash, Origin: d.origin, Relay: d.relay, Holders: l.statuses.listHolders(d.file, d.hash, peers),
			IsBroadcast: !d.isPrivate, IsList: d.file.Kind == job.ListFile, IsOptional: d.isOptional, EarlierCopyCount: d.earlierCopyCount}
		if hasHashMismatch {
			l.selector.ObserveMismatch(d.file, request, state.supply.classify(d.hash))
			l.work.dropFile(d.file)
			hasDroppedFile = true
		} else if d.hash.IsZero() && state.supply.hasBytes && l.work.taskByKey[taskKey{kind: fetchTask, file: d.file}].isRejected() {
			// The source has probably replaced the file, and a resumed download would mix two versions.
			l.work.dropFile(d.file)
			hasDroppedFile = true
		}
		if !l.planCopies(d, request) && l.planFetch(state, request, d.isFirstColumnOnly) {
			hasDroppedFile = true
		}
	}
	l.requests = l.requests[:0]
	l.selector.Prune()
	return hasDroppedFile
}

func (l *downloader) planFetch(state *fileState, request sources.Request, isFirstColumnOnly bool) (hasDroppedFile bool) {
	key := taskKey{kind: fetchTask, file: state.File}
	running := l.work.taskByKey[key]
	if running == nil && l.work.areJobsDelayed() {
		return false // No source is timed for a local failure.
	}
	if running.isRejected() {
		l.selector.ObserveError(state.File, request)
	}
	source := l.selector.ChooseSource(state.File, request)
	if running != nil && (running.isRejected() || running.source != source || running.isFirstColumnOnly && !isFirstColumnOnly) {
		l.work.removeTask(running)
	}
	if source == 0 {
		return false
	}
	previousSources := state.supply.sources &^ newOperatorSet(source)
	if hasDroppedFile = previousSources != 0 && !l.selector.MayMixSources(state.File, request, previousSources); hasDroppedFile {
		l.work.dropFile(state.File)
		l.selector.ObserveRestart(state.File)
	}
	l.work.planTask(key, func(t *task) job.Job {
		if state.supply.sources == 0 {
			state.supply.hash, state.supply.isRelayed = request.Hash, source != request.Origin && !slices.Contains(request.Holders, source)
		}
		state.supply.sources.Add(source)
		t.outputs, t.source, t.isFirstColumnOnly = []job.File{state.File}, source, isFirstColumnOnly
		return job.Fetch{Task: t.Task, File: state.File, Source: source, IsFirstColumnOnly: isFirstColumnOnly}
	})
	return hasDroppedFile
}

func (l *downloader) observeProgress(progress job.Progress) {
	if t := l.work.findTask(progress.Task); t != nil {
		l.work.openFile(t.key.file).supply.hasBytes = true
		l.selector.ObserveProgress(t.key.file, float64(progress.HeldSize)/float64(progress.Size))
	}
}
