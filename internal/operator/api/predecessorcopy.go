package api

import (
	"context"
	"net/http"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/httpcall"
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
	response, err := httpcall.Send(ctx, proxy.NewSingleUseTransport(), httpcall.Request{
		Method: http.MethodGet, URL: wire.FormatPredecessorURL(apiURL, successor.Predecessor),
		MaxResponseSize: maxPredecessorSize, ExpectedStatuses: []int{http.StatusOK},
	})
	if err != nil {
		return err
	}
	handover, err := parseHandover(response.Body, successor)
	if err != nil {
		return err
	}
	return s.handovers.saveHandover(handover)
}
