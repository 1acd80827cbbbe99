package client

import (
	"context"
	"io"
	"sync"
	"time"
)

const (
	linkSampleInterval = 50 * time.Millisecond
	// rateSampleCount is the number of samples that make a usable rate.
	rateSampleCount = 20
	// timeoutPerByte extends a download's timeout for what it has received, at 2 MB/s.
	timeoutPerByte = time.Second / 2e6
)

// linkMeter tells whether the client's own link limits a download. Another copy of a request, or
// another offer, would then only slow it down. It is safe for concurrent use.
//
// A faulty operator can send slowly, but an honest one is among any quorum. So the link is the limit
// while a quorum of operators is sending, and also while the download keeps half the rate of those times.
type linkMeter struct {
	quorum int

	mutex          sync.Mutex
	responseCounts map[*Endpoint]int // Of the responses that have begun and not ended.
	receivedSize   int64
	sampledSize    int64 // receivedSize at the last sample.
	// The rates are in bytes for each sample.
	recentRate, quorumRateSum float64
	quorumSampleCount         int
}

func newLinkMeter(quorum int) *linkMeter {
	return &linkMeter{quorum: quorum, responseCounts: map[*Endpoint]int{}}
}

// meteredResponse counts the body of one response. Without a meter, it counts nothing.
type meteredResponse struct {
	meter    *linkMeter
	endpoint *Endpoint
	hasBegun bool
}

func (r *meteredResponse) Write(data []byte) (int, error) {
	if r.meter == nil {
		return len(data), nil
	}
	r.meter.mutex.Lock()
	defer r.meter.mutex.Unlock()
	if r.meter.receivedSize += int64(len(data)); !r.hasBegun {
		r.hasBegun = true
		r.meter.responseCounts[r.endpoint]++
	}
	return len(data), nil
}

// sendMeteredRequest is sendRequest, and reports the body to response.
func (c *Client) sendMeteredRequest(ctx context.Context, request httpRequest, destination io.Writer, response meteredResponse) error {
	err := sendRequest(ctx, c.httpClient, request, io.MultiWriter(destination, &response))
	if m := response.meter; response.hasBegun {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.responseCounts[response.endpoint]--; m.responseCounts[response.endpoint] == 0 {
			delete(m.responseCounts, response.endpoint)
		}
	}
	return err
}

func (m *linkMeter) isSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.responseCounts) >= m.quorum || (m.quorumSampleCount >= rateSampleCount && 2*m.recentRate > m.quorumRateSum/float64(m.quorumSampleCount))
}

// takeSample returns the number of bytes since the last sample.
func (m *linkMeter) takeSample() (size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size, m.sampledSize = m.receivedSize-m.sampledSize, m.receivedSize
	if m.recentRate += (float64(size) - m.recentRate) / rateSampleCount; len(m.responseCounts) >= m.quorum {
		m.quorumRateSum += float64(size)
		m.quorumSampleCount++
	}
	return size
}

// offerTimeout limits the time of a download during which the link is not saturated.
type offerTimeout struct {
	// The limit grows from initial to final with the bytes that arrive.
	initial, final time.Duration
	doublingCount  int
}

// waitForTimeout returns errOfferTimeout when timeout has expired, or the error of ctx.
func (m *linkMeter) waitForTimeout(ctx context.Context, timeout offerTimeout) error {
	for limit, elapsed := timeout.initial, time.Duration(0); elapsed>>timeout.doublingCount < min(limit, timeout.final); {
		if err := sleepContext(ctx, linkSampleInterval); err != nil {
			return err
		}
		if limit += time.Duration(m.takeSample()) * timeoutPerByte; !m.isSaturated() {
			elapsed += linkSampleInterval
		}
	}
	return errOfferTimeout
}
