package api

import (
	"context"
	"encoding/json"
	"net/http"

	"petrel.example/petrel/client/wire"
)

// maxRosterMessageSize is in bytes. A dealing for 63 operators takes a quarter of it.
const maxRosterMessageSize = 512 << 10

var (
	errNoRosterChanges = wire.NewProblem(wire.CodeNotFound, "this server takes no part in roster changes")
	errJoining         = wire.NewProblem(wire.CodeRecovering, "the operator is waiting for its roster to start")
	// ErrRetired is the answer to whatever an operator that has left the roster can never serve.
	ErrRetired = wire.NewProblem(wire.CodeRecovering, "the operator has left the roster; /v1/amendments names the new one")
)

// RosterBackend is the operator's part in roster changes. Its methods are called concurrently.
type RosterBackend interface {
	// GetRosterHistory returns a header that proves the latest roster change or proposal that the operator knows.
	GetRosterHistory() wire.Amendments
	// ReceiveRosterMessage returns an error if it refuses the untrusted message.
	ReceiveRosterMessage(ctx context.Context, message wire.RosterMessage) error
}

// NewJoiningServer returns the server of an operator that waits for its roster to start. config has no Backend.
// It counts as ready, because a load balancer must pass on the messages of that roster.
func NewJoiningServer(config Config) *Server {
	s := newServer(config)
	s.addRoutes(route{http.MethodPost, wire.RosterMessagesPath, s.receiveRosterMessage})
	s.addRoutes(route{http.MethodGet, wire.RostersPath, s.serveRosters})
	s.addRoutes(route{http.MethodGet, "/healthz", s.serveHealth})
	s.addRoutes(route{http.MethodGet, "/readyz", s.serveHealth})
	s.mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { writeProblem(writer, errJoining) })
	return s
}

// serveRosters answers also during recovery, which in a new roster lasts until enough operators have read this.
func (s *Server) serveRosters(writer http.ResponseWriter, request *http.Request) error {
	if s.config.Rosters == nil {
		return errNoRosterChanges
	}
	return s.writeStoredDocument(writer, request, func() ([]byte, error) {
		return json.Marshal(s.config.Rosters.GetRosterHistory())
	})
}

// receiveRosterMessage needs no authentication, because each message is signed.
func (s *Server) receiveRosterMessage(writer http.ResponseWriter, request *http.Request) error {
	if s.config.Rosters == nil {
		return errNoRosterChanges
	}
	return s.receiveDocument(writer, request, maxRosterMessageSize, func(text []byte) error {
		var message wire.RosterMessage
		err := json.Unmarshal(text, &message)
		if err == nil {
			err = s.config.Rosters.ReceiveRosterMessage(request.Context(), message)
		}
		if err != nil {
			return wire.NewProblem(wire.CodeInvalidRequest, "%v", err)
		}
		return nil
	})
}

// receiveDocument passes the body of request to accept, and answers with 204 unless that fails.
func (s *Server) receiveDocument(
	writer http.ResponseWriter, request *http.Request, maxSize int64, accept func(text []byte) error,
) error {
	source := &budgetReader{source: request.Body, budget: s.uploadBudget, clientKey: GetClientKey(request.Context())}
	defer source.releaseBudget()
	text, err := receiveBody(writer, request, source, maxSize)
	if err != nil {
		return err
	}
	release, err := s.documentLocks.acquire(request.Context()) // A client's requests occupy at most one core.
	if err != nil {
		return err
	}
	defer release()
	if err := accept(text); err != nil {
		return err
	}
	resetWriteDeadline(writer)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
