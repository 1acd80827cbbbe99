// Package httpcall sends HTTP requests whose bodies fit into memory. It follows no redirect.
package httpcall

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// Request describes one call.
type Request struct {
	Method, URL string
	Body        []byte
	// MaxResponseSize is the number of bytes after which Send stops reading the response body.
	MaxResponseSize int64
	// ExpectedStatuses, unless empty, makes any other status an error.
	ExpectedStatuses []int
}

// Response is a response whose body has been read and closed.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

// Send sends request through transport. Only ctx limits its duration.
func Send(ctx context.Context, transport http.RoundTripper, request Request) (Response, error) {
	outgoing, err := http.NewRequestWithContext(ctx, request.Method, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return Response{}, err
	}
	// Unlike RoundTrip, a client sends the credentials of the URL.
	client := http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(outgoing)
	if err != nil {
		return Response{}, errors.Unwrap(err) // The outer error repeats the method and the URL.
	}
	defer response.Body.Close()
	if expected := request.ExpectedStatuses; len(expected) > 0 && !slices.Contains(expected, response.StatusCode) {
		return Response{}, fmt.Errorf("HTTP status %d, expected %d", response.StatusCode, expected[0])
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, request.MaxResponseSize))
	return Response{response.StatusCode, response.Header, body}, err
}
