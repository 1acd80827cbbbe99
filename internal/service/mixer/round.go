package mixer

import (
	"context"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// maxDecodedListCount bounds the lists that are decoded ahead of their use, so
// that memory does not depend on the number of stages.
const maxDecodedListCount = 3

// round holds what the jobs of one round share.
type round struct {
	Config
	mixer  *Mixer
	number uint64
	ctx    context.Context
	cancel context.CancelFunc

	mutex        sync.Mutex
	lists        map[*bulk.File]*list
	decodedLists []*list
	chains       map[protocol.Hash]*absorbedChain // By the ID of the last stage.
	ownFiles     map[ownFile]bool
	prepared     preparedShuffler
	calibration  calibration
	transcript   *transcript
}

// ownFile is a proof or a share that this process computed for a stage.
type ownFile struct {
	stageID  protocol.Hash
	operator int
	hash     protocol.Hash
}

// list is a complete list file.
type list struct {
	*elgamal.List
	preloadOnce sync.Once
}

func newRound(m *Mixer, number uint64) *round {
	ctx, cancel := context.WithCancel(m.ctx)
	r := &round{
		Config:   m.config,
		mixer:    m,
		number:   number,
		ctx:      ctx,
		cancel:   cancel,
		lists:    map[*bulk.File]*list{},
		chains:   map[protocol.Hash]*absorbedChain{},
		ownFiles: map[ownFile]bool{},
	}
	context.AfterFunc(ctx, func() { r.swapShuffler(preparedShuffler{}).discard() })
	return r
}

func getFileName(round uint64, file cascade.File) bulk.Name {
	size := int64(file.RowCount) * elgamal.RowSize
	switch file.Kind {
	case cascade.ProofFile:
		size = wikstrom.GetProofSize(file.RowCount)
	case cascade.ShareFile:
		size = decrypt.GetShareSizeV1(file.RowCount)
	}
	return bulk.Name{Round: round, Hash: file.Hash, Size: size}
}

func (r *round) openFile(kind cascade.FileKind, rowCount int, hash protocol.Hash) (*bulk.File, error) {
	return r.Files.Open(getFileName(r.number, cascade.File{Kind: kind, RowCount: rowCount, Hash: hash}))
}

func (r *round) openList(rowCount int, hash protocol.Hash) (*list, error) {
	file, err := r.openFile(cascade.ListFile, rowCount, hash)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lists[file] == nil {
		r.lists[file] = &list{List: elgamal.NewList(file.NewReader(r.ctx), rowCount)}
	}
	return r.lists[file], nil
}

// preload decodes the list once. Verification reads the list again after an
// error, and classifies it.
func (l *list) preload(ctx context.Context) { l.preloadOnce.Do(func() { l.Preload(ctx) }) }

// endPreload waits for a running preload, and prevents a later one.
func (l *list) endPreload() { l.preloadOnce.Do(func() {}) }

// startPreload decodes a list while its proof is still being computed.
func (r *round) startPreload(l *list) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.decodedLists) < maxDecodedListCount {
		r.decodedLists = append(r.decodedLists, l)
		r.mixer.workers.Go(func() { l.preload(parallel.WithNiceness(r.ctx, backgroundNiceness)) })
	}
}

func (r *round) releaseList(l *list) {
	l.Release()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.decodedLists = slices.DeleteFunc(r.decodedLists, func(other *list) bool { return other == l })
}

// putOwnFile stores a proof or a share for stage, which this process need not verify.
func (r *round) putOwnFile(stage protocol.StageV1, data []byte) (cascade.Done, error) {
	file, err := r.Files.Put(r.number, data)
	if err != nil {
		return cascade.Done{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ownFiles[ownFile{stage.ID(), r.KeyShare.GetOperator(), file.Hash}] = true
	return cascade.Done{Hash: file.Hash}, nil
}

func (r *round) isOwnFile(file ownFile) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ownFiles[file]
}
