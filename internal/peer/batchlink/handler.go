package batchlink

import (
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/peer/transport"
)

// Pattern is the http.ServeMux pattern of NewHandler on the peer listener.
const Pattern = http.MethodPost + " " + path

// NewHandler passes each frame of a Sender to receive, which may block and may keep it. If that returns
// false, the sender repeats the frame to the coordinator. An empty frame only asks whether receive takes any.
func NewHandler(receive func(peer int, frame []byte) (isTaken bool)) http.Handler {
	var budgets sync.Map // From a peer to the *semaphore.Weighted for its frames in memory.
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		peer, size := link.GetFlow(request.Context()).Peer, request.ContentLength
		if size < 0 || size > min(transport.MaxFrameSize, maxInFlightSize) {
			response.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		stored, _ := budgets.LoadOrStore(peer, semaphore.NewWeighted(maxInFlightSize))
		budget := stored.(*semaphore.Weighted)
		if budget.Acquire(request.Context(), size) != nil {
			return
		}
		defer budget.Release(size)
		frame := make([]byte, size)
		if _, err := io.ReadFull(request.Body, frame); err != nil || !receive(peer, frame) {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		response.WriteHeader(http.StatusNoContent)
	})
}
