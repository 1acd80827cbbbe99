package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool"
)

// ErrNotOnWorkers makes a worker pass a request to its coordinator, which has the file or knows why it cannot be served.
var ErrNotOnWorkers = errors.New("the workers cannot serve the file")

// WorkerDownloads reads from the workers of a pool. Its only error is ErrNotOnWorkers.
type WorkerDownloads interface {
	RoundFiles
	// IsMixing reports, without blocking, whether a round is between its cutoff and its publication.
	IsMixing() bool
}

// WorkerBackend is the worker process behind NewWorkerServer. Its methods are called concurrently.
type WorkerBackend interface {
	// Submit is that of Backend.
	Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult
	// CheckReadiness returns the problem that keeps this worker from taking submissions, or nil.
	CheckReadiness() *wire.Problem
	// GetLayout returns the worker's latest layout, or nil.
	GetLayout() *pool.Layout
	WorkerDownloads
}

var errNoCoordinator = wire.NewProblem(wire.CodeRecovering, "this worker cannot reach the API of its coordinator")

// NewWorkerServer returns the API of a pool's worker. It answers submissions and lookups, serves the files that workers
// hold, and passes all other requests to the API at coordinatorURL. It ignores the Backend and the paths of config.
func NewWorkerServer(config Config, backend WorkerBackend, coordinatorURL *url.URL) *Server {
	s := newServer(config)
	s.submit, s.files, s.isMixing = backend.Submit, backend, backend.IsMixing
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(coordinatorURL)
			// The coordinator then shares its limits among the clients, if it trusts this worker.
			request.Out.Header.Set("X-Forwarded-For", findClientAddress(request.In, config.TrustedProxies).String())
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: s.config.MaxConnections, IdleConnTimeout: idleTimeout / 2, DisableCompression: true},
		ErrorLog:     s.httpServer.ErrorLog,
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writeProblem(writer, errNoCoordinator) },
	}
	forward := func(writer http.ResponseWriter, request *http.Request) {
		for name := range commonHeader {
			writer.Header().Del(name)
		}
		proxy.ServeHTTP(renewingWriter{writer}, request)
	}
	s.addRoutes(route{http.MethodPost, "/v1/submissions", s.serveSubmission})
	s.addRoutes(route{http.MethodPost, "/v1/submissions/batch", s.serveBatch})
	s.addLookupRoute(backend.GetLayout, forward)
	s.addRoutes(route{http.MethodGet, inputsPath, serveOrForward(s.serveInputIDs, forward)})
	s.addRoutes(route{http.MethodGet, outputsPath, serveOrForward(s.serveOutputs, forward)})
	s.addRoutes(route{http.MethodGet, transcriptFilePath, serveOrForward(s.serveTranscriptFile, forward)})
	s.addRoutes(route{http.MethodGet, "/healthz", s.serveHealth})
	s.addRoutes(route{http.MethodGet, "/readyz", func(writer http.ResponseWriter, request *http.Request) error {
		if problem := backend.CheckReadiness(); problem != nil {
			return problem
		}
		forward(writer, request)
		return nil
	}})
	s.mux.HandleFunc("/", forward)
	return s
}

// serveOrForward calls forward if serve fails with ErrNotOnWorkers. The request then waits only for the rest of its time.
func serveOrForward(
	serve func(http.ResponseWriter, *http.Request) error, forward http.HandlerFunc,
) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, request *http.Request) error {
		start := time.Now()
		if err := serve(writer, request); !errors.Is(err, ErrNotOnWorkers) {
			return err
		}
		query := request.URL.Query()
		if wait, err := time.ParseDuration(query.Get("wait")); err == nil {
			query.Set("wait", max(0, min(wait, wire.MaxWait)-time.Since(start)).String())
			request = request.Clone(request.Context())
			request.URL.RawQuery = query.Encode()
		}
		forward(writer, request)
		return nil
	}
}

// renewingWriter gives each write its own timeout, since a long poll or a download outlasts writeTimeout.
type renewingWriter struct{ http.ResponseWriter }

func (w renewingWriter) renewDeadline() {
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
}

func (w renewingWriter) WriteHeader(status int) {
	w.renewDeadline()
	w.ResponseWriter.WriteHeader(status)
}

func (w renewingWriter) Write(data []byte) (int, error) {
	w.renewDeadline()
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w renewingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
