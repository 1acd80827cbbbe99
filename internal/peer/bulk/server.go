package bulk

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/pool"
)

// Pattern is the http.ServeMux pattern of a Server on the peer listener.
const Pattern = "GET /work/{round}/{key}"

// FormatPath returns the path at which a peer serves the named file.
func (n Name) FormatPath() string { return fmt.Sprintf("/work/%d/%s", n.Round, n.Key) }

func parseName(request *http.Request) Name {
	round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64) // No file has round 0.
	return Name{round, request.PathValue("key")}
}

const (
	// layoutParameter has the ID of the layout whose bytes a request asks for.
	layoutParameter   = "layout"
	staleLayoutStatus = http.StatusConflict
)

var errStaleLayout = errors.New("the endpoint has another layout")

// formatLayoutID returns the layoutParameter for the endpoints of announcement. A single process has
// no worker that could be stale, so all its layouts share the value that downloaders assume at first.
func formatLayoutID(announcement pool.Announcement) string {
	if announcement.IsSingleProcess() {
		return ""
	}
	return hex.EncodeToString(announcement.ID[:])
}

// Server answers peers' requests for files, padding and announcements. A process has one, which
// outlives its layouts. The zero value refuses every request for a file.
type Server struct {
	announced atomic.Pointer[pool.Layout]
	served    atomic.Pointer[servedLayout]
}

type servedLayout struct {
	*pool.Layout
	files http.Handler
}

// AnnounceLayout makes a coordinator direct peers to the endpoints of layout, which must be serving.
func (s *Server) AnnounceLayout(layout *pool.Layout) { s.announced.Store(layout) }

// ServeLayout passes the requests for the files of layout to files, which is the worker's Store
// for that layout. It returns at once. All those requests end with the layout.
func (s *Server) ServeLayout(layout *pool.Layout, files http.Handler) {
	s.served.Store(&servedLayout{layout, files})
}

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch parseName(request) {
	case paddingName:
		servePadding(response, request)
	case announcementName:
		s.serveAnnouncement(response, request)
	default:
		s.serveFile(response, request)
	}
}

func (s *Server) serveAnnouncement(response http.ResponseWriter, request *http.Request) {
	layout := s.announced.Load()
	if layout == nil {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	link.GetFlow(request.Context()).Class = link.Control
	cbor.NewEncoder(response).Encode(layout.Announce()) // After an error, the peer has gone.
}

func (s *Server) serveFile(response http.ResponseWriter, request *http.Request) {
	layout, id := s.served.Load(), request.URL.Query().Get(layoutParameter)
	if layout == nil || layout.Context.Err() != nil || id != formatLayoutID(layout.Announcement) {
		response.WriteHeader(staleLayoutStatus)
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(layout.Context, func() { cancel(errStaleLayout) })()
	layout.files.ServeHTTP(response, request.WithContext(ctx))
}
