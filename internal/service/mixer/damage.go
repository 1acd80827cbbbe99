package mixer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
)

// This file finds the files that a disk has changed, or that were lost with a layout.

var errDamagedFiles = errors.New("work files have changed on disk, or were lost with a worker")

// checkLayout returns an error unless a job can run in the current layout. The cascade must first drop
// each lost file whose hash it knows, or a job would wait for its bytes for ever. The caller holds Mixer.mutex.
func (r *round) checkLayout() (err error) {
	for name, file := range r.files {
		if file.isLost() && file.hash.Load() == nil {
			delete(r.files, name)
		} else if file.isLost() {
			err = context.Cause(file.scope.layout.Context)
		}
	}
	return errors.Join(err, context.Cause(r.layout.Context))
}

const findDamageTask task[fileVersion, bool] = "mixer.find-damage"

// findDamage reads this range's bytes of a file, which checks their checksums.
func (t rangeTask) findDamage(_ context.Context, version fileVersion) (bool, error) {
	return !t.openFile(version).IsReadable(), nil
}

// isDamaged reports whether any range of file is damaged, or does not answer.
func (r *round) isDamaged(file *poolFile) bool {
	verdicts, err := findDamageTask.run(r.ctx, file.scope, 0, file.fileVersion)
	return err != nil || slices.Contains(verdicts, true)
}

func (r *round) listDamagedFiles() (damaged []job.File) {
	r.mutex.Lock()
	files, t := slices.Collect(maps.Values(r.files)), r.transcript
	r.mutex.Unlock()
	for _, file := range files {
		if r.isDamaged(file) {
			damaged = append(damaged, file.Name)
		}
	}
	// The cascade has no name for the outputs or for a dropped file. It repeats SortOutputs and SetMix once plaintexts are dropped.
	isUnnamedAndDamaged := func(file *poolFile) bool { return !slices.Contains(files, file) && r.isDamaged(file) }
	if t != nil && slices.ContainsFunc(t.files, isUnnamedAndDamaged) {
		damaged = append(damaged, t.plaintexts)
	}
	return damaged
}

func (r *round) checkFiles(job.CheckFiles) work {
	return func(context.Context) (job.Done, error) {
		if len(r.listDamagedFiles()) > 0 {
			return job.Done{}, errDamagedFiles
		}
		return job.Done{}, nil
	}
}
