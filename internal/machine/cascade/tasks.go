package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

type taskKind int

const (
	openTask taskKind = iota
	fetchTask
	shuffleTask // Its stage is the parent.
	proveTask   // A shuffleTask after ListReady. Its stage is the new one.
	absorbTask
	verifyTask
	shareTask
	combineTask
)

// taskKey says what a job is for. At most one job runs for a key.
type taskKey struct {
	kind   taskKind
	stage  *stage
	file   File
	serial int
}

// task is a running job. Each planning pass marks the tasks that it still needs,
// and the rest are cancelled.
type task struct {
	Task
	taskKey
	startedAt time.Duration
	isPlanned bool
	sources   []int // Of a fetchTask.
	producer  int   // Of a fetchTask.
}

// isComputeOnly reports whether no peer can influence the job's duration.
func (t *task) isComputeOnly() bool {
	return t.kind == proveTask || t.kind == absorbTask || t.kind == shareTask
}

// taskResult is a result that belongs to the cascade.
type taskResult interface{ getTask() Task }

func (t Task) getTask() Task { return t }

func (r *round) findTaskFunc(matches func(*task) bool) *task {
	if index := slices.IndexFunc(r.tasks, matches); index >= 0 {
		return r.tasks[index]
	}
	return nil
}

func (r *round) findTask(key taskKey) *task {
	return r.findTaskFunc(func(t *task) bool { return t.taskKey == key })
}

func (r *round) findProvingTask() *task {
	return r.findTaskFunc(func(t *task) bool { return t.kind == proveTask })
}

func (r *round) isProving(s *stage) bool {
	return r.findTask(taskKey{kind: proveTask, stage: s}) != nil
}

// planTask keeps the task for key, or starts it. It returns nil if a recent
// failure delays the start.
func (r *round) planTask(key taskKey, newJob func(Task) machine.Job) *task {
	t := r.findTask(key)
	if t == nil {
		if r.env.Uptime < r.retryAt {
			return nil
		}
		t = r.startTask(key, newJob)
	}
	t.isPlanned = true
	return t
}

func (r *round) startTask(key taskKey, newJob func(Task) machine.Job) *task {
	r.lastTaskID++
	t := &task{Task: Task{r.number, r.lastTaskID}, taskKey: key, startedAt: r.env.Uptime}
	r.tasks = append(r.tasks, t)
	r.env.Start(newJob(t.Task))
	return t
}

func (r *round) cancelUnplannedTasks() {
	r.tasks = slices.DeleteFunc(r.tasks, func(t *task) bool {
		isUnplanned := !t.isPlanned
		if isUnplanned {
			r.env.Start(Cancel{t.Task})
		}
		t.isPlanned = false
		return isUnplanned
	})
}

func (r *round) cancelAllTasks() {
	for _, t := range r.tasks {
		r.env.Start(Cancel{t.Task})
	}
	r.tasks = nil
}
