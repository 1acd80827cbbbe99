package api

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"io"
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// maxBufferedUploadSize limits the bytes of all batch requests in progress.
const maxBufferedUploadSize = 64 << 20

// compressResponse applies gzip if the client accepts it. The receipts of one request share
// their acks and most of their paths, so they shrink to a tenth and take fewer round trips.
var compressResponse, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))

func (s *Server) serveSubmission(writer http.ResponseWriter, request *http.Request) error {
	body, err := readBody(request, request.Body, wire.MaxSubmissionBodySize)
	if err != nil {
		return err
	}
	result := s.submitAll(request, [][]byte{body})[0]
	if result.Problem != nil {
		return result.Problem
	}
	writeAppendedJSON(writer, result.Receipt.AppendJSON)
	return nil
}

func (s *Server) serveBatch(writer http.ResponseWriter, request *http.Request) error {
	source := &budgetReader{source: request.Body, budget: s.uploadBudget, clientKey: GetClientKey(request.Context())}
	defer source.releaseBudget()
	body, err := readBody(request, source, wire.MaxBatchBodySize)
	if err != nil {
		return err
	}
	submissions, err := parseBatch(body)
	if err != nil {
		return err
	}
	response := wire.BatchResponse{Results: s.submitAll(request, submissions)}
	compressResponse(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writeAppendedJSON(writer, response.AppendJSON) }))(writer, request)
	return nil
}

// submitAll returns a result for each submission. Only those that parse reach the backend.
func (s *Server) submitAll(request *http.Request, submissions [][]byte) []wire.SubmitResult {
	results := make([]wire.SubmitResult, len(submissions))
	var parsed [][]byte
	var parsedIndexes []int
	for index, encoded := range submissions {
		if _, err := protocol.ParseSubmission(encoded); err != nil {
			results[index].Problem = wire.NewProblem(wire.CodeInvalidSubmission, "%v", err)
		} else {
			parsed, parsedIndexes = append(parsed, encoded), append(parsedIndexes, index)
		}
	}
	if len(parsed) == 0 {
		return results
	}
	ctx, cancel := withReplyTimeout(request.Context())
	defer cancel()
	for i, result := range s.backend.Submit(ctx, parsed) {
		if result.Problem != nil {
			problem := *result.Problem
			problem.SubmissionID = (*protocol.Submission)(parsed[i]).ID(s.config.Network.ID).String()
			result.Problem = &problem
		}
		results[parsedIndexes[i]] = result
	}
	return results
}

// parseBatch decodes one base64 submission a line. Its errors are problems.
func parseBatch(body []byte) ([][]byte, error) {
	var submissions [][]byte
	err := textfile.ReadLines(bytes.NewReader(body), wire.MaxBatchBodySize, func(lineNumber int, line []byte) error {
		if len(submissions) == wire.MaxBatchCount {
			return wire.NewProblem(wire.CodeTooLarge, "the batch has more than %d submissions", wire.MaxBatchCount)
		}
		encoded, err := base64.StdEncoding.AppendDecode(nil, line)
		submissions = append(submissions, encoded)
		return err
	})
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
		return nil, problem
	} else if err != nil {
		return nil, wire.NewProblem(wire.CodeInvalidSubmission, "%v; expected one base64 submission a line", err)
	} else if len(submissions) == 0 {
		return nil, wire.NewProblem(wire.CodeInvalidSubmission, "the batch is empty; expected one base64 submission a line")
	}
	return submissions, nil
}

// readBody reads the body of request from source. Its errors are problems.
func readBody(request *http.Request, source io.Reader, maxSize int64) ([]byte, error) {
	if request.ContentLength <= maxSize {
		var body []byte
		var err error
		// Only a small body gets its memory before it has arrived.
		if size := request.ContentLength; size >= 0 && size <= wire.MaxSubmissionBodySize {
			body = make([]byte, size)
			_, err = io.ReadFull(source, body)
		} else {
			body, err = io.ReadAll(io.LimitReader(source, maxSize+1))
		}
		if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
			return nil, problem
		} else if err != nil {
			return nil, wire.NewProblem(wire.CodeInvalidRequest, "the request body is truncated or took more than %v", readTimeout)
		} else if int64(len(body)) <= maxSize {
			return body, nil
		}
	}
	return nil, wire.NewProblem(wire.CodeTooLarge, "the request body exceeds %d bytes", maxSize)
}

// budgetReader charges bytes to a shared budget as they arrive, so that a client
// cannot reserve the budget by announcing a body that it never sends.
type budgetReader struct {
	source      io.Reader
	budget      *fairBudget
	clientKey   string
	chargedSize int
}

func (r *budgetReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if !r.budget.tryAcquire(r.clientKey, size) {
		return 0, wire.NewProblem(wire.CodeOverloaded, "too many batches are in progress")
	}
	r.chargedSize += size
	return size, err
}

func (r *budgetReader) releaseBudget() { r.budget.release(r.clientKey, r.chargedSize) }
