package bulk

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"petrel.example/petrel/internal/peer/link"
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
		part, isValid := parseRange(request, file.Size)
		if isValid && errors.Is(file.waitForRange(ctx, Range{part.Start, min(part.Start+1, part.End)}), ErrRemoved) {
			continue
		}
		file.uploader.servePieces(response, request, content{heldReader{file}, file.Size, func(r Range) (int64, error) {
			err := file.waitForRange(ctx, Range{r.Start, r.Start + 1})
			size, flow := file.getMissingRange(r).Start-r.Start, link.GetFlow(ctx)
			flow.Class = s.chargeOffer(offerKey{name, flow.Peer}, size, file.Size)
			file.observeRead(ContentReader, r.Start)
			return size, err
		}})
		return
	}
}
