package objectstore

import (
	"context"
	"net"
	"net/http"
	"time"

	"petrel.example/petrel/internal/platform/proxy"
)

// stallTimeout ends a request whose connection has moved no byte in either direction. A timeout for the whole
// request would have to depend on the size of the object and the speed of the link.
const stallTimeout = 30 * time.Second

func newTransport() *http.Transport {
	dialer := net.Dialer{Timeout: stallTimeout}
	return &http.Transport{
		Proxy: proxy.NewSelector(),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return deadlineConnection{connection}, nil
		},
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     stallTimeout / 2,
		DisableCompression:  true,
	}
}

// deadlineConnection moves its deadline with each read and write.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Read(buffer)
}

func (c deadlineConnection) Write(buffer []byte) (int, error) {
	c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(buffer)
}
