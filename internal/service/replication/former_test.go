package replication

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/resumable"
	"petrel.example/petrel/protocol"
)

func TestOnlyTheRequestedRangeOfAFormerOperatorIsStored(t *testing.T) {
	respondWith := func(status int, body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			if status >= 400 && body != "" {
				writer.Header().Set("Content-Type", wire.ProblemContentType)
			}
			writer.WriteHeader(status)
			io.WriteString(writer, body)
		}
	}
	for name, test := range map[string]struct {
		handler         http.HandlerFunc
		expectedErr     error
		expectedContent string
	}{
		"range": {func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("0123456789"))
		}, nil, "\x00\x00234"},
		"short range":   {respondWith(http.StatusPartialContent, "23"), bulk.ErrSourceFailed, ""},
		"long range":    {respondWith(http.StatusPartialContent, "2345"), bulk.ErrRefused, ""},
		"ignored range": {respondWith(http.StatusOK, "012"), bulk.ErrRefused, ""},
		"pruned":        {respondWith(http.StatusGone, `{"code": "pruned"}`), bulk.ErrRefused, ""},
		"proxy failure": {respondWith(http.StatusBadGateway, ""), bulk.ErrSourceFailed, ""},
		"no answer":     {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, errSlowPeer, ""},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(test.handler)
			defer server.Close()
			target := cryptotest.Must(os.Create(filepath.Join(t.TempDir(), "target")))
			defer target.Close()
			former := source{round: 1, requestTimeout: longRequestTimeout, former: &protocol.Operator{APIURL: server.URL}}
			if test.expectedErr == errSlowPeer {
				former.requestTimeout = 50 * time.Millisecond
			}
			err := former.requestFormerPart(t.Context(), protocol.InputsFile, target, resumable.Piece{Offset: 2, Size: 3})
			content := cryptotest.Must(os.ReadFile(target.Name()))
			if !errors.Is(err, test.expectedErr) || !bytes.Equal(content, []byte(test.expectedContent)) {
				t.Errorf("stored %q with error %v, expected %q with error %v", content, err, test.expectedContent, test.expectedErr)
			}
		})
	}
}
