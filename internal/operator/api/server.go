package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/explorer"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/fairness"
	"petrel.example/petrel/protocol"
)

// The defaults of Config.
const (
	DefaultMaxConnections = 16384
	// DefaultDownloadBytesPerSecond leaves a fifth of a 1 Gbit/s link for intake.
	DefaultDownloadBytesPerSecond = 100_000_000
)

// Limits on slow and oversized requests.
const (
	readHeaderTimeout = 5 * time.Second
	readTimeout       = 20 * time.Second
	writeTimeout      = 20 * time.Second // For a JSON document, or for one chunk of a download.
	idleTimeout       = 60 * time.Second
	maxHeaderSize     = 8 << 10
)

// Config configures a Server. Network and Backend are required.
type Config struct {
	Network *protocol.Network
	Backend Backend
	// Rosters is optional.
	Rosters RosterBackend
	// Logger receives backend errors. The default is slog.Default.
	Logger *slog.Logger
	// SuccessorPath is a file that, once it exists, is served as the successor's network file.
	SuccessorPath string
	// PredecessorDirectory stores the proofs that earlier networks have handed over to Network.
	PredecessorDirectory string
	// TrustedProxies are the reverse proxies whose X-Forwarded-For names the client, besides loopback.
	TrustedProxies []netip.Prefix
	// TLS enables HTTPS.
	TLS *tls.Config
	// MaxConnections limits open connections, and is reduced to fit the
	// process's file descriptor limit. At the limit, a new connection evicts another.
	MaxConnections int
	// DownloadBytesPerSecond limits all downloads together. Half of it serves
	// outputs and input IDs, and half serves transcripts and evidence.
	DownloadBytesPerSecond int
	// Scheduler, if set, gives downloads only the capacity of the link that intake and rounds leave.
	Scheduler *link.Scheduler
}

// Server is the public HTTP API of one operator.
type Server struct {
	config      Config
	backend     Backend // Nil on a worker.
	submit      func(ctx context.Context, submissions [][]byte) []wire.SubmitResult
	files       RoundFiles
	isMixing    func() bool
	networkFile []byte
	explorer    map[string]http.HandlerFunc
	mux         *http.ServeMux
	httpServer  *http.Server

	shutdownContext context.Context // Done once Shutdown is called.
	connections     *connectionTable
	runQueue        fairness.RunQueueLimiter
	documentLocks   *fairLock
	openFileLocks   *fairLock // The backend may queue an opening for hashing the whole file.
	batchLocks      *fairLock // Held while a batch is parsed, or its response is encoded.
	responseBudget  *fairBudget
	uploadBudget    *fairBudget
	resultDownloads *downloadPool
	auditDownloads  *downloadPool
	inputIndexes    *indexCache
	handovers       *handoverStore

	submitCallCount, slowSubmissionCount atomic.Int64 // For followRequestLoad.
}

// New returns a server that is ready for Serve.
func New(config Config) *Server {
	s := newServer(config)
	s.backend, s.submit = config.Backend, config.Backend.Submit
	s.files, s.isMixing = config.Backend, func() bool { return hasUnpublishedRound(config.Backend.GetStatus()) }
	s.networkFile, s.explorer = config.Network.Encode(), explorer.NewHandlers()
	s.inputIndexes = newIndexCache(config.Backend, indexCacheCapacity)
	s.handovers = &handoverStore{directory: config.PredecessorDirectory, network: config.Network, handovers: LoadHandovers(config.PredecessorDirectory, config.Network)}
	routesByPath := map[string][]route{}
	for _, route := range s.listRoutes() {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	for _, routes := range routesByPath {
		s.addRoutes(routes...)
	}
	s.addRoutes(route{http.MethodGet, "/", s.serveExplorer})
	s.mux.HandleFunc("/v1/", func(writer http.ResponseWriter, _ *http.Request) { writeProblem(writer, errNoSuchPath) })
	return s
}

// newServer returns a server with all its limits and no routes.
func newServer(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxConnections = capToDescriptorLimit(cmp.Or(config.MaxConnections, DefaultMaxConnections))
	poolBytesPerSecond := float64(cmp.Or(config.DownloadBytesPerSecond, DefaultDownloadBytesPerSecond)) / 2
	shutdownContext, endLongPolls := context.WithCancel(context.Background())
	s := &Server{
		config:          config,
		mux:             http.NewServeMux(),
		shutdownContext: shutdownContext,
		connections:     newConnectionTable(config.MaxConnections),
		runQueue:        fairness.NewRunQueueLimiter(),
		documentLocks:   newClientLocks(),
		openFileLocks:   newClientLocks(),
		batchLocks:      newComputeLocks(),
		responseBudget:  newFairBudget(maxUnsentDocumentSize),
		uploadBudget:    newFairBudget(maxBufferedUploadSize),
		resultDownloads: newDownloadPool(poolBytesPerSecond),
		auditDownloads:  newDownloadPool(poolBytesPerSecond),
	}
	s.httpServer = &http.Server{
		Handler:           s,
		ConnState:         s.connections.updateState,
		ConnContext:       withConnection,
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		// Anonymous clients can cause these messages at will, and they hold client addresses.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	if config.TLS != nil {
		s.httpServer.TLSConfig = s.runQueue.LimitHandshakes(config.TLS)
	}
	// Without HTTP/2 streams, the connection limit also bounds the requests in progress.
	s.httpServer.Protocols.SetHTTP1(true)
	s.httpServer.RegisterOnShutdown(endLongPolls)
	return s
}

// route is one operation of the API. Its handler returns an error only before
// it has written a response.
type route struct {
	method, path string
	handle       func(http.ResponseWriter, *http.Request) error
}

// The paths that workers serve too, besides those of submissions.
const (
	lookupPath         = "/v1/submissions/{id}"
	inputsPath         = "/v1/rounds/{round}/inputs"
	outputsPath        = "/v1/rounds/{round}/outputs"
	transcriptFilePath = "/v1/rounds/{round}/transcript/{file}"
)

func (s *Server) listRoutes() []route {
	return []route{
		{http.MethodPost, "/v1/submissions", s.serveSubmission},
		{http.MethodPost, "/v1/submissions/batch", s.serveBatch},
		{http.MethodGet, lookupPath, s.serveLookup},
		{http.MethodGet, "/v1/rounds/latest", s.serveLatestRound},
		{http.MethodGet, "/v1/rounds/{round}", s.serveRound},
		{http.MethodGet, "/v1/rounds/{round}/trace", s.serveTrace},
		{http.MethodGet, inputsPath, s.serveInputIDs},
		{http.MethodGet, outputsPath, s.serveOutputs},
		{http.MethodGet, transcriptFilePath, s.serveTranscriptFile},
		{http.MethodGet, "/v1/network", s.serveNetwork},
		{http.MethodGet, "/v1/successor", s.serveSuccessor},
		{http.MethodGet, "/v1/predecessors/{network_id}", s.servePredecessor},
		{http.MethodPut, "/v1/predecessors/{network_id}", s.storePredecessor},
		{http.MethodGet, "/v1/amendments", s.serveAmendments},
		{http.MethodGet, wire.RostersPath, s.serveRosters},
		{http.MethodPost, wire.RosterMessagesPath, s.receiveRosterMessage},
		{http.MethodGet, "/v1/status", s.serveStatus},
		{http.MethodGet, "/v1/evidence", s.serveEvidence},
		{http.MethodGet, "/v1/evidence/files/{hash}", s.serveEvidenceFile},
		{http.MethodGet, "/healthz", s.serveHealth},
		{http.MethodGet, "/readyz", s.serveReadiness},
	}
}

// addRoutes adds the routes of one path. It matches the method itself, because the 405
// of http.ServeMux is not a problem document.
func (s *Server) addRoutes(routes ...route) {
	var methods []string
	routesByMethod := map[string]route{}
	for _, route := range routes {
		if methods, routesByMethod[route.method] = append(methods, route.method), route; route.method == http.MethodGet {
			methods, routesByMethod[http.MethodHead] = append(methods, http.MethodHead), route
		}
	}
	s.mux.HandleFunc(routes[0].path, func(writer http.ResponseWriter, request *http.Request) {
		if route, isAllowed := routesByMethod[request.Method]; !isAllowed {
			writer.Header().Set("Allow", strings.Join(methods, ", ")+", "+http.MethodOptions)
			writeProblem(writer, wire.NewProblem(wire.CodeMethodNotAllowed, "expected method %s", strings.Join(methods, " or ")))
		} else if err := route.handle(writer, request); err != nil {
			writeProblem(writer, s.convertError(route, err))
		}
	})
}

// ServeHTTP implements http.Handler. The API has no cookies or other ambient
// authority, so it is open to every origin.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	maps.Copy(header, commonHeader)
	if request.ContentLength != 0 {
		header.Set("Connection", "close") // See receiveBody.
	}
	ctx, stop := s.connections.detachContext(request)
	defer stop()
	ctx = withClientKey(ctx, identifyClient(request, s.config.TrustedProxies))
	s.connections.assignClient(ctx)
	if s.waitForProcessor(ctx) != nil {
		writeProblem(writer, errQueueTimeout)
		return
	}
	if measureHeaderSize(request) > maxHeaderSize {
		header.Set("Connection", "close")
		http.Error(writer, fmt.Sprintf("the request line and headers exceed %d bytes", maxHeaderSize), http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	if isReadinessCheck(request) {
		request = request.WithContext(ctx)
		request.Method = http.MethodGet
	} else if request.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST")
		header.Set("Access-Control-Allow-Headers", "Content-Type, Range, If-Range, If-None-Match")
		header.Set("Access-Control-Max-Age", "86400")
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	normalizeRange(request.Header)
	s.mux.ServeHTTP(uncachedErrorWriter{writer}, request.WithContext(ctx))
}

// isReadinessCheck reports whether request is a load balancer's OPTIONS /readyz, and no CORS preflight.
func isReadinessCheck(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.URL.Path == "/readyz" &&
		request.Header.Get("Access-Control-Request-Method") == ""
}

// Serve accepts connections on listener. It returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	listener = meteredListener{listener, s.config.Scheduler}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.followRequestLoad(ctx)
	var err error
	if s.config.TLS != nil {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown stops accepting, ends long polls, and lets other requests finish
// until ctx is done. It then closes all connections.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.httpServer.Shutdown(ctx) != nil {
		defer s.connections.cancelRequests()
		return s.httpServer.Close()
	}
	return nil
}
