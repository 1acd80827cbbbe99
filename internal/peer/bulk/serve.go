package bulk

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/extent"
)

// ServeHTTP sends pieces of a file to a peer, each byte as soon as this store has
// it. The request may come before the file is opened.
func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	name, ctx := parseName(request), request.Context()
	for {
		file, err := s.waitForFile(ctx, name)
		if err != nil {
			refuseRequest(ctx, response)
			return
		}
		// A file that is replaced before its first byte has cost the peer nothing.
		if extents := parseExtents(request, file.Extents); extents != nil {
			if err := file.waitForFirstByte(ctx, extents[0]); errors.Is(err, ErrRemoved) {
				continue
			} else if err != nil {
				refuseRequest(ctx, response)
				return
			}
		}
		waitForBytes := func(e extent.Extent) (int64, error) {
			err := cmp.Or(file.waitForFirstByte(ctx, e), ctx.Err())
			size, flow := file.findMissingOffset(e)-e.Start, link.GetFlow(ctx)
			flow.Class = s.chargeOffer(offerKey{name, flow.Peer}, size, file.packing.GetSize())
			file.observeRead(ContentReader, e.Start)
			return size, err
		}
		file.uploader.servePieces(response, request, content{heldReader{file}, file.Extents, waitForBytes})
		return
	}
}

// refuseRequest answers a request whose round or layout has ended.
func refuseRequest(ctx context.Context, response http.ResponseWriter) {
	if context.Cause(ctx) == errStaleLayout {
		response.WriteHeader(staleLayoutStatus)
	} else {
		response.WriteHeader(http.StatusGone)
	}
}
