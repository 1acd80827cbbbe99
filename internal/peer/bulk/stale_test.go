package bulk

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/platform/extent"
)

// longRunFileSize gives a download runs of maxRunLength pieces.
const longRunFileSize = maxRunLength * minRunCount * pieceSize

// countServedBytes returns the size of what store sends of testName before it blocks. It requires a synctest bubble.
func countServedBytes(t *testing.T, store *Store) int {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	mux.Handle(Pattern, store)
	path := testName.FormatPath() + "?" + formatQuery(extent.NewSet(0, longRunFileSize))
	mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	return response.Body.Len()
}

// The memory of a missing piece holds bytes of an earlier file.
func TestRunEndsAtTheFirstMissingByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		for _, offset := range []int64{0, 2 * pieceSize} {
			store.openWholeInMemory(testName, longRunFileSize).storeBytes([]byte{1}, offset)
		}
		if size := countServedBytes(t, store); size != pieceHeaderSize+1 {
			t.Errorf("%d bytes were served, expected a piece header and one byte", size)
		}
	})
}

// After a failed read, the pooled buffer holds bytes of an earlier response.
func TestUnreadableRunIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		file := store.openWhole(testName, longRunFileSize)
		file.Write([]byte{1})
		intactSize := countServedBytes(t, store)
		file.storage.(*diskStorage).Truncate(0)
		if size := countServedBytes(t, store); intactSize == 0 || size != 0 {
			t.Errorf("%d bytes were served before the truncation and %d after it, expected some and 0", intactSize, size)
		}
	})
}
