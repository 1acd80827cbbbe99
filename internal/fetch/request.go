// Package fetch reads untrusted URLs and files within limits of size and time, and classifies the
// failures as a refusal, an unreachable server, an invalid response or a fault of this machine.
package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"mime"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/proxy"
)

const (
	// StallTimeout ends a request that receives no byte for this long.
	StallTimeout = 20 * time.Second
	// MinBytesPerSecond ends a response that trickles.
	MinBytesPerSecond = 4 << 10
	// maxUntrackedBodySize is the largest request body that net/http may send together with the headers.
	maxUntrackedBodySize = 4 << 10
	maxProblemSize       = 16 << 10
)

var (
	// ErrOversize comes with ErrInvalidResponse for a body above Request.MaxSize.
	ErrOversize = errors.New("the body exceeds")
	ErrStalled  = errors.New("the response stalled")
	// errOtherFile answers If-Match. It is no fault, because transcripts can differ between operators.
	errOtherFile = errors.New("the server holds another file of that name")
)

// NewTransport returns the default transport, which uses the proxy of the environment or fails.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:               proxy.NewSelector(),
		DialContext:         newDialLimiter().dialContext,
		ForceAttemptHTTP2:   true,
		MaxIdleConnsPerHost: 2048,             // HTTP/1.1 needs a connection for each request in progress.
		IdleConnTimeout:     50 * time.Second, // Below the operators' idle timeout.
		TLSHandshakeTimeout: StallTimeout,
		// Cancelling a request leaves its HTTP/2 connection open, so only a ping finds a dead one.
		HTTP2: &http.HTTP2Config{SendPingTimeout: StallTimeout / 2, PingTimeout: StallTimeout / 4},
	}
}

// NewHTTPClient returns a client that follows no redirect, because a redirect
// would let one operator direct requests to any host.
func NewHTTPClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error {
		return http.ErrUseLastResponse
	}}
}

// Request is a GET request, or a POST request if it has a body.
type Request struct {
	URL         string
	Header      http.Header
	ContentType string
	Body        []byte
	Wait        time.Duration // How long the server may hold a long poll.
	MaxSize     int64         // The size limit of the response body.
	// OnUpload, if set, is called whenever the connection has taken another part of a large body.
	OnUpload func()
}

// Send copies the body of a successful response to destination. Apart from destination's errors,
// it returns a *wire.Problem, a *LocalError, ErrUnreachable, ErrInvalidResponse or errOtherFile.
func Send(ctx context.Context, httpClient *http.Client, request Request, destination io.Writer) error {
	if mirror, isMirror := httpClient.Transport.(*mirrorTransport); isMirror {
		return mirror.retryRefusals(ctx, func() error { return sendRequestOnce(ctx, httpClient, request, destination) })
	}
	err := sendRequestOnce(ctx, httpClient, request, destination)
	// A proxy can count the short wait of a download toward its limit on long polls.
	if plainURL, _, hasWait := strings.Cut(request.URL, "?wait="); hasWait && request.Wait == 0 &&
		GetProblemCode(err) == wire.CodeOverloaded {
		request.URL = plainURL
		return sendRequestOnce(ctx, httpClient, request, destination)
	}
	return err
}

func sendRequestOnce(ctx context.Context, httpClient *http.Client, request Request, destination io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(request.Wait+StallTimeout, func() { cancel(ErrStalled) })
	defer watchdog.Stop()

	method := http.MethodGet
	if request.Body != nil {
		method = http.MethodPost
	}
	outgoing, err := http.NewRequestWithContext(ctx, method, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return NewUnreachableError(err)
	}
	maps.Copy(outgoing.Header, request.Header)
	if request.Body != nil {
		outgoing.Header.Set("Content-Type", request.ContentType)
		// An empty key is not sent, but lets net/http resend on a connection that was closed while idle.
		outgoing.Header["Idempotency-Key"] = nil
	}
	if len(request.Body) > maxUntrackedBodySize {
		outgoing.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(&uploadReader{bytes.NewReader(request.Body), watchdog, time.Now(),
				request.OnUpload}), nil
		}
		outgoing.Body, _ = outgoing.GetBody()
	}
	response, err := httpClient.Do(outgoing.WithContext(context.WithValue(ctx, requestURLKey{}, outgoing.URL)))
	if err != nil {
		return classifyTransportError(err)
	}
	defer response.Body.Close()
	expectedStatus := http.StatusOK
	if request.Header.Get("Range") != "" {
		expectedStatus = http.StatusPartialContent
	}
	if response.StatusCode == http.StatusPreconditionFailed && request.Header.Get("If-Match") != "" {
		return errOtherFile
	} else if response.StatusCode == http.StatusOK && expectedStatus != http.StatusOK {
		return newRangeIgnoredError(response)
	} else if response.StatusCode != expectedStatus {
		return parseErrorResponse(response)
	}
	if getMediaType(response) == "text/html" {
		return NewInvalidResponseError("HTTP 200 with an HTML page, probably from a proxy")
	}
	body := &responseReader{source: response.Body, watchdog: watchdog, start: time.Now(), maxSize: request.MaxSize}
	_, err = io.Copy(destination, body)
	return err
}

// Body returns the body of a 200 response.
func Body(ctx context.Context, httpClient *http.Client, request Request) ([]byte, error) {
	var body bytes.Buffer
	err := Send(ctx, httpClient, request, &body)
	return body.Bytes(), err
}

// NewUnreachableError wraps err in ErrUnreachable, without the URL.
func NewUnreachableError(err error) error {
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		err = urlError.Err // The URL can hold a submission ID.
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, err)
}

// classifyTransportError separates the failures of this machine and its proxy from those of an operator.
func classifyTransportError(err error) error {
	if errors.Is(err, ErrInvalidResponse) { // A refused redirect.
		return errors.Unwrap(err)
	} else if errors.Is(err, proxy.ErrInvalidSetting) {
		return &LocalError{errors.Unwrap(err)} // The outer error holds the URL.
	}
	operation, isOperation := errors.AsType[*net.OpError](err)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) ||
		(isOperation && operation.Op == "proxyconnect" && !errors.Is(err, errHostSilent)) {
		return &LocalError{NewUnreachableError(err)}
	}
	return NewUnreachableError(err)
}

func getMediaType(response *http.Response) string {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	return mediaType
}

// parseErrorResponse returns the error for a response with an unexpected status.
func parseErrorResponse(response *http.Response) error {
	var problem wire.Problem
	if getMediaType(response) == wire.ProblemContentType &&
		json.NewDecoder(io.LimitReader(response.Body, maxProblemSize)).Decode(&problem) == nil {
		problem.Status = response.StatusCode
		if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
			problem.RetryAfterSeconds = seconds
		}
		if problem.IsValid() {
			return &problem
		}
	}
	switch status := response.StatusCode; {
	case status >= 500 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout:
		return &refusalError{status, parseRetryAfter(response.Header)}
	case status >= 300 && status < 400:
		return NewInvalidResponseError("HTTP %d: redirects are not followed", status)
	case status == http.StatusNotFound:
		return NewInvalidResponseError("HTTP %d: %w", status, fs.ErrNotExist)
	case status == http.StatusForbidden:
		return NewInvalidResponseError("HTTP %d: %w", status, errForbidden)
	default:
		return NewInvalidResponseError("HTTP %d", status)
	}
}

// responseReader enforces the size limit and the minimum rate of a response body.
type responseReader struct {
	source        io.Reader
	watchdog      *time.Timer
	start         time.Time
	size, maxSize int64
}

func (r *responseReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if r.size += int64(size); r.size > r.maxSize {
		return 0, NewInvalidResponseError("%w %d bytes", ErrOversize, r.maxSize)
	}
	extendWatchdog(r.watchdog, r.start, r.size)
	if err != nil && err != io.EOF {
		err = NewUnreachableError(err)
	}
	return size, err
}

// extendWatchdog restarts watchdog, less the time by which a transfer of size bytes since start is behind
// MinBytesPerSecond.
func extendWatchdog(watchdog *time.Timer, start time.Time, size int64) {
	lag := time.Since(start) - time.Duration(size/MinBytesPerSecond)*time.Second
	watchdog.Reset(StallTimeout - max(lag, 0))
}

// uploadReader reports the progress of a request body.
type uploadReader struct {
	source   *bytes.Reader
	watchdog *time.Timer
	start    time.Time
	onUpload func()
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	extendWatchdog(r.watchdog, r.start, r.source.Size()-int64(r.source.Len()))
	if r.onUpload != nil {
		r.onUpload()
	}
	return size, err
}
