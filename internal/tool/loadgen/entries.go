package loadgen

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/protocol"
)

// Entries maps a roster index to the HOST:PORT of the APIs of that operator's workers.
type Entries map[int][]string

// ParseEntries reads Entries in JSON.
func ParseEntries(text []byte, network *protocol.Network) (entries Entries, err error) {
	if err := json.Unmarshal(text, &entries); err != nil {
		return nil, fmt.Errorf(`%w; expected a document such as {"1": ["10.0.0.2:8080"]}`, err)
	}
	for operator := range entries {
		if operator < 1 || operator > network.OperatorCount() {
			return nil, fmt.Errorf("operator %d, expected 1 to %d", operator, network.OperatorCount())
		}
	}
	return entries, nil
}

// balancer does what a pool's load balancer would, without a process through which all submissions pass.
type balancer struct {
	*inlineTransport
	workers      map[string][]string // By the host of an operator's API URL.
	requestCount atomic.Uint64
}

// NewTransport returns a client transport that sends each operator's submissions, lookups and downloads of
// lists to its entries in turn, over plain HTTP.
func (e Entries) NewTransport(network *protocol.Network) http.RoundTripper {
	b := &balancer{inlineTransport: newInlineTransport(descriptors.GetLimit()), workers: map[string][]string{}}
	for _, operator := range network.Operators {
		if apiURL, err := url.Parse(operator.APIURL); err == nil {
			b.workers[apiURL.Host] = e[operator.Index]
		}
	}
	return b
}

func (b *balancer) RoundTrip(request *http.Request) (*http.Response, error) {
	workers, path := b.workers[request.URL.Host], request.URL.Path
	pathStart := strings.Index(path, "/v1/submissions")
	if strings.HasSuffix(path, "/inputs") || strings.HasSuffix(path, "/outputs") {
		pathStart = strings.LastIndex(path, "/v1/rounds/")
	}
	if len(workers) > 0 && pathStart >= 0 {
		request = request.WithContext(request.Context())
		request.Host = workers[b.requestCount.Add(1)%uint64(len(workers))]
		request.URL = &url.URL{Scheme: "http", Host: request.Host, Path: path[pathStart:], RawQuery: request.URL.RawQuery}
	}
	return b.inlineTransport.RoundTrip(request)
}
