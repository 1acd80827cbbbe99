package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const lookupQueueTimeout = 5 * time.Second

// IndexRounds builds the input index of each large round that is published, so that
// its first lookups do not wait. It returns when ctx is done.
func (s *Server) IndexRounds(ctx context.Context) {
	for round := s.backend.GetLatestRound() + 1; ctx.Err() == nil; {
		if s.backend.WaitForRound(ctx, round) != nil {
			_ = retry.Sleep(ctx, time.Second) // The backend may publish again after it has restarted.
			continue
		}
		// After a catch-up, lookups build the indexes of the earlier rounds. They also repeat a build that fails here.
		round = max(round, s.backend.GetLatestRound())
		if entry, err := s.inputIndexes.loadEntry(round); err == nil && entry.header.InputCount > maxUnstoredInputCount {
			_, _ = s.inputIndexes.proveMembership(ctx, round, protocol.SubmissionID{})
		}
		round++
	}
}

func (s *Server) serveLookup(writer http.ResponseWriter, request *http.Request) error {
	return s.writeLookup(writer, request, func(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
		return s.lookUpSubmission(id, func(round uint64, id protocol.SubmissionID) (membership, error) {
			return s.inputIndexes.proveMembership(ctx, round, id)
		}, s.checkCaughtUp)
	})
}

func (s *Server) writeLookup(
	writer http.ResponseWriter, request *http.Request,
	lookUpSubmission func(context.Context, protocol.SubmissionID) (wire.Lookup, error),
) error {
	id, err := protocol.ParseSubmissionID(request.PathValue("id"))
	if err != nil {
		return wire.NewProblem(wire.CodeInvalidRequest, "expected a submission ID of the form LABEL-HEX with 64 hexadecimal digits")
	}
	ctx, cancel := context.WithTimeout(request.Context(), lookupQueueTimeout)
	defer cancel()
	lookup, err := lookUpSubmission(ctx, id)
	if err != nil {
		return err
	}
	if lookup.Proof == nil || len(lookup.Proof.Amendments) > 0 {
		return s.writeJSON(writer, request, lookup)
	}
	buffer := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(buffer)
	*buffer = appendProvedLookup((*buffer)[:0], lookup)
	return s.writeDocument(writer, request, *buffer)
}

// appendProvedLookup appends the JSON text of a lookup that has a proof without amendments.
func appendProvedLookup(text []byte, lookup wire.Lookup) []byte {
	text = fmt.Appendf(text, `{"submission_id":"%s","status":"%s"`, lookup.SubmissionID, lookup.Status)
	if lookup.Round != 0 {
		text = fmt.Appendf(text, `,"round":%d`, lookup.Round)
	}
	text = append(text, `,"proof":{"rounds":[`...)
	for i := range lookup.Proof.Rounds {
		if i > 0 {
			text = append(text, ',')
		}
		text = lookup.Proof.Rounds[i].AppendJSON(text)
	}
	return append(text, "]}}"...)
}

// proveFunc proves that id is, or is not, an input of a published round.
type proveFunc func(round uint64, id protocol.SubmissionID) (membership, error)

// lookUpSubmission asks intake only about an ID without a proof, because a burst keeps intake's lock busy.
func (s *Server) lookUpSubmission(
	id protocol.SubmissionID, proveMembership proveFunc, checkCaughtUp func() error,
) (wire.Lookup, error) {
	for {
		latest := s.backend.GetLatestRound()
		lookup, err := s.proveOutcome(id, latest, proveMembership)
		if err != nil || lookup.Proof != nil {
			return lookup, err
		}
		if s.backend.IsPending(id) {
			lookup.Status = wire.StatusPending
		}
		// A submission that is published meanwhile must not be reported as unknown.
		if s.backend.GetLatestRound() == latest {
			return lookup, checkCaughtUp()
		}
	}
}

// proveOutcome returns no proof unless the rounds up to latest decide id.
func (s *Server) proveOutcome(id protocol.SubmissionID, latest uint64, proveMembership proveFunc) (wire.Lookup, error) {
	lookup := wire.Lookup{SubmissionID: id, Status: wire.StatusUnknown}
	rounds, expiryProof := []uint64{id.Label, id.Label + 1}, &protocol.LookupProof{}
	amendments := s.getAmendments(latest)
	if isAfterFinalRound(amendments, id.Label) {
		rounds, expiryProof.Amendments = []uint64{latest}, amendments
	}
	for _, round := range rounds {
		if round > latest {
			return lookup, nil
		}
		found, err := proveMembership(round, id)
		if err != nil {
			return wire.Lookup{}, err
		}
		if found.isIncluded {
			lookup.Status, lookup.Round = wire.StatusPublished, round
			lookup.Proof = &protocol.LookupProof{Rounds: []protocol.RoundProof{found.proof}}
			return lookup, nil
		}
		expiryProof.Rounds = append(expiryProof.Rounds, found.proof)
	}
	lookup.Status, lookup.Proof = wire.StatusExpired, expiryProof
	return lookup, nil
}
