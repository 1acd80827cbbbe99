package api

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/protocol"
)

// ListHandovers returns the stored proofs, starting with that of the predecessor. The result must not be modified.
func (s *Server) ListHandovers() []Handover {
	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	return s.handovers.handovers
}

// CopyHandover verifies and stores the proof that the operator at apiURL serves of the
// handover to successor, which is this network or one in ListHandovers.
func (s *Server) CopyHandover(ctx context.Context, apiURL string, successor *protocol.Network) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, wire.FormatPredecessorURL(apiURL, successor.Predecessor), nil)
	if err != nil {
		return err
	}
	response, err := proxy.SendOnce(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %d, expected %d", response.StatusCode, http.StatusOK)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxPredecessorSize))
	if err != nil {
		return err
	}
	handover, err := parseHandover(text, successor)
	if err != nil {
		return err
	}
	return s.handovers.saveHandover(handover)
}
