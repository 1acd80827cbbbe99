package bulk

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/peer/transport"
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

// PaddingClient exchanges zeros with the coordinators of peers, to measure the connections.
type PaddingClient struct {
	Client DuplexClient
}

// Probe downloads downloadSize bytes from peer, with the fraction linkShare of the available rate, or at any rate if
// that is 0. Only then does it upload uploadSize bytes, which would overflow the link of a peer that is still slow.
func (c *PaddingClient) Probe(ctx context.Context, peer int, downloadSize, uploadSize int64, linkShare float64) (receivedSize int64, err error) {
	connections := MultiSourceConnections
	if receivedSize, err = receivePadding(ctx, c.Client, peer, connections, downloadSize, linkShare); err != nil {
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

// receivePadding downloads totalSize bytes, in equal parts on connections to peer.
// It returns the received size, also with an error.
func receivePadding(
	ctx context.Context, client Client, peer int, connections ConnectionRange, totalSize int64, linkShare float64,
) (int64, error) {
	size := totalSize / int64(connections.Count)
	ctx = transport.WithLinkShare(ctx, linkShare/float64(connections.Count))
	var requests errgroup.Group
	var receivedSize atomic.Int64
	for i := range connections.Count {
		requests.Go(func() error {
			response, err := client.Get(ctx, peer, connections.First+i, fmt.Sprintf("%s?%d", paddingName.FormatPath(), size))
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
