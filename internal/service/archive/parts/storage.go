package parts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
)

const (
	// AbsenceTimeout is how long a layout must lack a worker before its parts count as lost. It covers a reboot.
	AbsenceTimeout = 10 * time.Minute
	// callTimeout ends a read from a hung disk.
	callTimeout   = 30 * time.Second
	spaceInterval = time.Second
)

// Storage is the coordinator's view of all parts. It is safe for concurrent use.
type Storage struct {
	dataPath string
	// listMembers returns the workers that have joined, whether they are connected or not.
	listMembers func() ([]pool.WorkerID, error)
	local       pool.Member // The parts in the coordinator's own data directory.
	current     atomic.Pointer[holders]
	uploadCount atomic.Uint64
	leaving     sync.Map // The pool.Member of each pool.WorkerID that is in HandOver.
}

// holders is the members that can be asked for parts.
type holders struct {
	layout *pool.Layout // Nil before the first.
	// members has the workers of layout that run in other processes, in order, and then Storage.local.
	members   []pool.Member
	startTime time.Time
	freeBytes atomic.Pointer[uint64] // Nil until measured.
}

// NewStorage returns the storage of the coordinator with the data directory dataPath.
// Until SetLayout, it reaches no worker, and reports no part as lost.
func NewStorage(dataPath string, listMembers func() ([]pool.WorkerID, error)) *Storage {
	local := pool.NewMux(context.Background())
	Store{dataPath}.Register(local)
	s := &Storage{dataPath: dataPath, listMembers: listMembers, local: local}
	s.current.Store(&holders{members: []pool.Member{local}})
	return s
}

// SetLayout makes s use the workers of layout, until that ends.
func (s *Storage) SetLayout(layout *pool.Layout) {
	h := &holders{layout: layout, members: []pool.Member{s.local}, startTime: time.Now()}
	if !layout.IsSingleProcess() {
		h.members = slices.Concat(layout.Workers, h.members)
		go h.measureSpace()
	}
	s.current.Store(h)
}

func (h *holders) hasWorkers() bool { return len(h.members) > 1 }

// HasMembers reports whether any worker has joined, connected or not.
func (s *Storage) HasMembers() bool {
	members, _ := s.listMembers() // The pool cannot form a layout from an unreadable list either.
	return len(members) > 0
}

// measureSpace updates freeBytes until the layout ends. The worker that will be full first decides it.
func (h *holders) measureSpace() {
	ctx, endpoints, totalWeight := h.layout.Context, h.layout.Endpoints, uint64(0)
	for _, endpoint := range endpoints {
		totalWeight += uint64(endpoint.Weight)
	}
	for ctx.Err() == nil {
		capacities := measureMembers(ctx, h.layout.Workers)
		for index, endpoint := range endpoints {
			capacities[index] = capacities[index] / uint64(endpoint.Weight) * totalWeight
		}
		h.freeBytes.Store(new(slices.Min(capacities)))
		retry.Sleep(ctx, spaceInterval)
	}
}

// measureMembers returns the free space of each of members. A failed disk has none.
func measureMembers(ctx context.Context, members []pool.Member) []uint64 {
	freeSizes, _ := pool.RunTasks(ctx, len(members), func(ctx context.Context, index int) (uint64, error) {
		freeBytes, _ := callMember(ctx, spaceMethod, members[index], pool.Empty{})
		return freeBytes, nil
	})
	return freeSizes
}

// GetFreeBytes implements archive.Storage.
func (s *Storage) GetFreeBytes() (freeBytes uint64, isKnown bool) {
	h := s.current.Load()
	if measured := h.freeBytes.Load(); measured != nil && h.layout.Context.Err() == nil {
		return *measured, true
	}
	return 0, false
}

// callMember marks every failure as archive.ErrUnreachable, since it says nothing about the parts.
func callMember[Request, Response any](
	ctx context.Context, method pool.Method[Request, Response], member pool.Member, request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method.Call(ctx, member, request)
	return response, markUnreachable(err)
}

func markUnreachable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", archive.ErrUnreachable, err)
	}
	return nil
}

// listing is the parts of one round that holders and the leaving workers have.
type listing struct {
	*holders
	members   []pool.Member // Those of holders come first.
	workerIDs []pool.WorkerID
	sizes     []map[string]int64 // For each of members, by name.
	err       error              // Of the members that have not answered.
}

func (s *Storage) listParts(round uint64) listing {
	h := s.current.Load()
	l := listing{holders: h, members: slices.Clip(h.members)}
	if h.layout != nil {
		l.workerIDs = slices.Clip(h.layout.WorkerIDs)
	}
	for id, member := range s.leaving.Range {
		l.members, l.workerIDs = append(l.members, member.(pool.Member)), append(l.workerIDs, id.(pool.WorkerID))
	}
	failures := make([]error, len(l.members))
	l.sizes, _ = pool.RunTasks(context.Background(), len(l.members),
		func(ctx context.Context, index int) (sizes map[string]int64, _ error) {
			sizes, failures[index] = callMember(ctx, listMethod, l.members[index], round)
			return sizes, nil
		})
	l.err = errors.Join(failures...)
	return l
}

// findHolder returns a member that has all bytes of p.
func (s *Storage) findHolder(l listing, p part) (pool.Member, error) {
	if indexes := l.listHolders(p); len(indexes) > 0 {
		return l.members[indexes[0]], nil
	} else if err := s.checkAllAnswered(l); err != nil {
		return nil, fmt.Errorf("part %s: %w", p.Name, err)
	}
	return nil, fmt.Errorf("part %s: %w", p.Name, archive.ErrLost)
}

// checkAllAnswered returns nil if no worker that may soon return has a part that l lacks.
func (s *Storage) checkAllAnswered(l listing) error {
	if l.layout == nil || l.layout.Context.Err() != nil {
		return markUnreachable(errors.New("the pool has no layout"))
	} else if l.err != nil {
		return l.err
	}
	members, err := s.listMembers()
	isAbsent := func(member pool.WorkerID) bool { return !slices.Contains(l.workerIDs, member) }
	if err == nil && slices.ContainsFunc(members, isAbsent) && time.Since(l.startTime) < AbsenceTimeout {
		err = errors.New("a worker is not connected")
	}
	return markUnreachable(err)
}

func (s *Storage) getRoundDirectory(round uint64) string {
	return archive.GetRoundDirectory(s.dataPath, round)
}

// Open implements archive.Storage.
func (s *Storage) Open(round uint64, name string) (archive.StoredFile, error) {
	d, err := readDescriptor(s.getRoundDirectory(round), name)
	if err != nil {
		return nil, err
	}
	file, err := s.openParts(round, d, s.listParts(round))
	if err != nil {
		return nil, err
	}
	return file, nil
}

// survey compares what a round has with the files that it should have.
type survey struct {
	listing
	descriptors []descriptor // Of those files.
	// otherDescriptors and, for each of members, otherParts belong to none of them.
	otherDescriptors []string
	otherParts       [][]string
}

func (s *Storage) surveyRound(round uint64, names []string) (result survey, err error) {
	isUsed := map[string]bool{}
	for _, name := range names {
		d, err := readDescriptor(s.getRoundDirectory(round), name)
		if err != nil {
			return result, err
		}
		for _, p := range d.Parts {
			isUsed[p.Name] = true
		}
		result.descriptors = append(result.descriptors, d)
	}
	entries, err := os.ReadDir(getDescriptorPath(s.getRoundDirectory(round), ""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	for _, entry := range entries {
		if !slices.Contains(names, entry.Name()) {
			result.otherDescriptors = append(result.otherDescriptors, entry.Name())
		}
	}
	result.listing = s.listParts(round)
	// A handover may be uploading a used part.
	isNeeded := func(name string) bool { return isUsed[strings.TrimSuffix(name, uploadSuffix)] }
	for _, sizes := range result.sizes {
		result.otherParts = append(result.otherParts, slices.DeleteFunc(slices.Collect(maps.Keys(sizes)), isNeeded))
	}
	return result, nil
}

// CheckPresence implements archive.Storage.
func (s *Storage) CheckPresence(round uint64, names []string) (archive.Presence, error) {
	found, err := s.surveyRound(round, names)
	if err != nil {
		return archive.Presence{}, err
	}
	for _, d := range found.descriptors {
		if _, err := s.openParts(round, d, found.listing); err != nil {
			return archive.Presence{}, err
		}
	}
	return archive.Presence{
		HasOthers: len(found.otherDescriptors)+len(slices.Concat(found.otherParts...)) > 0,
		// Otherwise each reboot of a worker would copy its whole history.
		NeedsCopies: slices.ContainsFunc(found.descriptors, found.needsCopies) && s.checkAllAnswered(found.listing) == nil,
	}, nil
}

// RemoveOthers implements archive.Storage.
func (s *Storage) RemoveOthers(round uint64, names []string) error {
	found, err := s.surveyRound(round, names)
	if err != nil {
		return err
	}
	err = errors.Join(found.err, removeEntries(getDescriptorPath(s.getRoundDirectory(round), ""), found.otherDescriptors))
	for index, others := range found.otherParts {
		if len(others) > 0 {
			_, removeErr := callMember(context.Background(), removeMethod, found.members[index], removeRequest{round, others})
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
