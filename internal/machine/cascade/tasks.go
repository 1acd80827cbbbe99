package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// retryDelay is how long no job starts after one has failed locally.
	retryDelay = time.Second
	// decodesPerStep is the cost of a proof, or of a shuffle with its pads, in decodings of one list.
	decodesPerStep = 6
)

type taskKind uint8

const (
	openTask taskKind = iota
	fetchTask
	copyTask
	preloadTask
	shuffleTask
	proveTask
	verifyTask
	evidenceTask
	fileCheckTask
	prepareShareTask
	shareTask
	combineTask
	checkShareTask
	checkSliceTask
	sortTask
)

// taskKey says what a job is for. At most one job exists for a key.
type taskKey struct {
	kind    taskKind
	file    job.File
	content protocol.Hash // Of the plaintexts that the job is for.
	// operators are those whose shares a check uses, or whom evidence accuses.
	operators machine.OperatorSet
}

type taskState uint8

const (
	taskRunning taskState = iota
	taskDone
	taskRejected
)

// task is a job. A running task is cancelled by the first pass that does not plan
// it. A finished one keeps its result until one of its files is dropped.
type task struct {
	job.Done        // Only its Task is set while the job runs.
	key             taskKey
	state           taskState
	inputs, outputs []job.File
	startedAt       time.Duration
	isPlanned       bool
	// rejectedOperator is Rejected.Operator.
	rejectedOperator  int
	source            int  // Of a fetchTask.
	isFirstColumnOnly bool // Of a fetchTask.
	// addedProvers are the operators whose proofs a verifyTask has been given.
	addedProvers machine.OperatorSet
}

func (t *task) isDone() bool     { return t != nil && t.state == taskDone }
func (t *task) isRejected() bool { return t != nil && t.state == taskRejected }

// taskResult is a result that belongs to the cascade.
type taskResult interface{ GetTask() job.Task }

// workspace holds the jobs of a round, and the files that they read and write.
type workspace struct {
	env        *machine.Env
	round      uint64
	tasks      []*task // Running and finished ones, in the order of their start.
	taskByKey  map[taskKey]*task
	lastTaskID uint64
	retryAt    time.Duration

	files          []*fileState
	fileByKey      map[job.File]*fileState
	offers         map[job.Offer]bool
	filesCheckedAt progressTime

	// shuffleTime and proofTime are this machine's times for that work. Work that peers cause can lengthen them.
	shuffleTime, proofTime time.Duration
	// initialStep is getStep until a proof has finished. No verification or decryption runs by then.
	initialStep time.Duration
	hasProved   bool
	// cheaters are the shufflers against which a job has found evidence.
	cheaters machine.OperatorSet
}

func newWorkspace(env *machine.Env, round uint64) *workspace {
	return &workspace{env: env, round: round, taskByKey: map[taskKey]*task{}, fileByKey: map[job.File]*fileState{}, offers: map[job.Offer]bool{}}
}

// delayJobs starts no job for retryDelay.
func (w *workspace) delayJobs() { w.retryAt = w.env.Uptime + retryDelay }

func (w *workspace) areJobsDelayed() bool { return w.env.Uptime < w.retryAt }

// planTask keeps the task for key, or starts it with the job of newJob, which also
// sets the task's files. It returns nil if a recent failure delays the start.
func (w *workspace) planTask(key taskKey, newJob func(*task) job.Job) *task {
	t := w.taskByKey[key]
	if t == nil {
		if w.areJobsDelayed() {
			return nil
		}
		w.lastTaskID++
		t = &task{Done: job.Done{Task: job.Task{Round: w.round, ID: w.lastTaskID}}, key: key, startedAt: w.env.Uptime}
		spec := newJob(t)
		w.dropOutputs(t)
		w.tasks, w.taskByKey[key] = append(w.tasks, t), t
		for _, file := range t.outputs {
			w.openFile(file).writer = t
		}
		w.env.Start(spec)
	}
	t.isPlanned = true
	return t
}

// removeTask forgets t, and cancels it if it is running.
func (w *workspace) removeTask(t *task) {
	if t == nil || w.taskByKey[t.key] != t {
		return
	}
	delete(w.taskByKey, t.key)
	w.tasks = slices.DeleteFunc(slices.Clone(w.tasks), func(other *task) bool { return other == t }) // Callers iterate over the old slice.
	if t.state == taskRunning {
		w.env.Start(job.Cancel{Task: t.Task})
		w.releaseOutputs(t)
		w.dropOutputs(t)
	}
}

func (w *workspace) releaseOutputs(t *task) {
	for _, file := range t.outputs {
		if state := w.fileByKey[file]; state != nil {
			state.writer = nil
		}
	}
}

// dropOutputs deletes the output files of t. A partial download stays, to be resumed.
func (w *workspace) dropOutputs(t *task) {
	if t.key.kind != fetchTask {
		for _, file := range t.outputs {
			w.dropFile(file)
		}
	}
}

func (w *workspace) cancelUnplannedTasks() {
	for _, t := range w.tasks {
		// A cheater must not escape evidence by getting itself excluded.
		if t.state == taskRunning && !t.isPlanned && t.key.kind != evidenceTask {
			w.removeTask(t)
		}
		t.isPlanned = false
	}
}

// findTask returns nil if the task has been removed.
func (w *workspace) findTask(id job.Task) *task {
	if index := slices.IndexFunc(w.tasks, func(t *task) bool { return t.Task == id }); index >= 0 {
		return w.tasks[index]
	}
	return nil
}

// handleResult stores a result for the next pass. That of a cancelled task is dropped.
func (w *workspace) handleResult(result taskResult) (hasDamagedFiles bool) {
	t := w.findTask(result.GetTask())
	if t == nil {
		return false
	}
	switch result := result.(type) {
	case job.Done:
		w.shuffleTime = max(w.shuffleTime, decodesPerStep*result.DecodeTime)
		w.hasProved = w.hasProved || t.key.kind == proveTask
		t.state, t.Done = taskDone, result
		w.releaseOutputs(t)
		for i, file := range t.outputs {
			w.openFile(file).hash = result.Hashes[i]
		}
	case job.Rejected:
		t.state, t.rejectedOperator = taskRejected, result.Operator
		if t.key.kind == evidenceTask && t.key.file.Kind != job.ShareFile { // An invalid share does not spoil the chain.
			w.cheaters |= t.key.operators
		}
		w.releaseOutputs(t)
		partial := *t
		t.outputs = nil
		w.dropOutputs(&partial)
	case job.Failed:
		w.delayJobs()
		w.removeTask(t)
		for _, file := range result.DamagedFiles {
			w.dropFile(file)
		}
		return len(result.DamagedFiles) > 0
	}
	return false
}

// observeJobDurations extends shuffleTime and proofTime while local jobs are slow.
func (w *workspace) observeJobDurations() {
	for _, t := range w.tasks {
		switch elapsed := w.env.Uptime - t.startedAt; {
		case t.state != taskRunning:
		case t.key.kind == proveTask:
			w.proofTime = max(w.proofTime, elapsed)
		case t.key.kind == shuffleTask && !w.isHeld(t.inputs[0]):
			t.startedAt = w.env.Uptime // Until then, its pace is the sender's.
		case t.key.kind == shuffleTask, t.key.kind == preloadTask && t.key.file.Operator == 0, t.key.kind == evidenceTask && t.key.file.Kind == job.ListFile:
			w.shuffleTime = max(w.shuffleTime, elapsed)
		}
	}
	if !w.hasProved {
		w.initialStep = w.getStep()
	}
}

// getStep returns the step that this machine's own jobs have needed.
func (w *workspace) getStep() time.Duration { return max(w.shuffleTime, w.proofTime/proofStepCount) }

// planEvidence checks evidence once inputs, which are parallel to its Files, are held, and reports
// whether it has been refuted. file tells the evidence apart from other evidence against operator.
func (w *workspace) planEvidence(file job.File, operator int, inputs []job.File, newEvidence func() roundrecord.Evidence) bool {
	key := taskKey{kind: evidenceTask, file: file, operators: newOperatorSet(operator)}
	spec := job.CheckEvidence{Files: inputs}
	if w.taskByKey[key] == nil {
		if spec.Evidence = newEvidence(); !w.holdsFiles(inputs, spec.Evidence.Files()) {
			return false
		}
	}
	return w.planTask(key, func(t *task) job.Job {
		t.inputs, spec.Task = spec.Files, t.Task
		return spec
	}).isDone()
}

func newOperatorSet(operators ...int) (set machine.OperatorSet) {
	for _, operator := range operators {
		set.Add(operator)
	}
	return set
}
