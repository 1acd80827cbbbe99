package api

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"petrel.example/petrel/client/wire"
)

// WorkerBackend is the worker process behind NewWorkerServer. Its methods are called concurrently.
type WorkerBackend interface {
	// Submit is that of Backend.
	Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult
	// CheckReadiness returns the problem that keeps this worker from taking submissions, or nil.
	CheckReadiness() *wire.Problem
}

var errNoCoordinator = wire.NewProblem(wire.CodeRecovering, "this worker cannot reach the API of its coordinator")

// NewWorkerServer returns the API of a pool's worker. It answers submissions itself, and passes all
// other requests to the API at coordinatorURL. It ignores the Backend and the paths of config.
func NewWorkerServer(config Config, backend WorkerBackend, coordinatorURL *url.URL) *Server {
	s := newServer(config)
	s.submit = backend.Submit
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
