package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// retryDelay is how long no job starts after one has failed locally.
const retryDelay = time.Second

type taskKind uint8

const (
	openTask taskKind = iota
	fetchTask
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
	file    File
	variant uint64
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
	Done            // Only its Task is set while the job runs.
	key             taskKey
	state           taskState
	inputs, outputs []File
	startedAt       time.Duration
	isPlanned       bool
	// rejectedOperator is Rejected.Operator.
	rejectedOperator int
	// addedProvers are the operators whose proofs a verifyTask has been given.
	addedProvers machine.OperatorSet
}

func (t *task) isDone() bool     { return t != nil && t.state == taskDone }
func (t *task) isRejected() bool { return t != nil && t.state == taskRejected }

// taskResult is a result that belongs to the cascade.
type taskResult interface{ GetTask() Task }

// planTask keeps the task for key, or starts it with the job of newJob, which also
// sets the task's files. It returns nil if a recent failure delays the start.
func (r *round) planTask(key taskKey, newJob func(*task) Job) *task {
	t := r.taskByKey[key]
	if t == nil {
		if r.env.Uptime < r.retryAt {
			return nil
		}
		r.lastTaskID++
		t = &task{Done: Done{Task: Task{r.number, r.lastTaskID}}, key: key, startedAt: r.env.Uptime}
		job := newJob(t)
		r.dropOutputs(t)
		r.tasks, r.taskByKey[key] = append(r.tasks, t), t
		for _, file := range t.outputs {
			r.openFile(file).writer = t
		}
		r.env.Start(job)
	}
	t.isPlanned = true
	return t
}

// removeTask forgets t, and cancels it if it is running.
func (r *round) removeTask(t *task) {
	if t == nil || r.taskByKey[t.key] != t {
		return
	}
	delete(r.taskByKey, t.key)
	r.tasks = slices.DeleteFunc(slices.Clone(r.tasks), func(other *task) bool { return other == t }) // Callers iterate over the old slice.
	if t.state == taskRunning {
		r.env.Start(Cancel{t.Task})
		r.releaseOutputs(t)
		r.dropOutputs(t)
	}
}

func (r *round) releaseOutputs(t *task) {
	for _, file := range t.outputs {
		if state := r.fileByKey[file]; state != nil {
			state.writer = nil
		}
	}
}

// dropOutputs deletes the output files of t. A partial download stays, to be resumed.
func (r *round) dropOutputs(t *task) {
	if t.key.kind != fetchTask {
		for _, file := range t.outputs {
			r.dropFile(file)
		}
	}
}

func (r *round) cancelUnplannedTasks() {
	for _, t := range r.tasks {
		// A cheater must not escape evidence by getting itself excluded.
		if t.state == taskRunning && !t.isPlanned && t.key.kind != evidenceTask {
			r.removeTask(t)
		}
		t.isPlanned = false
	}
}

// handleResult stores a result for the next pass. That of a cancelled task is dropped.
func (r *round) handleResult(result taskResult) {
	id := result.GetTask()
	index := slices.IndexFunc(r.tasks, func(t *task) bool { return t.Task == id })
	if index < 0 {
		return
	}
	t := r.tasks[index]
	switch result := result.(type) {
	case Done:
		r.observeJobDuration(t)
		t.state, t.Done = taskDone, result
		r.releaseOutputs(t)
		for i, file := range t.outputs {
			r.openFile(file).hash = result.Hashes[i]
		}
	case Rejected:
		t.state, t.rejectedOperator = taskRejected, result.Operator
		r.releaseOutputs(t)
		partial := *t
		t.outputs = nil
		r.dropOutputs(&partial)
	case Failed:
		r.retryAt = r.env.Uptime + retryDelay
		r.removeTask(t)
		for _, file := range result.DamagedFiles {
			r.dropFile(file)
			r.hasOutput = false // The transcript may have the file, so SetMix is repeated.
		}
	}
}
