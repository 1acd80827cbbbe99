package mixer

import (
	"context"
	"errors"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
)

// This file has all the code in an operator that applies the key share. Whatever
// can leave the process is computed only for a cascade.GatedList, or is encrypted
// under a key that only such a list unlocks.

// preparedShare is the arithmetic of one slice's share, done before the gate opens.
// It stays in memory, and only createShare or encryptShare reads it.
type preparedShare struct {
	mutex   sync.Mutex
	share   *decrypt.PreparedShare
	isTaken bool
}

// take waits for a running preparation, and prevents a later one.
func (p *preparedShare) take() (share *decrypt.PreparedShare) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	share, p.share, p.isTaken = p.share, nil, true
	return share
}

func (f *workFile) openPreparedShare(slice roundrecord.Slice) *preparedShare {
	if f.preparedShares[slice] == nil {
		f.preparedShares[slice] = new(preparedShare)
	}
	return f.preparedShares[slice]
}

func (r *round) prepareShare(spec job.PrepareShare) work {
	list := r.openFile(spec.List)
	prepared := list.openPreparedShare(spec.Slice)
	return func(ctx context.Context) (job.Done, error) {
		return job.Done{}, r.runInBackground(ctx, list, list.Size/elgamal.ColumnCount, func(ctx context.Context) {
			prepared.mutex.Lock()
			defer prepared.mutex.Unlock()
			if !prepared.isTaken {
				// After an error, createShare does the work.
				prepared.share, _ = r.KeyShare.PrepareShare(ctx, decrypt.Slice{Start: spec.Slice.Start, End: spec.Slice.End}, list.columns)
			}
		})
	}
}

func (r *round) encryptShare(spec job.EncryptShare) work {
	list, output := r.openFile(spec.List), r.openFile(spec.Output)
	prepared := list.openPreparedShare(spec.Slice)
	return func(ctx context.Context) (job.Done, error) {
		if spec.IsUrgent {
			ctx = parallel.WithNiceness(ctx, combinerNiceness)
		}
		listHash, err := list.getHash(ctx)
		if err != nil {
			return job.Done{}, err
		}
		share := prepared.take()
		defer r.workers.Go(share.Discard)
		r.shareMutex.Lock()
		defer r.shareMutex.Unlock()
		key := decrypt.NewTransferKey()
		err = r.KeyShare.WriteEncryptedShare(ctx, spec.Last.GetSlice(r.NetworkID, spec.Slice), list.columns, share, key, output.writer)
		if err != nil {
			return job.Done{}, rejectInvalidList(err, spec.List)
		}
		done, err := r.finishFiles(ctx, output)
		done.LockedKey = gate.LockKey(key, spec.Last, listHash)
		return done, err
	}
}

// refuseUngatedList is the work for the zero GatedList, which names no file.
func refuseUngatedList(context.Context) (job.Done, error) {
	return job.Done{}, errors.New("the list has not passed the decryption gate")
}

func (r *round) createShare(spec job.CreateShare) work {
	list, output := r.openFile(spec.List.GetFile()), r.openFile(spec.Output)
	if list == nil {
		return refuseUngatedList
	}
	prepared, slice := list.openPreparedShare(spec.Slice), spec.List.GetStage().GetSlice(r.NetworkID, spec.Slice)
	return func(ctx context.Context) (job.Done, error) {
		share := prepared.take()
		defer r.workers.Go(share.Discard)
		r.shareMutex.Lock()
		defer r.shareMutex.Unlock()
		if err := r.KeyShare.WriteShare(parallel.WithNiceness(ctx, combinerNiceness), slice, list.columns, share, output.writer); err != nil {
			return job.Done{}, err
		}
		return r.finishFiles(ctx, output)
	}
}

func (r *round) createCheckShare(spec job.CreateCheckShare) work {
	list, slice := r.openFile(spec.List.GetFile()), spec.List.GetStage().GetSlice(r.NetworkID, spec.Slice)
	if list == nil {
		return refuseUngatedList
	}
	return func(ctx context.Context) (job.Done, error) {
		share, err := r.KeyShare.CreateCheckShare(ctx, slice, list.columns, spec.Hash)
		return job.Done{CheckShare: share}, err
	}
}
