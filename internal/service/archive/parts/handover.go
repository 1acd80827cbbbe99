package parts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
)

const (
	handoverRetryInterval = 5 * time.Second
	// minFreeBytes stay free at a handover's destination, besides the room for new rounds.
	minFreeBytes = 256 << 20
)

// handover copies the parts of a worker that is in no layout.
type handover struct {
	*Storage
	source pool.Member
	// maxRoundBytes is the most that source has of one round, of those seen so far.
	maxRoundBytes int64
}

// HandOver returns nil once the workers of a layout, or the coordinator if that has none, have a synced copy of every
// intact part of source. It passes each failure to reportFailure and tries again, until ctx is done. Meanwhile, files
// are also read from source, which keeps its parts.
func (s *Storage) HandOver(ctx context.Context, id pool.WorkerID, source pool.Member, reportFailure func(error)) error {
	s.leaving.Store(id, source)
	defer s.leaving.CompareAndDelete(id, source)
	for h := (handover{Storage: s, source: source}); ; {
		err := h.copyRounds(ctx)
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			reportFailure(err)
		}
		if retry.Sleep(ctx, handoverRetryInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

// copyRounds starts with the newest round, whose size says the most about the next ones.
func (h *handover) copyRounds(ctx context.Context) error {
	rounds, err := callMember(ctx, roundsMethod, h.source, pool.Empty{})
	if err != nil {
		return err
	}
	slices.Sort(rounds)
	for _, round := range slices.Backward(rounds) {
		if err := h.copyRound(ctx, round); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

func (h *handover) copyRound(ctx context.Context, round uint64) error {
	sizes, err := callMember(ctx, listMethod, h.source, round)
	if err != nil {
		return err
	}
	var roundBytes int64
	for _, size := range sizes {
		roundBytes += size
	}
	h.maxRoundBytes = max(h.maxRoundBytes, roundBytes)
	l := h.listParts(round)
	if l.layout == nil || l.layout.Context.Err() != nil {
		return errors.New("the pool has no layout")
	}
	maps.DeleteFunc(sizes, func(name string, size int64) bool {
		isHeld := func(held map[string]int64) bool { return held[name] == size }
		return strings.HasSuffix(name, uploadSuffix) || slices.ContainsFunc(l.sizes[:len(l.holders.members)], isHeld)
	})
	if len(sizes) == 0 {
		return nil
	}
	destination, freeBytes := l.findEmptiestMember(ctx)
	if requiredBytes := uint64(minFreeBytes + archive.StorageReserveFactor*h.maxRoundBytes); freeBytes < requiredBytes {
		return fmt.Errorf("at most %d MiB are free on a remaining machine, expected %d MiB", freeBytes>>20, requiredBytes>>20)
	}
	for name, size := range sizes {
		err := copyPart(ctx, h.source, destination, partKey{round, name}, size)
		// A damaged part is restored from peers once its worker has left.
		if errors.Is(err, archive.ErrUnreachable) {
			return err
		}
	}
	return nil
}

// findEmptiestMember returns the worker with the most free space, or the coordinator if there is no worker.
func (h *holders) findEmptiestMember(ctx context.Context) (member pool.Member, freeBytes uint64) {
	freeSizes := measureMembers(ctx, h.members[:max(1, len(h.members)-1)])
	freeBytes = slices.Max(freeSizes)
	return h.members[slices.Index(freeSizes, freeBytes)], freeBytes
}
