package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
)

const (
	maxRedirectCount = 5
	// Without Retry-After, the delay after a refusal doubles within these limits.
	minRefusalDelay, maxRefusalDelay = 50 * time.Millisecond, time.Second
	// serverErrorTimeout limits the retries after a 5xx without Retry-After. That is an outage, or the rate limit
	// of nginx or S3.
	serverErrorTimeout = 2 * time.Second
)

// mirrorTransport marks the client of a mirror, and holds the state of that mirror's rate limit.
type mirrorTransport struct {
	http.RoundTripper
	retryTimeout time.Duration
	// retryTurn lets refused requests retry one at a time and in order, so that none starves.
	retryTurn *semaphore.Weighted
	// lastRetrySuccess restarts the timeouts of the requests that wait for their turn.
	lastRetrySuccess atomic.Pointer[time.Time]
}

// NewMirrorClient returns a client for a static web server that the user has named. It follows redirects, and Send
// retries what the server refuses with 429 or Retry-After, until no retry has succeeded for retryTimeout.
func NewMirrorClient(transport http.RoundTripper, retryTimeout time.Duration) *http.Client {
	mirror := &mirrorTransport{RoundTripper: transport, retryTimeout: retryTimeout, retryTurn: semaphore.NewWeighted(1)}
	mirror.lastRetrySuccess.Store(new(time.Time))
	return &http.Client{Transport: mirror, CheckRedirect: checkMirrorRedirect}
}

// checkMirrorRedirect keeps a mirror from downgrading a request, or directing it to a plain HTTP service elsewhere.
func checkMirrorRedirect(next *http.Request, earlier []*http.Request) error {
	next.Header.Del("Referer") // It would pass an access token in the query to the next host.
	previous := earlier[len(earlier)-1].URL
	isSameHost := previous.Scheme == "http" && next.URL.Scheme == "http" && next.URL.Hostname() == previous.Hostname()
	if len(earlier) > maxRedirectCount {
		return NewInvalidResponseError("more than %d redirects", maxRedirectCount)
	} else if next.URL.Scheme != "https" && !isSameHost {
		return NewInvalidResponseError("a redirect to %.100q needs HTTPS", next.URL.Scheme+"://"+next.URL.Host)
	}
	return nil
}

// refusalError is a response without a problem document after which the same request can succeed.
type refusalError struct {
	status     int
	retryAfter time.Duration // 0 without a usable Retry-After.
}

func (e *refusalError) Error() string { return fmt.Sprintf("%v: HTTP %d", ErrUnreachable, e.status) }

func (e *refusalError) Unwrap() error { return ErrUnreachable }

// parseRetryAfter reads seconds or a date, which it compares with the server's own clock.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(date.Sub(now), 0)
}

// getRefusal returns nil unless err is a refusal. No byte of a body has been delivered then.
func getRefusal(err error) *refusalError {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem && problem.Code == wire.CodeOverloaded {
		return &refusalError{problem.Status, time.Duration(problem.RetryAfterSeconds) * time.Second}
	}
	refusal, _ := errors.AsType[*refusalError](err)
	return refusal
}

// retryRefusals calls sendRequest until the mirror does not refuse it, or the timeout for that refusal has passed.
func (m *mirrorTransport) retryRefusals(ctx context.Context, sendRequest func() error) error {
	err := sendRequest()
	if getRefusal(err) == nil {
		return err
	}
	firstRefusal, lastRefusal := time.Now(), time.Now()
	if m.retryTurn.Acquire(ctx, 1) != nil {
		return err
	}
	defer m.retryTurn.Release(1)
	if success := *m.lastRetrySuccess.Load(); success.After(firstRefusal) {
		firstRefusal = success
	}
	for delay := minRefusalDelay; getRefusal(err) != nil; delay = retry.GetNextDelay(delay, minRefusalDelay, maxRefusalDelay) {
		refusal, timeout := getRefusal(err), m.retryTimeout
		if refusal.retryAfter == 0 && refusal.status != http.StatusTooManyRequests {
			timeout = min(timeout, serverErrorTimeout)
		}
		wait := max(time.Until(lastRefusal.Add(max(refusal.retryAfter, delay))), 0)
		if time.Since(firstRefusal)+wait > timeout || retry.Sleep(ctx, wait) != nil {
			return err
		}
		err = sendRequest()
		lastRefusal = time.Now()
	}
	m.lastRetrySuccess.Store(new(time.Now()))
	return err
}

// closingTransport closes each connection after one response.
type closingTransport struct{ http.RoundTripper }

func (t closingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Close = true
	return t.RoundTripper.RoundTrip(request)
}

// DisableConnectionReuse returns a client like httpClient whose requests can reach different
// replicas behind a load balancer that assigns whole connections.
func DisableConnectionReuse(httpClient *http.Client) *http.Client {
	if mirror, isMirror := httpClient.Transport.(*mirrorTransport); isMirror {
		return NewMirrorClient(closingTransport{mirror.RoundTripper}, mirror.retryTimeout)
	}
	return NewHTTPClient(closingTransport{httpClient.Transport})
}
