package cascade

import (
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
)

// Wrong content shows only at a file's last byte, so each malicious holder could waste the time of a
// whole broadcast. A late round therefore downloads an overdue file from all its holders at once.

// planCopies downloads a private copy of the file of d from each parallel source. Once one has the
// signed hash, it writes that copy to the file itself, and reports true.
func (l *downloader) planCopies(d download, request sources.Request) (hasSignedCopy bool) {
	for _, state := range l.work.files {
		if state.Holder != 0 && state.GetOriginal() == d.file && state.hash == d.hash && !d.hash.IsZero() {
			l.work.removeTask(l.work.taskByKey[taskKey{kind: fetchTask, file: d.file}])
			l.work.planTask(taskKey{kind: copyTask, file: d.file}, func(t *task) job.Job {
				t.inputs, t.outputs = []job.File{state.File}, []job.File{d.file}
				return job.CopyFile{Task: t.Task, Input: state.File, Output: d.file}
			})
			return true
		}
	}
	for _, holder := range l.selector.ListParallelSources(d.file, request) {
		key := taskKey{kind: fetchTask, file: d.file}
		key.file.Holder = holder
		if broken := l.work.taskByKey[key]; broken.isRejected() && l.work.env.Uptime >= broken.startedAt+retryDelay {
			l.work.removeTask(broken)
		}
		// An honest holder can have served wrong bytes too, so it is asked again.
		state := l.work.openFile(key.file)
		if !state.hash.IsZero() {
			l.work.dropFile(key.file)
			state.retryAt = l.work.env.Uptime + retryDelay
		}
		if l.work.env.Uptime < state.retryAt {
			continue
		}
		l.work.planTask(key, func(t *task) job.Job {
			t.outputs, t.source = []job.File{key.file}, holder
			return job.Fetch{Task: t.Task, File: key.file, Source: holder}
		})
	}
	return false
}
