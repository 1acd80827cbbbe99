package api

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
)

const (
	jsonContentType   = "application/json"
	textContentType   = "text/plain; charset=utf-8"
	binaryContentType = "application/octet-stream"
)

// maxUnsentDocumentSize limits the bytes of the documents that wait for their clients to read them.
const maxUnsentDocumentSize = 32 << 20

var (
	errNoSuchPath      = wire.NewProblem(wire.CodeNotFound, "no such path")
	errQueueTimeout    = wire.NewProblem(wire.CodeOverloaded, "the request timed out in a queue")
	errUnreadResponses = wire.NewProblem(wire.CodeOverloaded, "too many responses to this client are unread")
)

// convertError returns the problem for a handler's error. It never discloses
// the text of a backend error, which can hold file paths.
func (s *Server) convertError(route route, err error) *wire.Problem {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
		return problem
	}
	switch {
	case errors.Is(err, ErrPruned):
		return wire.NewProblem(wire.CodePruned, "the transcript is past this operator's retention; try another operator or a mirror")
	case errors.Is(err, fs.ErrNotExist):
		return wire.NewProblem(wire.CodeNotFound, "this operator does not hold the resource")
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return errQueueTimeout
	}
	s.config.Logger.Error("API request failed", "route", route.path, "error", err)
	if errno, hasErrno := errors.AsType[syscall.Errno](err); hasErrno && durable.IsLocalFailure(errno) {
		return wire.NewProblem(wire.CodeInternal, "this operator has a local failure: %v; try another operator", errno)
	}
	return wire.NewProblem(wire.CodeInternal, "internal error; try another operator")
}

func writeProblem(writer http.ResponseWriter, problem *wire.Problem) {
	if problem.RetryAfterSeconds > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(problem.RetryAfterSeconds))
	}
	body, _ := json.Marshal(problem) // Strings and integers always encode.
	writeBody(writer, problem.Status, wire.ProblemContentType, append(body, '\n'))
}

func (s *Server) writeJSON(writer http.ResponseWriter, request *http.Request, document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return s.writeDocument(writer, request, body)
}

// writeDocument charges body to the client until it is written. A client
// without an unread document is never refused, whatever the others hold.
func (s *Server) writeDocument(writer http.ResponseWriter, request *http.Request, body []byte) error {
	clientKey := GetClientKey(request.Context())
	if !s.responseBudget.tryAcquireWithMinimum(clientKey, len(body), 1) {
		return errUnreadResponses
	}
	defer s.responseBudget.release(clientKey, len(body))
	writeBody(writer, http.StatusOK, jsonContentType, append(body, '\n'))
	return nil
}

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeAppendedJSON is writeJSON without reflection or garbage, for receipts.
func writeAppendedJSON(writer http.ResponseWriter, appendJSON func([]byte) []byte) {
	buffer := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(buffer)
	*buffer = append(appendJSON((*buffer)[:0]), '\n')
	writeBody(writer, http.StatusOK, jsonContentType, *buffer)
}

// writeStoredDocument writes the result of load, which may read the disk. Each client
// loads one document at a time, so its requests occupy at most one core.
func (s *Server) writeStoredDocument(writer http.ResponseWriter, request *http.Request, load func() ([]byte, error)) error {
	body, err := runLocked(request.Context(), s.documentLocks, load)
	if err != nil {
		return err
	}
	return s.writeDocument(writer, request, body)
}

func writeBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	resetWriteDeadline(writer)
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	writer.Write(body) // An error means that the client is gone.
}

// resetWriteDeadline gives the client writeTimeout to accept the next write.
func resetWriteDeadline(writer http.ResponseWriter) {
	// This fails only on a closed connection, on which the write fails too.
	http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
