package bulk

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/peer/transport"
)

const (
	// warmUpSize takes a connection through TCP's slow start.
	warmUpSize = 4 << 20
	// warmUpTimeout ends a warm-up on a slow link, which needs none, before the cutoff.
	warmUpTimeout = 2 * time.Second
)

// paddingName stands for as many zeros as a request asks for. They warm up or measure a connection.
var paddingName = Name{Key: "padding"}

var zeroPiece [pieceSize]byte

func servePadding(response http.ResponseWriter, request *http.Request) {
	size, _ := strconv.ParseUint(request.URL.RawQuery, 10, 31) // An invalid size gets nothing, and a larger one 2 GiB.
	for remaining := int(size); remaining > 0; remaining -= pieceSize {
		if _, err := response.Write(zeroPiece[:min(remaining, pieceSize)]); err != nil {
			return
		}
	}
}

// RefusePadding wraps next, and refuses downloads of padding while isRefusing reports true.
func RefusePadding(next http.Handler, isRefusing func() bool) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == paddingName.FormatPath() && isRefusing() {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// PaddingPattern is the http.ServeMux pattern of DiscardPadding on the peer listener.
const PaddingPattern = "POST /work/0/padding"

// DiscardPadding answers a request once it has read the whole body.
func DiscardPadding(_ http.ResponseWriter, request *http.Request) {
	io.Copy(io.Discard, request.Body) // After an error, the peer has gone.
}

// DuplexClient is a Client that can also upload.
type DuplexClient interface {
	Client
	Post(ctx context.Context, peer, connection int, path string, body io.Reader) (*http.Response, error)
}

// PaddingClient exchanges zeros with peers, to warm up or to measure the connections.
type PaddingClient struct {
	Client DuplexClient
}

// WarmUp prepares the SingleSourceConnections to each of peers. It gives each the link to itself,
// because BBR paces a connection at the rate that it has last seen, and raises that only slowly.
func (c *PaddingClient) WarmUp(ctx context.Context, peers []int) {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	for _, peer := range peers {
		c.receivePadding(ctx, peer, SingleSourceConnections, warmUpSize, 1) // After a failure, the next download starts cold.
	}
}

// Probe downloads downloadSize bytes from peer, with the fraction linkShare of the available rate, or at any rate if
// that is 0. Only then does it upload uploadSize bytes, which would overflow the link of a peer that is still slow.
func (c *PaddingClient) Probe(ctx context.Context, peer int, downloadSize, uploadSize int64, linkShare float64) (receivedSize int64, err error) {
	connections := MultiSourceConnections
	if receivedSize, err = c.receivePadding(ctx, peer, connections, downloadSize/int64(connections.Count), linkShare); err != nil {
		return receivedSize, err
	}
	var uploads errgroup.Group
	for i := 0; i < connections.Count && uploadSize > 0; i++ {
		uploads.Go(func() error {
			response, err := c.Client.Post(ctx, peer, connections.First+i, paddingName.FormatPath(), io.LimitReader(zeroReader{}, uploadSize/int64(connections.Count)))
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	return receivedSize, uploads.Wait()
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

// receivePadding downloads size bytes on each of connections to peer. It returns the total size, also with an error.
func (c *PaddingClient) receivePadding(ctx context.Context, peer int, connections ConnectionRange, size int64, linkShare float64) (int64, error) {
	ctx = transport.WithLinkShare(ctx, linkShare/float64(connections.Count))
	var requests errgroup.Group
	var receivedSize atomic.Int64
	for i := range connections.Count {
		requests.Go(func() error {
			response, err := c.Client.Get(ctx, peer, connections.First+i, fmt.Sprintf("%s?%d", paddingName.FormatPath(), size))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			copiedSize, err := io.CopyN(io.Discard, response.Body, size)
			receivedSize.Add(copiedSize)
			return err
		})
	}
	err := requests.Wait()
	return receivedSize.Load(), err
}
