package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// callbackWriter calls onWrite while a response is unread.
type callbackWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w callbackWriter) Write(data []byte) (int, error) { w.onWrite(); return len(data), nil }

func TestUnreadDocumentsBlockOnlyTheirOwnClient(t *testing.T) {
	server := &Server{responseBudget: newFairBudget(100)}
	write := func(clientKey string, onWrite func()) error {
		request := new(http.Request).WithContext(withClientKey(t.Context(), clientKey))
		return server.writeDocument(callbackWriter{httptest.NewRecorder(), onWrite}, request, make([]byte, 60))
	}
	for range 2 {
		if err := write("first", func() {
			if own, other := write("first", func() {}), write("second", func() {}); own != errUnreadResponses || other != nil {
				t.Errorf("error %v for the same client and %v for another", own, other)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}
