// Package workspace tracks the jobs of a round, and the files that they read and write. Each planning
// pass names the jobs that should be running. The workspace starts the new ones and cancels the rest.
package workspace

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// RetryDelay is how long no job starts after one has failed locally.
const RetryDelay = time.Second

// TaskKind is the kind of job that a task runs.
type TaskKind uint8

// The kinds of tasks.
const (
	OpenTask TaskKind = iota
	FetchTask
	PreloadTask
	ShuffleTask
	ProveTask
	VerifyTask
	EvidenceTask
	FileCheckTask
	PrepareShareTask
	ShareTask
	CombineTask
	CheckShareTask
	CheckSliceTask
	SortTask
)

// TaskKey says what a job is for. At most one job exists for a key.
type TaskKey struct {
	Kind    TaskKind
	File    job.File
	Content protocol.Hash // Of the plaintexts that the job is for.
	// Operators are those whose shares a check uses, or whom evidence accuses.
	Operators machine.OperatorSet
}

type taskState uint8

const (
	taskRunning taskState = iota
	taskDone
	taskRejected
)

// Task is a job. A running task is cancelled by the first pass that does not plan
// it. A finished one keeps its result until one of its files is dropped.
type Task struct {
	job.Done        // Only its Task is set while the job runs.
	Key             TaskKey
	state           taskState
	Inputs, Outputs []job.File
	StartedAt       time.Duration
	isPlanned       bool
	// RejectedOperator is Rejected.Operator.
	RejectedOperator  int
	Source            int           // Of a FetchTask.
	IsFirstColumnOnly bool          // Of a FetchTask.
	SignedHash        protocol.Hash // The job.Fetch.Hash of a FetchTask.
	// AddedProvers are the operators whose proofs a VerifyTask has been given.
	AddedProvers machine.OperatorSet
}

// IsRunning, like IsDone and IsRejected, is false for nil.
func (t *Task) IsRunning() bool { return t != nil && t.state == taskRunning }

// IsDone reports whether the job has ended with job.Done.
func (t *Task) IsDone() bool { return t != nil && t.state == taskDone }

// IsRejected reports whether the job has ended with job.Rejected.
func (t *Task) IsRejected() bool { return t != nil && t.state == taskRejected }

// Result is a result that belongs to the cascade.
type Result interface{ GetTask() job.Task }

// Workspace holds the jobs of a round, and the files that they read and write.
type Workspace struct {
	env        *machine.Env
	round      uint64
	tasks      []*Task // Running and finished ones, in the order of their start.
	taskByKey  map[TaskKey]*Task
	lastTaskID uint64
	retryAt    time.Duration

	files          []*FileState
	fileByKey      map[job.File]*FileState
	offers         map[job.Offer]bool
	filesCheckedAt timing.ProgressTime

	// shuffleTime and proofTime are this machine's times for that work. Work that peers cause can lengthen them.
	shuffleTime, proofTime time.Duration
	// initialStep is GetStep until a proof has finished. No verification or decryption runs by then.
	initialStep time.Duration
	hasProved   bool
	// cheaters are the shufflers against which a job has found evidence.
	cheaters machine.OperatorSet
}

// New returns the empty workspace of round.
func New(env *machine.Env, round uint64) *Workspace {
	return &Workspace{env: env, round: round, taskByKey: map[TaskKey]*Task{}, fileByKey: map[job.File]*FileState{},
		offers: map[job.Offer]bool{}}
}

// DelayJobs starts no job for RetryDelay.
func (w *Workspace) DelayJobs() { w.retryAt = w.env.Uptime + RetryDelay }

// AreJobsDelayed reports whether DelayJobs is in effect.
func (w *Workspace) AreJobsDelayed() bool { return w.env.Uptime < w.retryAt }

// PlanTask keeps the task for key, or starts it with the job of newJob, which also
// sets the task's files. It returns nil if a recent failure delays the start.
func (w *Workspace) PlanTask(key TaskKey, newJob func(*Task) job.Job) *Task {
	t := w.taskByKey[key]
	if t == nil {
		if w.AreJobsDelayed() {
			return nil
		}
		w.lastTaskID++
		t = &Task{Done: job.Done{Task: job.Task{Round: w.round, ID: w.lastTaskID}}, Key: key, StartedAt: w.env.Uptime}
		spec := newJob(t)
		w.dropOutputs(t)
		w.tasks, w.taskByKey[key] = append(w.tasks, t), t
		for _, file := range t.Outputs {
			w.OpenFile(file).Writer = t
		}
		w.env.Start(spec)
	}
	t.isPlanned = true
	return t
}

// RemoveTask forgets t, and cancels it if it is running.
func (w *Workspace) RemoveTask(t *Task) {
	if t == nil || w.taskByKey[t.Key] != t {
		return
	}
	delete(w.taskByKey, t.Key)
	// Callers iterate over the old slice.
	w.tasks = slices.DeleteFunc(slices.Clone(w.tasks), func(other *Task) bool { return other == t })
	if t.IsRunning() {
		w.env.Start(job.Cancel{Task: t.Task})
		w.releaseOutputs(t)
		w.dropOutputs(t)
	}
}

func (w *Workspace) releaseOutputs(t *Task) {
	for _, file := range t.Outputs {
		if state := w.fileByKey[file]; state != nil {
			state.Writer = nil
		}
	}
}

// dropOutputs deletes the output files of t. A partial download stays, to be resumed.
func (w *Workspace) dropOutputs(t *Task) {
	if t.Key.Kind != FetchTask {
		for _, file := range t.Outputs {
			w.DropFile(file)
		}
	}
}

// CancelUnplannedTasks ends a pass.
func (w *Workspace) CancelUnplannedTasks() {
	for _, t := range w.tasks {
		// A cheater must not escape evidence by getting itself excluded.
		if t.IsRunning() && !t.isPlanned && t.Key.Kind != EvidenceTask {
			w.RemoveTask(t)
		}
		t.isPlanned = false
	}
}

// FindTask returns the task for key, or nil.
func (w *Workspace) FindTask(key TaskKey) *Task { return w.taskByKey[key] }

// ListTasks returns the running and the finished tasks, in the order of their start.
func (w *Workspace) ListTasks() []*Task { return w.tasks }

// IsProving reports whether the own proof is being computed. Every operator waits
// for it, so no verification runs beside it, and other work only on spare cores.
func (w *Workspace) IsProving() bool {
	return slices.ContainsFunc(w.tasks, func(t *Task) bool { return t.Key.Kind == ProveTask && t.IsRunning() })
}

// FindTaskByID returns nil if the task has been removed.
func (w *Workspace) FindTaskByID(id job.Task) *Task {
	if index := slices.IndexFunc(w.tasks, func(t *Task) bool { return t.Task == id }); index >= 0 {
		return w.tasks[index]
	}
	return nil
}

// HandleResult stores a result for the next pass. That of a cancelled task is dropped.
func (w *Workspace) HandleResult(result Result) (hasDamagedFiles bool) {
	t := w.FindTaskByID(result.GetTask())
	if t == nil {
		return false
	}
	switch result := result.(type) {
	case job.Done:
		w.shuffleTime = max(w.shuffleTime, timing.DecodesPerStep*result.DecodeTime)
		w.hasProved = w.hasProved || t.Key.Kind == ProveTask
		t.state, t.Done = taskDone, result
		w.releaseOutputs(t)
		for i, file := range t.Outputs {
			w.OpenFile(file).Hash = result.Hashes[i]
		}
	case job.Rejected:
		t.state, t.RejectedOperator = taskRejected, result.Operator
		if t.Key.Kind == EvidenceTask && t.Key.File.Kind != job.ShareFile { // An invalid share does not spoil the chain.
			w.cheaters |= t.Key.Operators
		}
		w.releaseOutputs(t)
		partial := *t
		t.Outputs = nil
		w.dropOutputs(&partial)
	case job.Failed:
		w.DelayJobs()
		w.RemoveTask(t)
		for _, file := range result.DamagedFiles {
			w.DropFile(file)
		}
		return len(result.DamagedFiles) > 0
	}
	return false
}

// ObserveJobDurations extends shuffleTime and proofTime while local jobs are slow.
func (w *Workspace) ObserveJobDurations() {
	for _, t := range w.tasks {
		switch elapsed := w.env.Uptime - t.StartedAt; {
		case !t.IsRunning():
		case t.Key.Kind == ProveTask:
			w.proofTime = max(w.proofTime, elapsed)
		case t.Key.Kind == ShuffleTask && !w.IsHeld(t.Inputs[0]):
			t.StartedAt = w.env.Uptime // Until then, its pace is the sender's.
		case t.Key.Kind == ShuffleTask, t.Key.Kind == PreloadTask && t.Key.File.Operator == 0, t.Key.Kind == EvidenceTask &&
			t.Key.File.Kind == job.ListFile:
			w.shuffleTime = max(w.shuffleTime, elapsed)
		}
	}
	if !w.hasProved {
		w.initialStep = w.GetStep()
	}
}

// GetStep returns the step that this machine's own jobs have needed.
func (w *Workspace) GetStep() time.Duration {
	return max(w.shuffleTime, w.proofTime/timing.ProofStepCount)
}

// GetInitialStep is GetStep until a proof has finished, which peers cannot lengthen by causing work.
func (w *Workspace) GetInitialStep() time.Duration { return w.initialStep }

// HasCheated reports whether a job has found evidence against the shuffler operator.
func (w *Workspace) HasCheated(operator int) bool { return w.cheaters.Contains(operator) }

// PlanEvidence checks evidence once inputs, which are parallel to its Files, are held, and reports
// whether it has been refuted. file tells the evidence apart from other evidence against operator.
func (w *Workspace) PlanEvidence(file job.File, operator int, inputs []job.File,
	newEvidence func() roundrecord.Evidence) bool {
	key := TaskKey{Kind: EvidenceTask, File: file, Operators: machine.NewOperatorSet(operator)}
	spec := job.CheckEvidence{Files: inputs}
	if w.taskByKey[key] == nil {
		if spec.Evidence = newEvidence(); !w.HoldsFiles(inputs, spec.Evidence.Files()) {
			return false
		}
	}
	return w.PlanTask(key, func(t *Task) job.Job {
		t.Inputs, spec.Task = spec.Files, t.Task
		return spec
	}).IsDone()
}
