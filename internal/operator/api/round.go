package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

func (s *Server) serveRound(writer http.ResponseWriter, request *http.Request) error {
	number, err := s.resolveRound(request)
	if err != nil {
		return err
	}
	return s.writeStoredDocument(writer, request, func() ([]byte, error) { return s.encodeRound(number) })
}

func (s *Server) serveLatestRound(writer http.ResponseWriter, request *http.Request) error {
	if err := cmp.Or(s.waitForRound(request, 1), s.checkCaughtUp()); err != nil {
		return err
	}
	return s.writeStoredDocument(writer, request, func() ([]byte, error) { return s.encodeRound(s.backend.GetLatestRound()) })
}

func (s *Server) serveTrace(writer http.ResponseWriter, request *http.Request) error {
	number, err := s.resolveRound(request)
	if err != nil {
		return err
	}
	return s.writeStoredDocument(writer, request, func() ([]byte, error) {
		trace := s.backend.GetTrace(number)
		if trace == nil {
			return nil, wire.NewProblem(wire.CodeNotFound, "this operator has no trace of round %d", number)
		}
		return json.Marshal(trace)
	})
}

func (s *Server) encodeRound(number uint64) ([]byte, error) {
	stored, err := s.backend.GetRound(number)
	if err != nil {
		return nil, err
	}
	round := *stored
	round.Cutoff = s.config.Network.Cutoff(number)
	round.Shufflers, round.Timeline, round.Skipped = replaceNil(round.Shufflers), replaceNil(round.Timeline), []int{}
	for _, operator := range s.backend.GetRosters().ForRound(number).Operators {
		if len(round.Shufflers) > 0 && !slices.Contains(round.Shufflers, operator.Index) {
			round.Skipped = append(round.Skipped, operator.Index)
		}
	}
	return json.Marshal(round)
}

// resolveRound returns the number in the request's path once that round is published.
func (s *Server) resolveRound(request *http.Request) (uint64, error) {
	number, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	if err != nil || number > protocol.MaxRound {
		return 0, wire.NewProblem(wire.CodeInvalidRequest, "expected a round from 1 to %d", uint64(protocol.MaxRound))
	} else if number == 0 {
		return 0, wire.NewProblem(wire.CodeNotFound, "rounds are numbered from 1")
	}
	return number, s.waitForRound(request, number)
}

// waitForRound long-polls for as long as the request's wait parameter says.
func (s *Server) waitForRound(request *http.Request, number uint64) error {
	if text := request.URL.Query().Get("wait"); text != "" {
		wait, err := time.ParseDuration(text)
		if err != nil || wait < 0 {
			return wire.NewProblem(wire.CodeInvalidRequest, "expected wait to be a duration such as 30s")
		}
		ctx, cancel := context.WithTimeout(request.Context(), min(wait, wire.MaxWait))
		defer cancel()
		defer context.AfterFunc(s.shutdownContext, cancel)()
		err = s.files.WaitForRound(ctx, number)
		hasBackendFailed := err != nil && ctx.Err() == nil
		// One publication ends thousands of long polls.
		if yieldErr := s.runQueue.YieldProcessor(request.Context(), GetClientKey(ctx)); err == nil || yieldErr != nil {
			return yieldErr
		} else if hasBackendFailed {
			return err
		}
	}
	// On a worker, the opening of the file finds out whether the round is published.
	if s.backend == nil || number <= s.backend.GetLatestRound() {
		return nil
	}
	if err := s.checkCaughtUp(); err != nil {
		return err
	}
	return wire.NewProblem(wire.CodeNotFound, "round %d is not published", number)
}

// replaceNil makes a nil slice encode as [] rather than null.
func replaceNil[T any](values []T) []T {
	if values == nil {
		return []T{}
	}
	return values
}
