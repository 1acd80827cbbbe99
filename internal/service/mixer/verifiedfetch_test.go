package mixer_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/mixer"
)

type countingReader struct {
	*bytes.Reader
	readSize *atomic.Int64
}

func (r countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readSize.Add(int64(len(buffer)))
	return r.Reader.ReadAt(buffer, offset)
}

// startSource makes the peer serve content and chunkHashes. It returns the number of bytes of content sent so far.
func (f *fixture) startSource(content, chunkHashes []byte) *atomic.Int64 {
	sentSize, uploader := new(atomic.Int64), new(bulk.Uploader)
	f.source = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "-hashes") {
			uploader.ServeContent(response, request, bytes.NewReader(chunkHashes), int64(len(chunkHashes)))
		} else {
			uploader.ServeContent(response, request, countingReader{bytes.NewReader(content), sentSize}, int64(len(content)))
		}
	}))
	f.Cleanup(f.source.Close)
	return sentSize
}

func (f *fixture) newVerifiedFetch(file job.File, source int, content []byte) job.Fetch {
	return job.Fetch{Task: f.newTask(), File: file, Source: source, Hash: contenthash.Sum(content)}
}

// With two workers, the ranges alternate within most chunks.
func TestWrongChunkNamesItsSourceAndIsNotStored(t *testing.T) {
	t.Parallel()
	content, _ := getLargeList()
	chunkHashes, chunkCount := contenthash.HashChunks(content), contenthash.CountChunks(int64(len(content)))
	for _, workers := range [][]pool.Endpoint{{{Weight: 1}}, unevenWorkers} {
		for _, wrongOffset := range []int{0, contenthash.ChunkSize - 1, len(content) / 2, len(content) - 1} {
			f, altered := newPoolFixture(t, poolRowCount, workers...), slices.Clone(content)
			altered[wrongOffset]++
			f.startSource(altered, chunkHashes)
			file := f.newFile(job.ListFile, 3)
			if rejected := expectResult[job.Rejected](f, f.newVerifiedFetch(file, 4, content)); rejected.Operator != 4 {
				t.Errorf("offset %d: operator %d was rejected, expected the source 4", wrongOffset, rejected.Operator)
			}
			sentSize := f.startSource(content, chunkHashes)
			spec := f.newVerifiedFetch(file, 5, content)
			if hash := expectResult[job.Done](f, spec).Hashes[0]; hash != spec.Hash {
				t.Errorf("offset %d: hash %v, expected %v", wrongOffset, hash, spec.Hash)
			}
			// The range of the last chunk has verified all its earlier ones.
			maxSize := int64(chunkCount * contenthash.ChunkSize * 4 / 5)
			if wrongOffset == len(content)-1 && sentSize.Load() > maxSize {
				t.Errorf("the second source sent %d bytes, expected at most %d", sentSize.Load(), maxSize)
			}
		}
	}
}

func TestChunkHashesOfOtherContentNameTheirSource(t *testing.T) {
	f, content, other := newFixture(t), encryptList(), encryptList()
	f.startSource(other, contenthash.HashChunks(other))
	file := f.newFile(job.ListFile, 3)
	if rejected := expectResult[job.Rejected](f, f.newVerifiedFetch(file, 4, content)); rejected.Operator != 4 {
		t.Errorf("operator %d was rejected, expected the source 4", rejected.Operator)
	}
	f.startSource(content, contenthash.HashChunks(content))
	spec := f.newVerifiedFetch(file, 5, content)
	if hash := expectResult[job.Done](f, spec).Hashes[0]; hash != spec.Hash {
		t.Errorf("hash %v, expected %v", hash, spec.Hash)
	}
}

func TestHolderServesTheChunkHashesOfItsCurrentVersion(t *testing.T) {
	holder, receiver := newFixture(t), newFixture(t)
	mux := http.NewServeMux()
	mux.Handle(bulk.Pattern, holder.stores[0])
	receiver.source = httptest.NewServer(mux)
	t.Cleanup(receiver.source.Close)
	file := holder.newFile(job.ListFile, 3)
	for range 2 {
		content := encryptList()
		holder.startSource(content, nil)
		holder.mixer.Start(job.DropFile{Round: 1, File: file})
		receiver.mixer.Start(job.DropFile{Round: 1, File: file})
		expectResult[job.Done](holder, job.Fetch{Task: holder.newTask(), File: file, Source: 3})
		spec := receiver.newVerifiedFetch(file, self, content)
		if hash := expectResult[job.Done](receiver, spec).Hashes[0]; hash != spec.Hash {
			t.Errorf("%s has the hash %v, expected %v", mixer.DescribeFile(file), hash, spec.Hash)
		}
	}
}
