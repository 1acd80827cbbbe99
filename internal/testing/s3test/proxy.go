package s3test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"
)

// Fault is what a Proxy does to a request. The zero value forwards it.
type Fault struct {
	Delay  time.Duration // Before anything else.
	Status int           // The reply, in place of the server's.
	// The connection ends after so many bytes of the body.
	CutRequestAfter, CutResponseAfter int64
	// The first byte of the body is inverted.
	ShouldAlterRequest, ShouldAlterResponse bool
}

// Proxy forwards requests to a server, with faults.
type Proxy struct {
	Endpoint
	selectFault atomic.Pointer[func(*http.Request) Fault]
}

// SetFault applies fault to all later requests.
func (p *Proxy) SetFault(fault Fault) { p.SetFaultSelector(func(*http.Request) Fault { return fault }) }

// SetFaultSelector has selectFault called for all later requests, concurrently. It may block.
func (p *Proxy) SetFaultSelector(selectFault func(*http.Request) Fault) {
	p.selectFault.Store(&selectFault)
}

// StartProxy returns a proxy for e, without faults, that stops when the test ends.
func (e Endpoint) StartProxy(t testing.TB) *Proxy {
	target, _ := url.Parse(e.URL)
	transport := &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 64}
	proxy := new(Proxy)
	proxy.SetFault(Fault{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fault := (*proxy.selectFault.Load())(request)
		select {
		case <-time.After(fault.Delay):
		case <-t.Context().Done():
		}
		if fault.Status != 0 {
			writer.WriteHeader(fault.Status)
			return
		}
		request.Body = damageBody(request.Body, fault.CutRequestAfter, fault.ShouldAlterRequest)
		(&httputil.ReverseProxy{
			// The Host header stays, because the signature covers it.
			Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = target.Scheme, target.Host },
			Transport: transport,
			ModifyResponse: func(response *http.Response) error {
				response.Body = damageBody(response.Body, fault.CutResponseAfter, fault.ShouldAlterResponse)
				return nil
			},
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
			ErrorLog:     log.New(io.Discard, "", 0),
		}).ServeHTTP(writer, request)
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
		transport.CloseIdleConnections()
	})
	proxy.URL = server.URL
	return proxy
}

func damageBody(body io.ReadCloser, cutAfter int64, shouldAlter bool) io.ReadCloser {
	var reader io.Reader = body
	if cutAfter > 0 {
		reader = io.MultiReader(io.LimitReader(body, cutAfter), iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	return &damagedBody{reader, body, shouldAlter}
}

type damagedBody struct {
	reader io.Reader
	io.Closer
	shouldAlter bool
}

func (b *damagedBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	if count > 0 && b.shouldAlter {
		buffer[0], b.shouldAlter = ^buffer[0], false
	}
	return count, err
}
