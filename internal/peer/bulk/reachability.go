package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/platform/retry"
)

const (
	reachabilityInterval = 5 * time.Second
	// reachabilityTimeout outlasts a dial and a handshake, so only a busy connection exceeds it.
	reachabilityTimeout = 10 * time.Second
	// unreachableCheckCount failures in a row outlast the announcement of a worker that its pool has lost.
	unreachableCheckCount = 3
)

// ReachabilityMonitor finds the peers that announce a worker to which this process cannot connect. Such a peer
// is ready by its own report, but can serve no list. Its methods are safe for concurrent use.
type ReachabilityMonitor struct{ unreachable atomic.Uint64 }

// GetUnreachablePeers returns the result of the latest checks.
func (m *ReachabilityMonitor) GetUnreachablePeers() machine.OperatorSet {
	return machine.OperatorSet(m.unreachable.Load())
}

// Run checks each peer of client until ctx is done.
func (m *ReachabilityMonitor) Run(ctx context.Context, client EndpointClient) {
	var loops sync.WaitGroup
	for _, peer := range client.ListPeers() {
		loops.Go(func() { m.watchPeer(ctx, client, peer) })
	}
	loops.Wait()
}

func (m *ReachabilityMonitor) watchPeer(ctx context.Context, client EndpointClient, peer int) {
	var mask machine.OperatorSet
	mask.Add(peer)
	for failureCount := 0; retry.Sleep(ctx, reachabilityInterval) == nil; {
		if !hasUnreachableWorker(ctx, client, peer) {
			failureCount = 0
			m.unreachable.And(^uint64(mask))
		} else if failureCount++; failureCount >= unreachableCheckCount {
			m.unreachable.Or(uint64(mask))
		}
	}
}

// hasUnreachableWorker takes neither a coordinator's failure nor a late or refused answer for such a worker.
func hasUnreachableWorker(ctx context.Context, client EndpointClient, peer int) bool {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	announcement, err := FetchAnnouncement(ctx, client, peer)
	if err != nil || announcement.IsSingleProcess() {
		return false
	}
	var requests errgroup.Group
	for _, endpoint := range announcement.Endpoints {
		requests.Go(func() error {
			response, err := endpointClient{client, endpoint.Address}.Get(ctx, peer, MultiSourceConnections.First, paddingName.FormatPath())
			if err == nil {
				response.Body.Close()
			} else if ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return requests.Wait() != nil
}
