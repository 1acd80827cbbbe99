package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/s3test"
	"petrel.example/petrel/internal/testing/sample"
)

func TestObjectsAreCheckedOnTheWayToAndFromAnS3Server(t *testing.T) {
	sample.SkipUnlessSelected(t)
	proxy, content := s3test.Start(t).StartProxy(t), make([]byte, 64*contenthash.ChunkSize+5)
	rand.Read(content)
	entry, path := roundrecord.NewManifestEntry("list", content), filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
	local := cryptotest.Must(new(Checker).Open(cryptotest.Must(openLocalFile(path)), entry, func() {}))
	defer local.Close()
	bucket := cryptotest.Must(OpenBucket(BucketSettings{Location: s3test.Location, Variables: proxy.GetVariables()}))

	// A store that acknowledges an upload and drops it, and one that returns other bytes.
	for _, faults := range []map[string]s3test.Fault{
		{"PUT": {Status: http.StatusOK}}, {"GET": {ShouldAlterResponse: true}},
	} {
		proxy.SetFaultSelector(func(request *http.Request) s3test.Fault { return faults[request.Method] })
		if bucket.Upload(t.Context(), 2, local, false) == nil {
			t.Errorf("an upload succeeded with the faults %+v", faults)
		}
	}
	var requestCount atomic.Int64
	proxy.SetFaultSelector(func(*http.Request) s3test.Fault { requestCount.Add(1); return s3test.Fault{} })
	if err := bucket.Upload(t.Context(), 1, local, true); err != nil {
		t.Fatal(err)
	}

	isDamageReported := false
	readRange := func(offset, size int64) ([]byte, error) {
		requestCount.Store(0)
		object := bucket.openObject(t.Context(), 1, entry.Name)
		file, err := new(Checker).Open(object, entry, func() { isDamageReported = true })
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.NewSectionReader(file, offset, size))
	}
	for _, test := range []struct{ offset, size, maxRequestCount int64 }{{0, entry.Size, 8}, {entry.Size - 9, 9, 3}} {
		actual, err := readRange(test.offset, test.size)
		if err != nil || !bytes.Equal(actual, content[test.offset:]) || requestCount.Load() > test.maxRequestCount {
			t.Errorf("%+v: %d bytes in %d requests, %v", test, len(actual), requestCount.Load(), err)
		}
	}
	for _, fault := range []s3test.Fault{{Status: http.StatusForbidden}, {CutResponseAfter: 5000}} {
		proxy.SetFault(fault)
		if _, err := readRange(0, entry.Size); !errors.Is(err, ErrUnreachable) || isDamageReported {
			t.Errorf("%+v: error %v, damage reported: %t", fault, err, isDamageReported)
		}
	}
	proxy.SetFault(s3test.Fault{ShouldAlterResponse: true})
	if actual, err := readRange(0, entry.Size); len(actual) > 0 || err == nil || !isDamageReported {
		t.Errorf("%d altered bytes, error %v, damage reported: %t", len(actual), err, isDamageReported)
	}
}
