package workertest

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/testing/clustertest"
)

// relayChunkSize is the most that a relay reads at a time.
const relayChunkSize = 16 << 10

// relayPath is one direction of a relay.
type relayPath struct {
	// observer gets all bytes first, and an empty write for the end of a connection. It may block. It may be nil.
	observer io.Writer
	delay    time.Duration
}

// startRelay returns an address whose connections lead to target. Bytes from target take the path backward.
func startRelay(c *clustertest.Cluster, target string, forward, backward relayPath) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.RequireSuccess(err)
	c.T.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialled, err := net.Dial("tcp", target)
			if err != nil {
				accepted.Close()
				continue
			}
			go backward.copyBytes(accepted, dialled)
			go forward.copyBytes(dialled, accepted)
		}
	}()
	return listener.Addr().String()
}

// copyBytes closes destination when source ends.
func (p relayPath) copyBytes(destination, source net.Conn) {
	type chunk struct {
		data        []byte
		arrivalTime time.Time
	}
	chunks := make(chan chunk, 256)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.arrivalTime))
			if _, err := destination.Write(next.data); err != nil {
				source.Close()
			}
		}
	}()
	for buffer, size := make([]byte, relayChunkSize), 1; size > 0; {
		size, _ = source.Read(buffer)
		if p.observer != nil {
			p.observer.Write(buffer[:size])
		}
		chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(p.delay)}
	}
}

// sharedLink is an observer that lets the bytes of all its connections pass in order, at one rate.
type sharedLink struct{ limiter *rate.Limiter }

func newSharedLink(bytesPerSecond int) sharedLink {
	return sharedLink{rate.NewLimiter(rate.Limit(bytesPerSecond), relayChunkSize)}
}

func (l sharedLink) Write(data []byte) (int, error) {
	return len(data), l.limiter.WaitN(context.Background(), len(data))
}
