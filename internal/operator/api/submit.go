package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// maxBufferedUploadSize limits the bytes of all batch requests in progress.
const maxBufferedUploadSize = 64 << 20

// minChargedLineSize is the size of a valid line of a batch. A shorter one has a result too, so it costs as much.
const minChargedLineSize = protocol.SubmissionSize * 4 / 3

// expectedReceiptSize is the JSON of a receipt from nine operators, with the path in a full batch.
const expectedReceiptSize = 2200

// maxReplyDelay is just above the backend's own timeout for a submission.
const maxReplyDelay = 2200 * time.Millisecond

// maxExtendedReplyDelay is the same limit for a submission whose acks are known to be due.
const maxExtendedReplyDelay = 2800 * time.Millisecond

const promisedReplyTime = 3 * time.Second

// utf16Pattern matches the start of base64 in UTF-16, with or without the two bytes of a byte order mark.
var utf16Pattern = regexp.MustCompile(`(?s)^.{0,3}([^\x00]\x00){4}`)

var errNotBase64 = wire.NewProblem(wire.CodeInvalidSubmission, "the line is not base64; expected one base64 submission a line")

// compressResponse applies gzip if the client accepts it. The receipts of one request share
// their acks and most of their paths, so they shrink to a tenth and take fewer round trips.
var compressResponse, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))

func (s *Server) serveSubmission(writer http.ResponseWriter, request *http.Request) error {
	startTime := time.Now()
	body, err := receiveBody(writer, request, request.Body, wire.MaxSubmissionBodySize)
	if err != nil {
		return err
	}
	ctx, cancel := limitReplyTime(request.Context(), time.Since(startTime))
	defer cancel()
	result := s.submitAll(ctx, [][]byte{body})[0]
	if result.Problem != nil {
		return result.Problem
	}
	writeAppendedJSON(writer, result.Receipt.AppendJSON)
	return nil
}

func (s *Server) serveBatch(writer http.ResponseWriter, request *http.Request) error {
	startTime := time.Now()
	source := &budgetReader{source: request.Body, budget: s.uploadBudget, clientKey: GetClientKey(request.Context())}
	defer source.releaseBudget()
	body, err := receiveBody(writer, request, source, wire.MaxBatchBodySize)
	if err != nil {
		return err
	}
	ctx, cancel := limitReplyTime(request.Context(), time.Since(startTime))
	defer cancel()
	submissions, err := runLocked(ctx, s.batchLocks, func() ([][]byte, error) { return parseBatch(body) })
	if err != nil {
		return err
	}
	if err := source.chargeBytes(max(0, len(submissions)*minChargedLineSize-len(body))); err != nil {
		return err
	}
	response := wire.BatchResponse{Results: s.submitAll(ctx, submissions)}
	// The compressor has a megabyte of state, so it must not wait for a slow reader.
	encoded, err := runLocked(request.Context(), s.batchLocks, func() ([]byte, error) {
		buffered := &bufferedWriter{header: writer.Header()}
		appendJSON := func(text []byte) []byte {
			return response.AppendJSON(slices.Grow(text, len(submissions)*expectedReceiptSize))
		}
		compressResponse(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writeAppendedJSON(writer, appendJSON)
		}))(buffered, request)
		return buffered.Bytes(), nil
	})
	if err == nil {
		writeBody(writer, http.StatusOK, jsonContentType, encoded)
	}
	return err
}

// bufferedWriter collects the body of a response with status 200.
type bufferedWriter struct {
	bytes.Buffer
	header http.Header
}

func (w *bufferedWriter) Header() http.Header { return w.header }
func (w *bufferedWriter) WriteHeader(int)     {}

// limitReplyTime starts the wait for receipts when a request has arrived, so that it includes every queue. The
// uploadTime of its body counts too, unless that leaves no lateReplyTimeout within the promised time.
func limitReplyTime(ctx context.Context, uploadTime time.Duration) (context.Context, context.CancelFunc) {
	if uploadTime+lateReplyTimeout >= promisedReplyTime {
		uploadTime = 0
	}
	timeout := max(maxReplyDelay-uploadTime, lateReplyTimeout)
	ctx, cancelLate := withReplyTimeout(ctx)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, replyTimeoutError{max(0, maxExtendedReplyDelay-uploadTime-timeout)})
	return ctx, func() { cancel(); cancelLate() }
}

// replyTimeoutError is the cause of the timeout that limitReplyTime sets.
type replyTimeoutError struct{ maxExtension time.Duration }

func (replyTimeoutError) Error() string { return "the wait for receipts has timed out" }

// GetReplyExtension returns how long a Backend.Submit call may still wait for acks that are due, once its ctx is done.
func GetReplyExtension(ctx context.Context) time.Duration {
	cause, _ := errors.AsType[replyTimeoutError](context.Cause(ctx))
	return cause.maxExtension
}

// submitAll returns a result for each submission. Only those that parse reach the backend.
func (s *Server) submitAll(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	results := make([]wire.SubmitResult, len(submissions))
	var parsed [][]byte
	var parsedIndexes []int
	for index, encoded := range submissions {
		if encoded == nil {
			results[index].Problem = errNotBase64
		} else if _, err := protocol.ParseSubmission(encoded); err != nil {
			results[index].Problem = wire.NewProblem(wire.CodeInvalidSubmission, "%v", err)
		} else {
			parsed, parsedIndexes = append(parsed, encoded), append(parsedIndexes, index)
		}
	}
	if len(parsed) == 0 {
		return results
	}
	for i, result := range s.submitAndCount(ctx, parsed) {
		if result.Problem != nil {
			problem := *result.Problem
			problem.SubmissionID = (*protocol.Submission)(parsed[i]).ID(s.config.Network.ID).String()
			result.Problem = &problem
		}
		results[parsedIndexes[i]] = result
	}
	return results
}

// parseBatch decodes one base64 submission a line, and returns nil for any other line. Its errors are problems.
func parseBatch(body []byte) ([][]byte, error) {
	var submissions [][]byte
	// A NUL byte spoils only its line, unless it is part of UTF-16, which ReadLines decodes or explains.
	hasByteOrderMark := bytes.HasPrefix(body, []byte{0xff, 0xfe}) || bytes.HasPrefix(body, []byte{0xfe, 0xff})
	if bytes.IndexByte(body, 0) >= 0 && !hasByteOrderMark && !utf16Pattern.Match(body) {
		body = bytes.ReplaceAll(body, []byte{0}, []byte("!"))
	}
	err := textfile.ReadLines(bytes.NewReader(body), wire.MaxBatchBodySize, func(lineNumber int, line []byte) error {
		if len(submissions) == wire.MaxBatchCount {
			return wire.NewProblem(wire.CodeTooLarge, "the batch has more than %d submissions", wire.MaxBatchCount)
		}
		encoded, err := base64.StdEncoding.AppendDecode(nil, line)
		if err != nil {
			encoded = nil
		}
		submissions = append(submissions, encoded)
		return nil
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

// receiveBody is readBody, and permits the reuse of the connection if the body is complete. On a
// reusable connection, net/http would hold a response back until the rest of the body has arrived.
func receiveBody(writer http.ResponseWriter, request *http.Request, source io.Reader, maxSize int64) ([]byte, error) {
	body, err := readBody(request, source, maxSize)
	if err == nil {
		writer.Header().Del("Connection")
	}
	return body, err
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
	if err := r.chargeBytes(size); err != nil {
		return 0, err
	}
	return size, err
}

func (r *budgetReader) chargeBytes(size int) error {
	if !r.budget.tryAcquire(r.clientKey, size) {
		return wire.NewProblem(wire.CodeOverloaded, "too many batches are in progress")
	}
	r.chargedSize += size
	return nil
}

func (r *budgetReader) releaseBudget() { r.budget.release(r.clientKey, r.chargedSize) }
