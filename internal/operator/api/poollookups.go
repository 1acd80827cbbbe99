package api

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/fairness"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// A worker passes the lookups that arrive together to its coordinator in one call, and encodes the responses itself.
// The coordinator, which may share its machine with a worker, then only reads the proofs. A lookup that may wait
// for a disk or an index would delay the others of its call, so it goes through the coordinator's API.

const (
	lookupMethod pool.Method[[]protocol.SubmissionID, lookupAnswers] = "api.lookup"

	// recentRoundCount is the number of latest rounds that lookupMethod covers.
	recentRoundCount = 16
	// A worker waits lookupCallInterval after a call that was not full.
	lookupCallInterval = 8 * time.Millisecond
	// maxLookupsPerCall keeps a usual response, with proofs from rounds of millions, among
	// the LAN's small messages. A larger one would wait behind the exchanges of a round.
	maxLookupsPerCall  = 20
	maxLookupCallCount = 64
	// A client may have maxClientLookupCount of the lookups in progress.
	maxLookupCount, maxClientLookupCount = 1024, 256
)

var errNotRecent = errors.New("the round is not among the latest")

// lookupAnswers has each header once.
type lookupAnswers struct {
	Headers map[uint64]protocol.SignedHeader
	Answers []lookupAnswer
}

// lookupAnswer is a wire.Lookup. Status is empty if only the coordinator's API can answer.
type lookupAnswer struct {
	_      struct{} `cbor:",toarray"`
	Status wire.SubmissionStatus
	Round  uint64
	Proofs []packedProof
}

type packedProof struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Leaves []packedLeaf
}

// packedLeaf has the path in one slice, which CBOR copies without reflection.
type packedLeaf struct {
	_     struct{} `cbor:",toarray"`
	Index int
	ID    protocol.SubmissionID
	Path  []byte
}

func (a *lookupAnswers) addLookup(index int, lookup wire.Lookup) {
	answer := &a.Answers[index]
	answer.Status, answer.Round = lookup.Status, lookup.Round
	if lookup.Proof == nil {
		return
	}
	for _, proof := range lookup.Proof.Rounds {
		packed := packedProof{Round: proof.Header.Round}
		for _, leaf := range proof.Leaves {
			path := make([]byte, 0, len(leaf.Path)*len(protocol.Hash{}))
			for _, hash := range leaf.Path {
				path = append(path, hash[:]...)
			}
			packed.Leaves = append(packed.Leaves, packedLeaf{Index: leaf.Index, ID: leaf.SubmissionID, Path: path})
		}
		a.Headers[packed.Round], answer.Proofs = proof.Header, append(answer.Proofs, packed)
	}
}

func (a *lookupAnswers) getLookup(index int, id protocol.SubmissionID) wire.Lookup {
	answer := a.Answers[index]
	lookup := wire.Lookup{SubmissionID: id, Status: answer.Status, Round: answer.Round}
	if len(answer.Proofs) > 0 {
		lookup.Proof = new(protocol.LookupProof)
	}
	for _, packed := range answer.Proofs {
		proof := protocol.RoundProof{Header: a.Headers[packed.Round]}
		for _, leaf := range packed.Leaves {
			path := make([]protocol.Hash, len(leaf.Path)/len(protocol.Hash{}))
			for height := range path {
				path[height] = protocol.Hash(leaf.Path[height*len(protocol.Hash{}):])
			}
			proof.Leaves = append(proof.Leaves, protocol.InputLeaf{Index: leaf.Index, SubmissionID: leaf.ID, Path: path})
		}
		lookup.Proof.Rounds = append(lookup.Proof.Rounds, proof)
	}
	return lookup
}

// ServeWorkerLookups answers the workers of the coordinator's layout. getServer may return nil.
func ServeWorkerLookups(layout *pool.Layout, getServer func() *Server) {
	lookupMethod.Handle(layout.Mux, func(_ context.Context, ids []protocol.SubmissionID) (lookupAnswers, error) {
		answers := lookupAnswers{map[uint64]protocol.SignedHeader{}, make([]lookupAnswer, len(ids))}
		if s := getServer(); s != nil {
			s.answerLookups(ids, &answers)
		}
		return answers, nil
	})
}

func (s *Server) answerLookups(ids []protocol.SubmissionID, answers *lookupAnswers) {
	latest, opened := s.backend.GetLatestRound(), map[uint64]*openIndex{}
	defer func() {
		for _, index := range opened {
			index.close()
		}
	}()
	prove := func(round uint64, id protocol.SubmissionID) (membership, error) {
		if round+recentRoundCount <= latest {
			return membership{}, errNotRecent
		}
		if opened[round] == nil {
			entry, err := s.inputIndexes.loadEntry(round)
			if err != nil {
				return membership{}, err
			}
			index, err := s.inputIndexes.openIndex(entry)
			if err != nil {
				return membership{}, err
			}
			opened[round] = index
		}
		return opened[round].proveMembership(id)
	}
	checkCaughtUp := sync.OnceValue(s.checkCaughtUp)
	for index, id := range ids {
		lookup, err := s.lookUpSubmission(id, prove, checkCaughtUp)
		if err == nil && (lookup.Proof == nil || len(lookup.Proof.Amendments) == 0) {
			answers.addLookup(index, lookup)
		}
	}
}

// lookupBatcher is the worker's side of lookupMethod.
type lookupBatcher struct {
	getLayout func() *pool.Layout
	slots     *fairness.Semaphore
	queue     chan queuedLookup
}

type queuedLookup struct {
	id     protocol.SubmissionID
	result chan wire.Lookup // It has a capacity of 1.
}

func newLookupBatcher(getLayout func() *pool.Layout) *lookupBatcher {
	slots := fairness.NewSemaphore(maxClientLookupCount, maxLookupCount)
	return &lookupBatcher{getLayout, slots, make(chan queuedLookup, maxLookupCount)}
}

// run makes the calls until ctx is done.
func (b *lookupBatcher) run(ctx context.Context) {
	for calls := make(chan struct{}, maxLookupCallCount); ; {
		calls <- struct{}{}
		var lookups []queuedLookup
		select {
		case first := <-b.queue:
			lookups = append(lookups, first)
		case <-ctx.Done():
			return
		}
		for range min(len(b.queue), maxLookupsPerCall-1) {
			lookups = append(lookups, <-b.queue)
		}
		go func() {
			defer func() { <-calls }()
			b.callCoordinator(ctx, lookups)
		}()
		if len(lookups) < maxLookupsPerCall {
			time.Sleep(lookupCallInterval)
		}
	}
}

func (b *lookupBatcher) callCoordinator(ctx context.Context, lookups []queuedLookup) {
	ids := make([]protocol.SubmissionID, len(lookups))
	for index, queued := range lookups {
		ids[index] = queued.id
	}
	answers, err := lookupAnswers{}, ErrNotOnWorkers
	if layout := b.getLayout(); layout != nil {
		answers, err = lookupMethod.Call(ctx, layout.Coordinator, ids)
	}
	for index, queued := range lookups {
		if err == nil {
			queued.result <- answers.getLookup(index, queued.id)
		}
		close(queued.result)
	}
}

// lookUpSubmission returns ErrNotOnWorkers if the coordinator's API must answer.
func (b *lookupBatcher) lookUpSubmission(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
	release, err := b.slots.Acquire(ctx, GetClientKey(ctx))
	if err != nil {
		return wire.Lookup{}, err
	}
	defer release()
	queued := queuedLookup{id, make(chan wire.Lookup, 1)}
	select {
	case b.queue <- queued:
	case <-ctx.Done():
		return wire.Lookup{}, ctx.Err()
	}
	select {
	case lookup := <-queued.result:
		if lookup.Status == "" {
			return lookup, ErrNotOnWorkers
		}
		return lookup, nil
	case <-ctx.Done():
		return wire.Lookup{}, ctx.Err()
	}
}

// addLookupRoute makes a worker's server use lookupMethod.
func (s *Server) addLookupRoute(getLayout func() *pool.Layout, forward http.HandlerFunc) {
	batcher := newLookupBatcher(getLayout)
	go batcher.run(s.shutdownContext)
	serve := func(writer http.ResponseWriter, request *http.Request) error {
		return s.writeLookup(writer, request, batcher.lookUpSubmission)
	}
	s.addRoutes(route{http.MethodGet, lookupPath, serveOrForward(serve, forward)})
}
