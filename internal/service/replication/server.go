package replication

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strconv"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// PeerPattern is the http.ServeMux pattern of a Service on the peer listener.
const PeerPattern = "GET /archive/{round}/{name}"

// ServeHTTP sends the inventory or a file to a peer. It sends a file also before this
// operator has published the round: it may be the only signer of the header that is still running.
func (s *Service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == inventoryPath {
		if s.config.HasDiskFailed() { // Peers prune their own copies on the strength of an inventory.
			http.Error(response, "the disk of the transcripts has failed", http.StatusServiceUnavailable)
		} else {
			s.writeInventory(response)
		}
		return
	}
	switch err := s.serveFile(response, request); {
	case errors.Is(err, fs.ErrNotExist):
		http.NotFound(response, request)
	case durable.IsLocalFailure(err):
		http.Error(response, err.Error(), http.StatusInternalServerError)
	case err != nil:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}

// serveFile returns an error only before it has written a response.
func (s *Service) serveFile(response http.ResponseWriter, request *http.Request) error {
	slots := s.uploadSlots[link.GetFlow(request.Context()).Peer]
	if err := slots.Acquire(request.Context(), 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if request.PathValue("round") == evidenceSegment {
		return s.serveEvidence(response, request.PathValue("name"))
	}
	round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64)
	name, isWholeFile := request.PathValue("name"), request.URL.RawQuery == ""
	if name == protocol.HeaderFile && isWholeFile {
		header, err := s.config.Archive.ReadStoredHeader(round)
		if err == nil {
			response.Write(header.Encode())
		}
		return err
	}
	file, err := s.config.Archive.OpenStoredFile(round, name)
	if err != nil {
		return err
	}
	defer file.Close()
	if isWholeFile {
		io.Copy(response, file) // A short body fails the peer's check.
	} else if request.URL.RawQuery == chunkHashesQuery {
		response.Write(file.Source.ChunkHashes)
	} else {
		s.uploader.ServeContent(response, request, file, file.Size())
	}
	return nil
}
