package objectstore

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

// earlyTransport answers without reading the body of the request.
type earlyTransport struct {
	err  error
	body io.Reader
}

func (t *earlyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.body = request.Body
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, t.err
}

func TestFinishedAttemptReadsNoMoreOfTheBody(t *testing.T) {
	for _, transport := range []*earlyTransport{{}, {err: io.ErrUnexpectedEOF}} {
		content := strings.NewReader("content")
		request := &http.Request{Method: http.MethodPut, Body: io.NopCloser(content)}
		if response, err := (bodyReleasingTransport{transport}).RoundTrip(request); err == nil {
			response.Body.Close()
		}
		if _, err := io.ReadAll(transport.body); !errors.Is(err, http.ErrBodyReadAfterClose) || content.Len() != int(content.Size()) {
			t.Errorf("after the error %v, a late read gives %v and leaves %d bytes, expected all", transport.err, err, content.Len())
		}
	}
}
