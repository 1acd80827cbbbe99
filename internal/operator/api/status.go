package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

var errRecovering = wire.NewProblem(wire.CodeRecovering, "the operator is catching up")

// checkCaughtUp guards the answers that an old disk would make stale. Signed
// headers and proofs stay true, so they are served during recovery too.
func (s *Server) checkCaughtUp() error {
	if status := s.backend.GetStatus(); status.Reason == wire.UnreadyRetired {
		return ErrRetired
	} else if status.State == wire.StateRecovering && status.Reason != wire.UnreadyAbstaining && !s.hasLastRound() {
		return errRecovering
	}
	return nil
}

// hasLastRound reports whether the network has ended with the latest round. No peer can
// then have anything newer, and the peers may be gone for good.
func (s *Server) hasLastRound() bool {
	latest := s.backend.GetLatestRound()
	return isAfterFinalRound(s.getAmendments(latest), latest)
}

func isAfterFinalRound(amendments []protocol.AdoptedAmendment, round uint64) bool {
	return slices.ContainsFunc(amendments, func(adopted protocol.AdoptedAmendment) bool {
		return protocol.Settings{FinalRound: adopted.Amendment.FinalRound}.IsAfterFinalRound(round)
	})
}

func (s *Server) serveNetwork(writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, http.StatusOK, jsonContentType, s.networkFile)
	return nil
}

// serveSuccessor does not check the file: clients compare its ID with the closing amendment.
func (s *Server) serveSuccessor(writer http.ResponseWriter, request *http.Request) error {
	return s.writeStoredDocument(writer, request, func() ([]byte, error) {
		return textfile.ReadFile(s.config.SuccessorPath, protocol.MaxNetworkFileSize)
	})
}

func (s *Server) serveAmendments(writer http.ResponseWriter, request *http.Request) error {
	if err := s.checkCaughtUp(); errors.Is(err, ErrRetired) {
		return s.serveRosters(writer, request) // It leads clients to the next roster.
	} else if err != nil {
		return err
	}
	return s.writeStoredDocument(writer, request, s.encodeAmendments)
}

func (s *Server) encodeAmendments() ([]byte, error) {
	latest := s.backend.GetLatestRound()
	document := wire.Amendments{Amendments: replaceNil(s.getAmendments(latest))}
	if latest > 0 {
		round, err := s.backend.GetRound(latest)
		if err != nil {
			return nil, err
		}
		document.Header, document.Rosters = &round.SignedHeader, s.backend.GetRosters().ListRosterChanges()
		for _, keyID := range []protocol.Hash{round.KeyID, round.NextKeyID} {
			if key, isKnown := s.backend.GetJointKeys()[keyID]; isKnown {
				document.Keys = append(document.Keys, key)
			}
		}
	}
	return json.Marshal(document)
}

// getAmendments returns the amendments that rounds up to lastRound adopted.
func (s *Server) getAmendments(lastRound uint64) []protocol.AdoptedAmendment {
	amendments := s.backend.GetAmendments()
	for len(amendments) > 0 && amendments[len(amendments)-1].Round > lastRound {
		amendments = amendments[:len(amendments)-1]
	}
	return amendments
}

func (s *Server) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	network, status := s.config.Network, s.backend.GetStatus()
	status.NetworkID, status.Time = network.ID, time.Now().UTC()
	status.OpenRound = network.OpenRound(status.Time)
	status.NextCutoff = network.Cutoff(status.OpenRound)
	status.Peers = replaceNil(status.Peers)
	status.Rounds = append([]wire.RoundProgress{}, status.Rounds...)
	for i := range status.Rounds {
		status.Rounds[i].Timeline = replaceNil(status.Rounds[i].Timeline)
	}
	return s.writeJSON(writer, request, status)
}

func (s *Server) serveEvidence(writer http.ResponseWriter, request *http.Request) error {
	list := wire.EvidenceList{Evidence: []protocol.Evidence{}}
	for _, evidence := range s.backend.GetEvidence() {
		list.Evidence = append(list.Evidence, evidence.Encode())
	}
	return s.writeJSON(writer, request, list)
}

func (s *Server) serveHealth(writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, http.StatusOK, textContentType, []byte("ok\n"))
	return nil
}

func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	status, code := s.backend.GetStatus(), wire.CodeNoQuorum
	switch status.State {
	case wire.StateReady:
		return s.serveHealth(writer, request)
	case wire.StateRecovering:
		code = wire.CodeRecovering
	}
	problem := wire.NewProblem(code, "the operator's state is %s: %s", status.State, status.Detail)
	problem.Reason = wire.Reason(status.Reason)
	return problem
}

func (s *Server) serveExplorer(writer http.ResponseWriter, request *http.Request) error {
	handler := s.explorer[request.URL.Path]
	if handler == nil {
		return errNoSuchPath
	}
	handler(writer, request)
	return nil
}
