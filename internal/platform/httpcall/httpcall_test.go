package httpcall

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestSendLimitsTheBodyAndFollowsNoRedirect(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/moved" {
			http.Redirect(writer, request, "/", http.StatusTemporaryRedirect)
			return
		}
		io.Copy(writer, request.Body)
	}))
	defer server.Close()
	transport := server.Client().Transport
	request := Request{Method: http.MethodPut, URL: server.URL, Body: []byte("abcdef"), MaxResponseSize: 4, ExpectedStatuses: []int{http.StatusOK}}
	if response, err := Send(t.Context(), transport, request); err != nil || string(response.Body) != "abcd" {
		t.Errorf("body %q and error %v, expected the first 4 bytes", response.Body, err)
	}
	request.URL += "/moved"
	const expected = "HTTP status 307, expected 200"
	if _, err := Send(t.Context(), transport, request); err == nil || err.Error() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
	request.ExpectedStatuses = nil
	if response, err := Send(t.Context(), transport, request); err != nil || response.Header.Get("Location") != "/" {
		t.Errorf("response %+v and error %v, expected the redirect", response, err)
	}
}
