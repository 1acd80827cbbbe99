package mixer

import (
	"context"
	"errors"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/gate"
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

func (r *round) prepareShare(job cascade.PrepareShare) work {
	list := r.openFile(job.List)
	prepared := list.openPreparedShare(job.Slice)
	return func(ctx context.Context) (cascade.Done, error) {
		return cascade.Done{}, r.runInBackground(ctx, list, list.Size/elgamal.ColumnCount, func(ctx context.Context) {
			prepared.mutex.Lock()
			defer prepared.mutex.Unlock()
			if !prepared.isTaken {
				// After an error, createShare does the work.
				prepared.share, _ = r.KeyShare.PrepareShare(ctx, list.columns, job.Slice.Start, job.Slice.End)
			}
		})
	}
}

func (r *round) encryptShare(job cascade.EncryptShare) work {
	list, output := r.openFile(job.List), r.openFile(job.Output)
	prepared := list.openPreparedShare(job.Slice)
	return func(ctx context.Context) (cascade.Done, error) {
		if job.IsUrgent {
			ctx = parallel.WithNiceness(ctx, combinerNiceness)
		}
		listHash, err := list.getHash(ctx)
		if err != nil {
			return cascade.Done{}, err
		}
		share := prepared.take()
		defer r.workers.Go(share.Discard)
		r.shareMutex.Lock()
		defer r.shareMutex.Unlock()
		key, err := r.KeyShare.WriteEncryptedShare(ctx, job.Last.GetSlice(r.NetworkID, job.Slice), list.columns, share, output.writer)
		if err != nil {
			return cascade.Done{}, rejectInvalidList(err, job.List)
		}
		done, err := r.finishFiles(ctx, output)
		done.LockedKey = gate.LockKey(key, job.Last, listHash)
		return done, err
	}
}

// refuseUngatedList is the work for the zero GatedList, which names no file.
func refuseUngatedList(context.Context) (cascade.Done, error) {
	return cascade.Done{}, errors.New("the list has not passed the decryption gate")
}

func (r *round) createShare(job cascade.CreateShare) work {
	list, output := r.openFile(job.List.GetFile()), r.openFile(job.Output)
	if list == nil {
		return refuseUngatedList
	}
	prepared, slice := list.openPreparedShare(job.Slice), job.List.GetStage().GetSlice(r.NetworkID, job.Slice)
	return func(ctx context.Context) (cascade.Done, error) {
		share := prepared.take()
		defer r.workers.Go(share.Discard)
		r.shareMutex.Lock()
		defer r.shareMutex.Unlock()
		if err := r.KeyShare.WriteShare(parallel.WithNiceness(ctx, combinerNiceness), slice, list.columns, share, output.writer); err != nil {
			return cascade.Done{}, err
		}
		return r.finishFiles(ctx, output)
	}
}

func (r *round) createCheckShare(job cascade.CreateCheckShare) work {
	list, slice := r.openFile(job.List.GetFile()), job.List.GetStage().GetSlice(r.NetworkID, job.Slice)
	if list == nil {
		return refuseUngatedList
	}
	return func(ctx context.Context) (cascade.Done, error) {
		share, err := r.KeyShare.CreateCheckShare(ctx, slice, list.columns, job.Hash)
		return cascade.Done{CheckShare: share}, err
	}
}
