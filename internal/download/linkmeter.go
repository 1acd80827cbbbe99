package download

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/retry"
)

// ErrTimeout ends a download whose Timeout has expired.
var ErrTimeout = errors.New("the transcript's download timed out")

const (
	linkSampleInterval = 50 * time.Millisecond
	// rateSampleCount is the number of samples that make a usable rate.
	rateSampleCount = 20
	// timeoutPerByte extends a download's timeout for what it has received, at 2 MB/s.
	timeoutPerByte = time.Second / 2e6
)

// LinkMeter tells whether the client's own link limits a download. Another copy of a request, or
// another offer, would then only slow it down. It is safe for concurrent use.
//
// A faulty operator can send slowly, but an honest one is among any quorum. So the link is the limit
// while a quorum of operators is sending, and also while the download keeps half the rate of those times.
type LinkMeter struct {
	quorum int

	mutex          sync.Mutex
	responseCounts map[*apiclient.Endpoint]int // Of the responses that have begun and not ended.
	receivedSize   int64
	sampledSize    int64 // receivedSize at the last sample.
	// The rates are in bytes for each sample.
	recentRate, quorumRateSum float64
	quorumSampleCount         int
}

// NewLinkMeter returns a meter for a network with that quorum.
func NewLinkMeter(quorum int) *LinkMeter {
	return &LinkMeter{quorum: quorum, responseCounts: map[*apiclient.Endpoint]int{}}
}

// MeteredResponse counts the body of one response. Without a meter, it counts nothing.
type MeteredResponse struct {
	Meter    *LinkMeter
	Endpoint *apiclient.Endpoint
	hasBegun bool
}

func (r *MeteredResponse) Write(data []byte) (int, error) {
	if r.Meter == nil {
		return len(data), nil
	}
	r.Meter.mutex.Lock()
	defer r.Meter.mutex.Unlock()
	if r.Meter.receivedSize += int64(len(data)); !r.hasBegun {
		r.hasBegun = true
		r.Meter.responseCounts[r.Endpoint]++
	}
	return len(data), nil
}

// sendMeteredRequest is fetch.Send, and reports the body to response.
func sendMeteredRequest(
	ctx context.Context, httpClient *http.Client, request fetch.Request, destination io.Writer,
	response MeteredResponse,
) error {
	err := fetch.Send(ctx, httpClient, request, io.MultiWriter(destination, &response))
	if m := response.Meter; response.hasBegun {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.responseCounts[response.Endpoint]--; m.responseCounts[response.Endpoint] == 0 {
			delete(m.responseCounts, response.Endpoint)
		}
	}
	return err
}

// IsSaturated reports whether the client's own link limits the download now.
func (m *LinkMeter) IsSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.responseCounts) >= m.quorum ||
		(m.quorumSampleCount >= rateSampleCount && 2*m.recentRate > m.quorumRateSum/float64(m.quorumSampleCount))
}

// takeSample returns the number of bytes since the last sample.
func (m *LinkMeter) takeSample() (size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size, m.sampledSize = m.receivedSize-m.sampledSize, m.receivedSize
	if m.recentRate += (float64(size) - m.recentRate) / rateSampleCount; len(m.responseCounts) >= m.quorum {
		m.quorumRateSum += float64(size)
		m.quorumSampleCount++
	}
	return size
}

// Timeout limits the time of a download during which the link is not saturated.
type Timeout struct {
	// The limit grows from Initial to Final with the bytes that arrive.
	Initial, Final time.Duration
	DoublingCount  int
}

// WaitForTimeout returns ErrTimeout when timeout has expired, or the error of ctx.
func (m *LinkMeter) WaitForTimeout(ctx context.Context, timeout Timeout) error {
	for limit, elapsed := timeout.Initial, time.Duration(0); elapsed>>timeout.DoublingCount < min(limit,
		timeout.Final); {
		if err := retry.Sleep(ctx, linkSampleInterval); err != nil {
			return err
		}
		if limit += time.Duration(m.takeSample()) * timeoutPerByte; !m.IsSaturated() {
			elapsed += linkSampleInterval
		}
	}
	return ErrTimeout
}
