package byzantinetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// observedFile is a work file that a node has opened, to write it or to download it.
type observedFile struct {
	job.File
	node   *node
	stored *bulk.File

	// node.mutex guards these.
	written    []byte   // What the node's own job wrote, after alterFile.
	requesters []string // The addresses of the connections that asked for it, in order.
}

// shareWrite marks, among a node's messages, the moment from which peers can fetch bytes of a share.
type shareWrite struct{ chain protocol.Hash }

func (shareWrite) MessageKind() string { return "test/share-write" }

func (n *node) wrapOutput(file job.File, stored io.Writer) io.Writer {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	observed := &observedFile{File: file, node: n, stored: stored.(*bulk.File)}
	n.files = append(n.files, observed)
	if producer := n.peers[file.Operator]; producer != nil && producer.isPool {
		go n.keepDownload(observed.stored)
	}
	return observed
}

// keepDownload copies a file once it is complete. No hook sees what the workers of its producer write.
func (n *node) keepDownload(file *bulk.File) {
	if file.WaitForSize(context.Background(), file.Size) != nil {
		return // The file was removed.
	}
	content := make([]byte, file.Size)
	if _, err := file.NewReader(context.Background()).ReadAt(content, 0); err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.downloads = append(n.downloads, content)
	}
}

func (f *observedFile) Write(data []byte) (int, error) {
	f.node.mutex.Lock()
	if alter := f.node.behaviour.alterFile; alter != nil {
		data = bytes.Clone(data)
		alter(f.Kind, len(f.written), data)
	}
	if f.written = append(f.written, data...); f.Kind == job.ShareFile {
		f.node.messages = append(f.node.messages, shareWrite{f.Scope})
	}
	f.node.mutex.Unlock()
	return f.stored.Write(data)
}

// findFile returns the newest of the node's files that matches, or nil.
func (n *node) findFile(matches func(*observedFile) bool) *observedFile {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, file := range slices.Backward(n.files) {
		if matches(file) {
			return file
		}
	}
	return nil
}

func (n *node) wrapFileServer(store *bulk.Store) http.Handler {
	n.store = store
	return n
}

// ServeHTTP answers a peer's request for a work file.
func (n *node) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	serve := n.getBehaviour().serveFile
	if serve == nil {
		n.store.ServeHTTP(response, request)
		return
	}
	n.fetchFirstBytes(request.Context(), request.URL.Path)
	var requester int
	file := n.findFile(func(file *observedFile) bool {
		if mixer.GetFileName(1, file.File).FormatPath() != request.URL.Path {
			return false
		}
		if !slices.Contains(file.requesters, request.RemoteAddr) {
			file.requesters = append(file.requesters, request.RemoteAddr)
		}
		requester = slices.Index(file.requesters, request.RemoteAddr)
		return true
	})
	if file == nil {
		n.store.ServeHTTP(response, request)
		return
	}
	content := make([]byte, file.stored.Size)
	if _, err := file.stored.NewReader(request.Context()).ReadAt(content, 0); err != nil {
		return
	}
	if !serve(file.File, requester, content) {
		<-request.Context().Done()
		return
	}
	n.uploader.ServeContent(response, request, bytes.NewReader(content), int64(len(content)))
}

// fetchFirstBytes returns the first bytes that the node's store sends to a peer for path before ctx is done.
func (n *node) fetchFirstBytes(ctx context.Context, path string) []byte {
	mux, response := http.NewServeMux(), singleWriteRecorder{httptest.NewRecorder()}
	mux.Handle(bulk.Pattern, n.store)
	mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, path+"?extents=0-1&download="+rand.Text(), nil))
	return response.Body.Bytes()
}

// singleWriteRecorder stands for a peer that disconnects after one write.
type singleWriteRecorder struct{ *httptest.ResponseRecorder }

func (r singleWriteRecorder) Write(data []byte) (int, error) {
	r.ResponseRecorder.Write(data)
	return 0, io.ErrClosedPipe
}

// listContents returns, by content hash, every file that an operator has computed or the test has injected.
func (c *cluster) listContents() map[protocol.Hash][]byte {
	contents := map[protocol.Hash][]byte{}
	for _, content := range c.injectedFiles {
		contents[contenthash.Sum(content)] = content
	}
	for _, n := range c.nodes[1:] {
		n.mutex.Lock()
		for _, file := range n.files {
			contents[contenthash.Sum(file.written)] = file.written
		}
		for _, content := range n.downloads {
			contents[contenthash.Sum(content)] = content
		}
		n.mutex.Unlock()
	}
	return contents
}
