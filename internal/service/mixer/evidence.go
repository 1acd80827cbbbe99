package mixer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// checkEvidence runs on the coordinator alone, since it needs whole files to store, and is rare.
func (r *round) checkEvidence(spec job.CheckEvidence) work {
	files := map[protocol.Hash]*poolFile{}
	for i, hash := range spec.Evidence.Files() {
		files[hash] = r.openFile(spec.Files[i])
	}
	return func(ctx context.Context) (done job.Done, err error) {
		directory, err := r.CreateTemporaryDirectory()
		if err != nil {
			return done, err
		}
		defer os.RemoveAll(directory)
		for hash, file := range files {
			// A damaged file would refute the evidence.
			if r.isDamaged(file) {
				return done, errDamagedFiles
			}
			if err := file.exportCopy(ctx, filepath.Join(directory, hash.String())); err != nil {
				return done, err
			}
		}
		holds, err := r.CheckEvidence(ctx, spec.Evidence, directory)
		if holds {
			// The round goes on without the operator, even if the evidence could not be stored.
			operator := spec.Evidence.Operator
			err = newRejection(errors.Join(fmt.Errorf("evidence of kind %s against operator %d", spec.Evidence.Kind, operator), err), operator)
		}
		return done, err
	}
}
