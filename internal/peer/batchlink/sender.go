// Package batchlink carries new batches to the workers of a peer, and from the workers of this operator.
// Between two single processes they travel on the data stream. Like that, it is best effort: a peer fetches
// what it lacks from this operator's coordinator.
package batchlink

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/pool"
)

const (
	path = "/batches"

	// While it has frames for a peer, a sender asks for its announcement once in refreshInterval.
	// After a request without an answer, frames go to the peer's coordinator.
	refreshInterval = time.Second
	// repairInterval replaces it while the frames go there, as after a change of the peer's layout.
	repairInterval = 50 * time.Millisecond
	// A worker also asks once in idleRefreshInterval without frames, so that a burst finds open connections.
	idleRefreshInterval = 10 * time.Second
	requestTimeout      = 3 * time.Second
	// maxRouteAge is how long after its last refresh a route is used.
	maxRouteAge = idleRefreshInterval + refreshInterval + requestTimeout

	// maxInFlightSize limits the frames on their way to or from one peer. A frame counts at least as minFrameWeight.
	maxInFlightSize = 16 << 20
	minFrameWeight  = 64 << 10
)

// Sender chooses an endpoint for each frame. It is safe for concurrent use.
type Sender struct {
	client    bulk.EndpointClient
	scheduler *link.Scheduler
	// sendOnStream queues a frame for a peer's coordinator. It is nil on a worker, which has no streams.
	sendOnStream func(peer int, frame []byte)
	routes       map[int]*route
	ctx          context.Context
	cancel       context.CancelFunc
}

// route is the way to one peer.
type route struct {
	inFlight *semaphore.Weighted

	mutex sync.Mutex
	// layout has no endpoints unless all of them have accepted a request, and none has failed since.
	layout       pool.Announcement
	endpoints    []*endpointLoad // Parallel to layout.Endpoints.
	refreshTime  time.Time
	isRefreshing bool
}

// endpointLoad is what a sender has given to one worker. route.mutex guards it.
type endpointLoad struct {
	address string
	share   float64
	// virtualTime grows with each frame. The worker with the least gets the next one.
	virtualTime   float64
	inFlightCount int
}

// NewSender returns a sender to the peers of client.
func NewSender(client bulk.EndpointClient, scheduler *link.Scheduler, sendOnStream func(peer int, frame []byte)) *Sender {
	s := &Sender{client: client, scheduler: scheduler, sendOnStream: sendOnStream, routes: map[int]*route{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, peer := range client.ListPeers() {
		s.routes[peer] = &route{inFlight: semaphore.NewWeighted(maxInFlightSize)}
	}
	return s
}

// MaintainRoutes keeps connections to the workers of all peers, until Close. A sender without streams needs that,
// because its frames would otherwise wait for handshakes at the start of a burst, and then all go to the coordinators.
func (s *Sender) MaintainRoutes() {
	for ticks := time.Tick(refreshInterval); s.ctx.Err() == nil; {
		for peer, r := range s.routes {
			r.mutex.Lock()
			if len(r.layout.Endpoints) == 0 || time.Since(r.refreshTime) >= idleRefreshInterval {
				s.startRefresh(peer, r)
			}
			r.mutex.Unlock()
		}
		select {
		case <-ticks:
		case <-s.ctx.Done():
		}
	}
}

// Close cancels the frames in flight.
func (s *Sender) Close() { s.cancel() }

// Broadcast calls Send for every peer.
func (s *Sender) Broadcast(frame []byte) {
	for peer := range s.routes {
		s.Send(peer, frame)
	}
}

// Send passes frame to the next worker of peer, or to its coordinator. It never blocks, and frames can overtake each other.
func (s *Sender) Send(peer int, frame []byte) {
	r := s.routes[peer]
	if r == nil {
		return
	}
	address, release := s.chooseAddress(peer, r)
	if address == "" && s.sendOnStream != nil {
		s.sendOnStream(peer, frame)
		return
	}
	weight := int64(max(len(frame), minFrameWeight))
	if !r.inFlight.TryAcquire(weight) {
		release()
		return
	}
	go func() {
		defer release()
		defer r.inFlight.Release(weight)
		s.deliverFrame(s.ctx, peer, address, frame)
	}()
}

// SendReply is Send for a worker, and a frame that peer has asked for. It returns when the frame has arrived or failed.
func (s *Sender) SendReply(ctx context.Context, peer int, frame []byte) {
	address, release := s.chooseAddress(peer, s.routes[peer])
	defer release()
	s.deliverFrame(ctx, peer, address, frame)
}

// deliverFrame repeats frame to the coordinator of peer if the worker at address does not take it.
func (s *Sender) deliverFrame(ctx context.Context, peer int, address string, frame []byte) {
	if err := s.postFrame(ctx, peer, address, frame); err == nil || address == "" {
		return
	}
	s.routes[peer].setLayout(pool.Announcement{})
	if s.sendOnStream != nil {
		s.sendOnStream(peer, frame)
	} else {
		s.postFrame(ctx, peer, "", frame)
	}
}

// chooseAddress returns "" for the coordinator. Each worker gets its share of the frames, divided by
// those that it has not yet taken, so that a slow one builds up no backlog. The caller calls release once it has.
func (s *Sender) chooseAddress(peer int, r *route) (address string, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if age := time.Since(r.refreshTime); age >= refreshInterval || age >= repairInterval && len(r.layout.Endpoints) == 0 {
		s.startRefresh(peer, r)
	}
	if len(r.layout.Endpoints) == 0 || time.Since(r.refreshTime) > maxRouteAge {
		return "", func() {}
	}
	chosen := slices.MinFunc(r.endpoints, func(a, b *endpointLoad) int { return cmp.Compare(a.virtualTime, b.virtualTime) })
	chosen.inFlightCount++
	chosen.virtualTime += float64(chosen.inFlightCount) / chosen.share
	return chosen.address, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		chosen.inFlightCount--
	}
}

func (r *route) setLayout(layout pool.Announcement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.layout, r.endpoints = layout, nil
	for index, share := range layout.GetNextWeights().ListShares() {
		// The random start keeps senders from choosing the same worker together.
		r.endpoints = append(r.endpoints, &endpointLoad{address: layout.Endpoints[index].Address, share: share, virtualTime: rand.Float64()})
	}
}

// setWeights has no effect if the route has lost its layout meanwhile.
func (r *route) setWeights(weights pool.Weights) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if shares := weights.ListShares(); len(shares) == len(r.endpoints) {
		for index, share := range shares {
			r.endpoints[index].share = share
		}
	}
}

// startRefresh needs r.mutex.
func (s *Sender) startRefresh(peer int, r *route) {
	if !r.isRefreshing {
		r.isRefreshing = true
		go s.refreshRoute(peer, r, r.layout)
	}
}

// refreshRoute uses a new layout only once it has connections to all its endpoints, so that no batch waits for a handshake.
func (s *Sender) refreshRoute(peer int, r *route, previous pool.Announcement) {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	layout, err := bulk.FetchAnnouncement(ctx, s.client, peer)
	if err != nil || layout.ID != previous.ID {
		r.setLayout(pool.Announcement{})
	}
	if err == nil && layout.ID == previous.ID {
		r.setWeights(layout.GetNextWeights())
	} else if err == nil {
		_, err = pool.RunTasks(ctx, len(layout.Endpoints), func(_ context.Context, index int) (pool.Empty, error) {
			return pool.Empty{}, s.postFrame(s.ctx, peer, layout.Endpoints[index].Address, nil)
		})
		if err == nil {
			r.setLayout(layout)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRefreshing, r.refreshTime = false, time.Now()
}

func (s *Sender) postFrame(ctx context.Context, peer int, address string, frame []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	flow := link.Flow{Scheduler: s.scheduler, Peer: peer, Class: link.Batches}
	if _, err := flow.Write(ctx, io.Discard, frame); err != nil {
		return err
	}
	body := bytes.NewReader(frame)
	response, err := s.client.SendToEndpoint(ctx, http.MethodPost, peer, address, transport.BatchConnection, path, body)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("endpoint %q of operator %d answered %s", address, peer, response.Status)
	}
	return nil
}
