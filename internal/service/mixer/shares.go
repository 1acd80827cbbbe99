package mixer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file has all the code in an operator that applies the key share. Whatever
// can leave the pool is computed only for a job.GatedList, or is encrypted
// under a key that only such a list unlocks.

var errUngatedList = errors.New("the list has not passed the decryption gate")

// sliceRequest names rows of a last list.
type sliceRequest struct {
	List  fileVersion
	Slice decrypt.Slice // Without a Part.
}

// openSlice returns the list of request, and this range's part of its slice.
func (t rangeTask) openSlice(request sliceRequest) (*workFile, decrypt.Slice) {
	request.Slice.Part = &t.part
	return t.openFile(request.List), request.Slice
}

type shareRequest struct {
	Rows   sliceRequest
	Output fileVersion
	// Key is nil only for a list that checkGate has accepted.
	Key      *decrypt.TransferKey
	IsUrgent bool
}

type checkShareRequest struct {
	Rows          sliceRequest
	PlaintextHash protocol.Hash
}

const (
	prepareShareTask task[sliceRequest, pool.Empty]  = "mixer.prepare-share"
	shareTask        task[shareRequest, pool.Empty]  = "mixer.share"
	checkShareTask   task[checkShareRequest, []byte] = "mixer.check-share"
)

func (r *round) prepareShare(spec job.PrepareShare) work {
	list := r.openFile(spec.List)
	return func(ctx context.Context) (job.Done, error) {
		_, err := prepareShareTask.run(ctx, list.scope, r.newJobID(), sliceRequest{list.fileVersion, decrypt.Slice{Start: spec.Slice.Start, End: spec.Slice.End}})
		return job.Done{}, err
	}
}

func (r *round) encryptShare(spec job.EncryptShare) work {
	list, output := r.openFile(spec.List), r.openFile(spec.Output)
	return func(ctx context.Context) (job.Done, error) {
		listHash, err := r.getHash(ctx, list)
		if err != nil {
			return job.Done{}, err
		}
		// The key serves only this call, and no task is repeated.
		key, rows := decrypt.NewTransferKey(), sliceRequest{list.fileVersion, spec.Last.GetSlice(r.NetworkID, spec.Slice)}
		done, err := writeFiles(ctx, r, shareTask, shareRequest{rows, output.fileVersion, &key, spec.IsUrgent}, output)
		done.LockedKey = gate.LockKey(key, spec.Last, listHash)
		return done, err
	}
}

// checkGate returns slice of list, if this version of list has the bytes that gated names. Other bytes can decrypt anything.
func (r *round) checkGate(gated job.GatedList, list *poolFile, slice roundrecord.Slice) (sliceRequest, error) {
	if list == nil {
		return sliceRequest{}, errUngatedList
	}
	if hash, expected := list.hash.Load(), gated.GetStage().OutputList; hash == nil || *hash != expected {
		return sliceRequest{}, fmt.Errorf("%w: its file lacks the hash %s", errUngatedList, expected)
	}
	return sliceRequest{list.fileVersion, gated.GetStage().GetSlice(r.NetworkID, slice)}, nil
}

func (r *round) createShare(spec job.CreateShare) work {
	list, output := r.openFile(spec.List.GetFile()), r.openFile(spec.Output)
	return func(ctx context.Context) (job.Done, error) {
		rows, err := r.checkGate(spec.List, list, spec.Slice)
		if err != nil {
			return job.Done{}, err
		}
		return writeFiles(ctx, r, shareTask, shareRequest{Rows: rows, Output: output.fileVersion, IsUrgent: true}, output)
	}
}

func (r *round) createCheckShare(spec job.CreateCheckShare) work {
	list := r.openFile(spec.List.GetFile())
	return func(ctx context.Context) (job.Done, error) {
		rows, err := r.checkGate(spec.List, list, spec.Slice)
		if err != nil {
			return job.Done{}, err
		}
		shares, err := checkShareTask.run(ctx, list.scope, r.newJobID(), checkShareRequest{rows, spec.Hash})
		if err != nil {
			return job.Done{}, err
		}
		return job.Done{CheckShare: shares[0]}, nil // Each is a share of the whole row, with a nonce of its own.
	}
}

// preparedShare is the arithmetic of one slice's share, done before the gate opens.
// It stays in memory, and only writeShare reads it.
type preparedShare struct {
	mutex sync.Mutex
	share *decrypt.PreparedShare
	// taken ends a running preparation, and prevents a later one.
	taken    context.Context
	setTaken context.CancelFunc
}

// take returns what has been prepared so far.
func (p *preparedShare) take() (share *decrypt.PreparedShare) {
	p.setTaken()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	share, p.share = p.share, nil
	return share
}

func (w *Worker) openPreparedShare(list *workFile, slice decrypt.Slice) *preparedShare {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := roundrecord.Slice{Start: slice.Start, End: slice.End}
	if list.preparedShares[key] == nil {
		taken, setTaken := context.WithCancel(context.Background())
		list.preparedShares[key] = &preparedShare{taken: taken, setTaken: setTaken}
	}
	return list.preparedShares[key]
}

// discardPreparedShares wipes the shares of list that no writeShare has taken.
func (w *Worker) discardPreparedShares(list *workFile) {
	w.mutex.Lock()
	shares := slices.Collect(maps.Values(list.preparedShares))
	w.mutex.Unlock()
	for _, prepared := range shares {
		prepared.take().Discard()
	}
}

func (t rangeTask) prepareShare(ctx context.Context, request sliceRequest) (pool.Empty, error) {
	keyShare, err := t.fetchKeyShare(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	defer keyShare.Wipe()
	list, slice := t.openSlice(request)
	prepared, columnSize := t.openPreparedShare(list, slice), list.Size/elgamal.ColumnCount
	return pool.Empty{}, t.runInBackground(ctx, list, columnSize, func(ctx context.Context) {
		prepared.mutex.Lock()
		defer prepared.mutex.Unlock()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(prepared.taken, cancel)()
		if prepared.taken.Err() == nil && prepared.share == nil {
			// After an error, writeShare does the rest of the work.
			prepared.share, _ = keyShare.PrepareShare(ctx, slice, list.columns)
		}
	})
}

func (t rangeTask) writeShare(ctx context.Context, request shareRequest) (pool.Empty, error) {
	keyShare, err := t.fetchKeyShare(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	defer keyShare.Wipe()
	list, slice := t.openSlice(request.Rows)
	output, share := t.openFile(request.Output).writer, t.openPreparedShare(list, slice).take()
	defer t.goroutines.Go(share.Discard)
	if request.IsUrgent {
		ctx = parallel.WithNiceness(ctx, combinerNiceness)
	}
	t.shareMutex.Lock()
	defer t.shareMutex.Unlock()
	if request.Key == nil {
		return pool.Empty{}, keyShare.WriteShare(ctx, slice, list.columns, share, output)
	}
	err = keyShare.WriteEncryptedShare(ctx, slice, list.columns, share, *request.Key, output)
	return pool.Empty{}, rejectInvalidList(err, list.Name)
}

func (t rangeTask) createCheckShare(ctx context.Context, request checkShareRequest) ([]byte, error) {
	keyShare, err := t.fetchKeyShare(ctx)
	if err != nil {
		return nil, err
	}
	defer keyShare.Wipe()
	list, slice := t.openSlice(request.Rows)
	return keyShare.CreateCheckShare(ctx, slice, list.columns, request.PlaintextHash)
}
