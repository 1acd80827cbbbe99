package batchstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// repairStepCount is the number of bodies that one call copies or refills.
const repairStepCount = 16

// Locator is the coordinator's knowledge of where each body is. It is safe for concurrent use.
type Locator struct {
	records intake.Records

	mutex sync.Mutex
	// remote has the stored batches whose bodies are on workers.
	remote map[roundrecord.Tip]Key
	// lastRemoteLabel is at least the highest label in remote.
	lastRemoteLabel uint64
	// publishedRound is the first label that an unpublished round can take.
	publishedRound uint64
	hasWindow      bool // SetWindow has been called.
	layout         *pool.Layout
	holders        map[Key]Holders // In layout.
	// missing has the batches of remote, from publishedRound on, without a holder. It is nil until the workers have listed theirs.
	missing map[roundrecord.Tip]struct{}
}

// NewLocator returns the locator of the batches in records, which has no workers until SetLayout.
func NewLocator(records intake.Records) (*Locator, error) {
	l := &Locator{records: records, remote: map[roundrecord.Tip]Key{}}
	return l, intake.ScanHeadersOnWorkers(records, l.AddBatch)
}

// AddBatch records that the coordinator has stored header without its body.
func (l *Locator) AddBatch(header protocol.BatchHeader) {
	tip, key := roundrecord.NewTip(header), NewKey(header)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.remote[tip], l.lastRemoteLabel = key, max(l.lastRemoteLabel, tip.Label)
	if l.missing != nil && l.holders[key] == 0 && tip.Label >= l.publishedRound {
		l.missing[tip] = struct{}{}
	}
}

// RemoveBatch records that the coordinator's store has the body of tip.
func (l *Locator) RemoveBatch(tip roundrecord.Tip) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.remote, tip)
	delete(l.missing, tip)
}

// SetWindow forgets the labels that window no longer stores.
func (l *Locator) SetWindow(window intake.Window) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasWindow = true
	if window.PublishedRound == l.publishedRound {
		return
	}
	l.publishedRound = window.PublishedRound
	firstLabel := window.GetFirstRetainedLabel()
	maps.DeleteFunc(l.remote, func(tip roundrecord.Tip, _ Key) bool { return tip.Label < firstLabel })
	maps.DeleteFunc(l.holders, func(key Key, _ Holders) bool { return key.Label < firstLabel })
	maps.DeleteFunc(l.missing, func(tip roundrecord.Tip, _ struct{}) bool { return tip.Label < l.publishedRound })
}

// AddHolders records that holders, which are workers of layout, have synced the bodies with keys.
func (l *Locator) AddHolders(layout *pool.Layout, holders Holders, keys ...Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := 0; index < len(keys) && layout == l.layout; index++ {
		l.holders[keys[index]] |= holders
	}
	// A peer may have supplied a lost body to a worker.
	maps.DeleteFunc(l.missing, func(tip roundrecord.Tip, _ struct{}) bool { return l.holders[l.remote[tip]] != 0 })
}

// HasAllBodies reports whether the operator can supply each batch that an unpublished round can take.
// Until it can, it must sign no ack, close, seal or vote, since those promise the bodies.
func (l *Locator) HasAllBodies() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.remote) == 0 || l.lastRemoteLabel < l.publishedRound {
		return true
	}
	return l.isListed() && len(l.missing) == 0
}

func (l *Locator) isListed() bool { return l.missing != nil && l.layout.Context.Err() == nil }

// IsOnWorkers reports whether the coordinator's store lacks the body of the stored batch tip.
func (l *Locator) IsOnWorkers(tip roundrecord.Tip) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isRemote := l.remote[tip]
	return isRemote
}

// IsMissing reports whether the operator needs the body of the stored batch tip, and no worker of the layout has it.
func (l *Locator) IsMissing(tip roundrecord.Tip) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isMissing := l.missing[tip]
	return isMissing
}

// ListMissing returns up to maxCount random batches for which IsMissing holds.
func (l *Locator) ListMissing(maxCount int) (tips []roundrecord.Tip) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for tip := range l.missing {
		if len(tips) == maxCount {
			break
		}
		tips = append(tips, tip)
	}
	return tips
}

// FindHolder returns a worker that has the body of the stored batch tip, or a nil layout if none is known.
func (l *Locator) FindHolder(tip roundrecord.Tip) (layout *pool.Layout, index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key, isRemote := l.remote[tip]
	if holders := l.holders[key]; isRemote && holders != 0 {
		// The hash spreads the bodies over their holders.
		if tip.Hash[0]%2 == 0 {
			return l.layout, bits.Len64(uint64(holders)) - 1
		}
		return l.layout, bits.TrailingZeros64(uint64(holders))
	}
	return nil, 0
}

// ReadBody returns the body of the stored batch tip, wherever it is.
func (l *Locator) ReadBody(ctx context.Context, tip roundrecord.Tip) ([]byte, error) {
	l.mutex.Lock()
	key, isRemote := l.remote[tip]
	layout, holders := l.layout, l.holders[key]
	l.mutex.Unlock()
	if !isRemote {
		return intake.ReadBody(l.records, tip)
	}
	err := fmt.Errorf("no connected worker has supplied batch %s of label %d", tip.Hash, tip.Label)
	for ; holders != 0; holders &= holders - 1 {
		body, readErr := readMethod.Call(ctx, layout.Workers[bits.TrailingZeros64(uint64(holders))], key)
		if readErr == nil {
			return body, nil
		}
		err = errors.Join(err, readErr)
	}
	return nil, err
}

// SetLayout forgets the holders of the previous layout. The caller then runs RepairLayout.
func (l *Locator) SetLayout(layout *pool.Layout) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout, l.holders, l.missing = layout, map[Key]Holders{}, nil
}

// RepairLayout asks the workers of layout for their bodies. It then gives each that is needed
// a second holder, and has the pending ones distributed again. It fails only with the layout or a worker's disk.
func (l *Locator) RepairLayout(ctx context.Context, layout *pool.Layout) error {
	workerCount := len(layout.Workers)
	if layout.IsSingleProcess() { // The coordinator's store is the disk of that worker.
		workerCount = 0
	}
	_, err := pool.RunTasks(ctx, workerCount, func(ctx context.Context, index int) (pool.Empty, error) {
		keys, err := listMethod.Call(ctx, layout.Workers[index], pool.Empty{})
		l.AddHolders(layout, 1<<index, keys...)
		return pool.Empty{}, err
	})
	if err != nil {
		return err
	}
	plans := l.planRepairs(layout)
	_, err = pool.RunTasks(ctx, len(plans), func(ctx context.Context, index int) (pool.Empty, error) {
		for keys := range slices.Chunk(plans[index].copied, repairStepCount) {
			holders, err := copyMethod.Call(ctx, layout.Workers[index], keys)
			if err != nil {
				return pool.Empty{}, err
			}
			l.AddHolders(layout, holders, keys...)
		}
		for keys := range slices.Chunk(plans[index].refilled, repairStepCount) {
			if _, err := refillMethod.Call(ctx, layout.Workers[index], keys); err != nil {
				return pool.Empty{}, err
			}
		}
		return pool.Empty{}, nil
	})
	return err
}

// repairPlan is the work of one holder.
type repairPlan struct{ copied, refilled []Key }

// planRepairs sets missing, and returns a plan for each worker of layout.
func (l *Locator) planRepairs(layout *pool.Layout) []repairPlan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if layout != l.layout {
		return nil
	}
	plans := make([]repairPlan, len(layout.Workers))
	l.missing = map[roundrecord.Tip]struct{}{}
	hasHeader := make(map[Key]bool, len(l.remote))
	for tip, key := range l.remote {
		hasHeader[key] = true
		holders := uint64(l.holders[key])
		if key.Label < l.publishedRound {
			continue
		} else if holders == 0 {
			l.missing[tip] = struct{}{}
			continue
		}
		// The first and the last holder share the work.
		plan := &plans[[]int{bits.TrailingZeros64(holders), bits.Len64(holders) - 1}[key.BodyHash[0]%2]]
		if key.Label > l.publishedRound {
			plan.refilled = append(plan.refilled, key)
		}
	}
	for key, holders := range l.holders {
		// The header of a batch of the previous layout may still await its sync. Before the first
		// window there is no such batch, and a body without a header may be about to be deleted.
		isNeeded := key.Label >= l.publishedRound && (hasHeader[key] || l.hasWindow)
		if isNeeded && bits.OnesCount64(uint64(holders)) == 1 && len(plans) > 1 {
			plan := &plans[bits.TrailingZeros64(uint64(holders))]
			plan.copied = append(plan.copied, key)
		}
	}
	for _, plan := range plans {
		slices.SortFunc(plan.refilled, func(a, b Key) int { return cmp.Compare(a.Label, b.Label) })
	}
	return plans
}

// HandOver calls restore with each needed body that a leaving worker has, and no worker of the layout.
// It reports whether it knows that there is none. worker reaches the handlers of Disk.ServeReads.
func (l *Locator) HandOver(ctx context.Context, worker pool.Member, restore func(roundrecord.Tip, []byte)) (isDone bool, err error) {
	keys, err := listMethod.Call(ctx, worker, pool.Empty{})
	if err != nil {
		return false, err
	}
	unheld, isKnown := l.findUnheld(keys)
	for tip, key := range unheld {
		body, err := readMethod.Call(ctx, worker, key)
		if err != nil {
			return false, err
		}
		restore(tip, body)
	}
	return isKnown && len(unheld) == 0, nil
}

func (l *Locator) findUnheld(keys []Key) (unheld map[roundrecord.Tip]Key, isKnown bool) {
	isOffered := make(map[Key]bool, len(keys))
	for _, key := range keys {
		isOffered[key] = true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	unheld = map[roundrecord.Tip]Key{}
	for tip := range l.missing {
		if isOffered[l.remote[tip]] {
			unheld[tip] = l.remote[tip]
		}
	}
	return unheld, l.isListed()
}
