package inputset

import (
	"context"
	"errors"
	"slices"
	"sync"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

// This file gives the workers the submissions of the input sets.

// refillStepSize is how many stored bytes are read before the workers must have taken them.
const refillStepSize = 4 << 20

var errNoLayout = errors.New("no worker is connected")

// SetLayout sends all later batches to the workers of layout, and the pending ones that earlier workers had.
func (s *Service) SetLayout(layout *pool.Layout) {
	distributor := inputrows.NewDistributor(layout)
	s.distributor.Store(distributor)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	distributor.Evict(s.publishedRound, nil)
	tips := s.source.listCachedTips(s.publishedRound + 1)
	ctx, cancel := context.WithCancel(layout.Context)
	stop := context.AfterFunc(s.ctx, cancel)
	s.workers.Go(func() { s.refillWorkers(ctx, distributor, tips) })
	s.workers.Go(func() {
		defer stop()
		distributor.Run(ctx)
	})
}

// refillWorkers is optional work, which the round would otherwise do after its cutoff. The holders of the other batches do the same.
func (s *Service) refillWorkers(ctx context.Context, distributor *inputrows.Distributor, tips []roundrecord.Tip) {
	queuedSize := 0
	for _, tip := range slices.DeleteFunc(tips, s.config.Bodies.IsOnWorkers) {
		header, headerErr := intake.ReadHeader(s.config.Records, tip)
		ids, idsErr := s.source.getIDs(tip)
		body, bodyErr := intake.ReadBody(s.config.Records, tip)
		if ctx.Err() != nil {
			return
		} else if errors.Join(headerErr, idsErr, bodyErr) != nil {
			continue
		}
		distributor.AddBatch(inputrows.Batch{
			Label: tip.Label, BodyHash: header.Header.Body, IDs: ids, Body: body, MaxRoundSize: int(s.maxRoundSize.Load()),
		})
		if queuedSize += len(body); queuedSize >= refillStepSize {
			distributor.Flush(ctx)
			queuedSize = 0
		}
	}
}

// evictRows lets the workers drop the labels below publishedRound, and the batches of set, which may be nil.
func (s *Service) evictRows(publishedRound uint64, set *inputSet) {
	var bodyHashes []protocol.Hash
	for index := 0; set != nil && index < len(set.batches); index++ {
		bodyHashes = append(bodyHashes, set.batches[index].Body)
	}
	if distributor := s.distributor.Load(); distributor != nil {
		distributor.Evict(publishedRound, bodyHashes)
	}
}

// sharedList gives the concurrent users of an input set one list.
type sharedList struct {
	mutex  sync.Mutex
	latest *listLease
}

type listLease struct {
	distributor *inputrows.Distributor
	id          inputrows.ListID
	userCount   int
}

// OpenList gives the workers their rows of the built input set with round and root. They keep them until release is called.
func (s *Service) OpenList(ctx context.Context, round uint64, root protocol.Hash) (id inputrows.ListID, release func(), err error) {
	set, err := s.findByRoot(round, root)
	if err != nil {
		return id, nil, err
	}
	id, releaseLease, err := s.leaseList(ctx, set)
	return id, func() {
		set.setColumnsWritten()
		releaseLease()
	}, err
}

func (s *Service) leaseList(ctx context.Context, set *inputSet) (id inputrows.ListID, release func(), err error) {
	distributor, shared := s.distributor.Load(), set.list
	if distributor == nil {
		return id, nil, errNoLayout
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	lease := shared.latest
	if lease == nil || lease.userCount == 0 || lease.distributor != distributor {
		id, err = distributor.OpenList(ctx, inputrows.InputSet{
			Round: set.Round, RowCount: set.Count, Batches: set.batches, IDs: set.batchIDs, Rows: set.rows,
			IsFiltered: set.filter != nil, ReadBodies: set.readBodies, NetworkID: set.networkID,
			FindHolder: func(batch int) (*pool.Layout, int) { return s.config.Bodies.FindHolder(set.tips[batch]) },
		})
		if err != nil {
			return id, nil, err
		}
		lease = &listLease{distributor: distributor, id: id}
	}
	lease.userCount++
	shared.latest = lease
	return lease.id, func() {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		if lease.userCount--; lease.userCount == 0 {
			distributor.CloseList(lease.id)
		}
	}, nil
}

func (s *inputSet) readBodies(ctx context.Context, batches []int, visit func(batch int, body []byte) error) error {
	tips := make([]roundrecord.Tip, len(batches))
	for index, batch := range batches {
		tips[index] = s.tips[batch]
	}
	return s.source.visitBodies(ctx, tips, func(index int, body []byte) error {
		return visit(batches[index], s.filter.selectSubmissions(tips[index], body))
	})
}
