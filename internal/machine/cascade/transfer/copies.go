package transfer

import (
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

// Wrong content shows only at a file's last byte, so each malicious holder could waste the time of a
// whole broadcast. A late round therefore downloads an overdue file from all its holders at once.

// planCopies downloads a private copy of the file of d from each parallel source. Once one has the
// signed hash, it writes that copy to the file itself, and reports true.
func (l *Downloader) planCopies(d Download, request sources.Request) (hasSignedCopy bool) {
	for _, state := range l.Work.ListFiles() {
		if state.Holder != 0 && state.GetOriginal() == d.File && state.Hash == d.Hash && !d.Hash.IsZero() {
			l.Work.RemoveTask(l.Work.FindTask(workspace.TaskKey{Kind: workspace.FetchTask, File: d.File}))
			l.Work.PlanTask(workspace.TaskKey{Kind: workspace.CopyTask, File: d.File}, func(t *workspace.Task) job.Job {
				t.Inputs, t.Outputs = []job.File{state.File}, []job.File{d.File}
				return job.CopyFile{Task: t.Task, Input: state.File, Output: d.File}
			})
			return true
		}
	}
	for _, holder := range l.selector.ListParallelSources(d.File, request) {
		key := workspace.TaskKey{Kind: workspace.FetchTask, File: d.File}
		key.File.Holder = holder
		if broken := l.Work.FindTask(key); broken.IsRejected() && l.Env.Uptime >= broken.StartedAt+workspace.RetryDelay {
			l.Work.RemoveTask(broken)
		}
		// An honest holder can have served wrong bytes too, so it is asked again.
		state := l.Work.OpenFile(key.File)
		if !state.Hash.IsZero() {
			l.Work.DropFile(key.File)
			state.RetryAt = l.Env.Uptime + workspace.RetryDelay
		}
		if l.Env.Uptime < state.RetryAt {
			continue
		}
		l.Work.PlanTask(key, func(t *workspace.Task) job.Job {
			t.Outputs, t.Source = []job.File{key.File}, holder
			return job.Fetch{Task: t.Task, File: key.File, Source: holder}
		})
	}
	return false
}
