package bulk

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/extent"
)

// Pattern is the http.ServeMux pattern of a Store on the peer listener.
const Pattern = "GET /work/{round}/{key}"

// FormatPath returns the path at which a peer's store serves the named file.
func (n Name) FormatPath() string { return fmt.Sprintf("/work/%d/%s", n.Round, n.Key) }

// ServeHTTP sends pieces of a file to a peer, each byte as soon as this store has
// it. The request may come before the file is opened.
func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64) // No file has round 0.
	name, ctx := Name{round, request.PathValue("key")}, request.Context()
	if name == paddingName {
		servePadding(response, request)
		return
	}
	for {
		file, err := s.waitForFile(ctx, name)
		if err != nil {
			response.WriteHeader(http.StatusGone)
			return
		}
		// A file that is replaced before its first byte has cost the peer nothing.
		if extents := parseExtents(request, file.Extents); extents != nil {
			if err := file.waitForFirstByte(ctx, extents[0]); errors.Is(err, ErrRemoved) {
				continue
			}
		}
		waitForBytes := func(e extent.Extent) (int64, error) {
			err := file.waitForFirstByte(ctx, e)
			size, flow := file.findMissingOffset(e)-e.Start, link.GetFlow(ctx)
			flow.Class = s.chargeOffer(offerKey{name, flow.Peer}, size, file.packing.GetSize())
			file.observeRead(ContentReader, e.Start)
			return size, err
		}
		file.uploader.servePieces(response, request, content{heldReader{file}, file.Extents, waitForBytes})
		return
	}
}
