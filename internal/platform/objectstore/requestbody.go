package objectstore

import (
	"io"
	"net/http"
	"sync"
)

// bodyReleasingTransport ends all reads of a request's body before the request can be repeated. net/http may go on
// reading after an error or an early response, whereas minio rewinds the same reader for its next attempt.
type bodyReleasingTransport struct{ transport http.RoundTripper }

func (t bodyReleasingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return t.transport.RoundTrip(request)
	}
	body := &releasableBody{ReadCloser: request.Body}
	request = request.Clone(request.Context())
	request.Body = body
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		body.release()
		return nil, err
	}
	// An earlier release would close the connection, and could cut the server's reason off.
	response.Body = releasingBody{response.Body, body}
	return response, nil
}

// releasableBody is the body of a request.
type releasableBody struct {
	io.ReadCloser
	mutex      sync.Mutex
	isReleased bool
}

func (b *releasableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isReleased {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.ReadCloser.Read(buffer)
}

// release waits for a running Read, and makes later ones fail.
func (b *releasableBody) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
}

// releasingBody is the body of a response.
type releasingBody struct {
	io.ReadCloser
	requestBody *releasableBody
}

func (b releasingBody) Close() error {
	defer b.requestBody.release()
	return b.ReadCloser.Close()
}
