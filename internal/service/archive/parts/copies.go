package parts

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// This file keeps each part on two machines. Every operator divides a round's rows in about the same
// way, so with one copy, one lost disk at each operator would lose the round.

// copyRequest makes a worker copy a part from another one.
type copyRequest struct {
	Part        partKey
	Size        int64
	SourceIndex int // In the layout.
}

const copyMethod pool.Method[copyRequest, pool.Empty] = "parts.copy"

// copyPart stores a synced copy of a part of source on destination.
func copyPart(ctx context.Context, source, destination pool.Member, key partKey, partSize int64) error {
	return uploadPart(ctx, destination, key, partSize, func(position, size int64) ([]byte, error) {
		result, err := callMember(ctx, readMethod, source, readRequest{key, position, size})
		return result.Value, errors.Join(err, result.getError())
	})
}

// listHolders returns the indexes of the members that have all bytes of p.
func (l listing) listHolders(p part) (indexes []int) {
	size := p.getExtents().GetSize()
	for index, sizes := range l.sizes {
		if sizes[p.Name] == size {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listKeptHolders is listHolders without the workers that are leaving.
func (l listing) listKeptHolders(p part) []int {
	return slices.DeleteFunc(l.listHolders(p), func(index int) bool { return index >= len(l.holders.members) })
}

// countWorkers returns the number of worker processes in the layout.
func (h *holders) countWorkers() int { return len(h.members) - 1 }

// GetCopyCount implements archive.Storage.
func (s *Storage) GetCopyCount() int { return s.current.Load().getCopyCount() }

func (h *holders) getCopyCount() int { return max(1, min(2, h.countWorkers())) }

// needsCopies reports whether a part of d has too few or too many copies.
func (l listing) needsCopies(d descriptor) bool {
	return l.getCopyCount() > 1 && slices.ContainsFunc(d.Parts, func(p part) bool {
		count := len(l.listKeptHolders(p))
		return count > 0 && count != l.getCopyCount()
	})
}

// AddCopies implements archive.Storage. All parts of one worker go to one other, so that the loss
// of two workers spares more rounds.
func (s *Storage) AddCopies(
	ctx context.Context, round uint64, files []protocol.ManifestEntry, waitForTurn func(),
) error {
	l := s.listParts(round)
	if l.getCopyCount() == 1 {
		return nil
	} else if l.err != nil {
		return l.err
	}
	var changed []protocol.ManifestEntry
	partsBySource := make([][]part, len(l.holders.members))
	for _, entry := range files {
		d, err := readDescriptor(s.getRoundDirectory(round), entry.Name)
		if err != nil {
			return err
		} else if !l.needsCopies(d) {
			continue
		}
		changed = append(changed, entry)
		for _, p := range d.Parts {
			if indexes := l.listKeptHolders(p); len(indexes) == 1 {
				partsBySource[indexes[0]] = append(partsBySource[indexes[0]], p)
			}
		}
	}
	destinations, err := l.selectDestinations(ctx, partsBySource)
	if err != nil {
		return err
	}
	_, err = pool.RunTasks(ctx, len(partsBySource), func(ctx context.Context, source int) (_ pool.Empty, err error) {
		for _, p := range partsBySource[source] {
			waitForTurn()
			if err := l.copyPart(ctx, source, destinations[source], round, p); err != nil {
				return pool.Empty{}, err
			}
		}
		return pool.Empty{}, nil
	})
	for _, entry := range changed {
		waitForTurn()
		if checkErr := s.CheckCopies(round, entry); checkErr != nil {
			return checkErr
		}
	}
	return markUnreachable(err)
}

// selectDestinations returns the worker that copies the parts of each source. Among the workers with the most free
// space it takes the next one after the source, so that equal workers form a ring.
func (h *holders) selectDestinations(ctx context.Context, partsBySource [][]part) ([]int, error) {
	freeSizes := measureMembers(ctx, h.members[:h.countWorkers()])
	destinations := make([]int, len(partsBySource))
	for source, sourceParts := range partsBySource {
		var size uint64
		for _, p := range sourceParts {
			size += uint64(p.getExtents().GetSize())
		}
		best := (source + 1) % len(freeSizes)
		for index, freeBytes := range freeSizes {
			if index != source && freeBytes > freeSizes[best]+freeSizes[best]/16 {
				best = index
			}
		}
		requiredBytes := minFreeBytes + archive.StorageReserveFactor*size
		if size > 0 && freeSizes[best] < requiredBytes {
			return nil, markUnreachable(fmt.Errorf(
				"at most %d MiB are free for a second copy, expected %d MiB", freeSizes[best]>>20, requiredBytes>>20))
		}
		destinations[source], freeSizes[best] = best, freeSizes[best]-size
	}
	return destinations, nil
}

// copyPart moves the bytes between two workers directly.
func (h *holders) copyPart(ctx context.Context, source, destination int, round uint64, p part) error {
	key, size := partKey{round, p.Name}, p.getExtents().GetSize()
	if source == h.countWorkers() {
		return copyPart(ctx, h.members[source], h.members[destination], key, size)
	}
	_, err := copyMethod.Call(ctx, h.members[destination], copyRequest{key, size, source})
	return err
}

// CheckCopies implements archive.Storage. It hashes the file from the first copy of each part, and again
// from the last. A hash cannot blame one part, so a failure drops all copies that only it has used.
func (s *Storage) CheckCopies(round uint64, entry protocol.ManifestEntry) error {
	d, err := readDescriptor(s.getRoundDirectory(round), entry.Name)
	if err != nil {
		return err
	}
	l := s.listParts(round)
	first, err := s.openParts(round, d, l)
	if err != nil {
		return err
	}
	last, hasCopies := joinedFile{first.size, slices.Clone(first.parts)}, false
	for i, p := range d.Parts {
		if indexes := l.listKeptHolders(p); len(indexes) > 1 {
			last.parts[i].holder, hasCopies = l.members[indexes[len(indexes)-1]], true
		}
	}
	if !hasCopies {
		return first.checkHash(entry)
	}
	var intact []locatedPart
	for _, file := range []joinedFile{first, last} {
		if err = file.checkHash(entry); err == nil {
			intact = append(intact, file.parts...)
		} else if errors.Is(err, archive.ErrUnreachable) {
			return err
		}
	}
	if len(intact) == 0 {
		return err
	}
	return l.removeOtherCopies(intact)
}

func (f joinedFile) checkHash(entry protocol.ManifestEntry) error {
	size, hashes, err := f.HashChunks()
	if err == nil && (size != entry.Size || contenthash.CombineChunks(size, hashes) != entry.Hash) {
		err = fmt.Errorf("the workers' copy of %s does not match its hash", entry.Name)
	}
	return err
}
