package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool"
)

const (
	// startupTimeout is how long the first layout waits for members that are not connected.
	startupTimeout = 5 * time.Second
	// maxResizeDelay is how long a change of workers waits for rounds to end. A round that takes longer has
	// missed its deadline, and may need the change.
	maxResizeDelay = 3 * time.Minute
	// resizePollInterval is how often a pending change of workers is tried.
	resizePollInterval = 100 * time.Millisecond
	// formingTimeout covers the stop of the previous layout's services, and the start of the next one's.
	formingTimeout = time.Minute
)

var errResized = errors.New("the pool's workers have changed")

// formedLayout is a layout whose members have all attached their services and connected.
type formedLayout struct {
	*mesh
	workers []*session // Empty for the in-process worker.
}

// maintainLayouts replaces a layout that has ended at once, and one whose workers are outdated between rounds.
func (c *Coordinator) maintainLayouts() {
	startTime, pendingSince, loggedCause := time.Now(), time.Time{}, ""
	for c.lifetime.Err() == nil {
		members, err := c.reloadMembers()
		c.startHandovers(members, c.getFormedLayout())
		members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return !m.isStaying() })
		candidates, current, delay := c.listCandidates(members), c.getFormedLayout(), resizePollInterval
		c.disconnectRemovedWorkers(members, current)
		switch {
		case !isOutdated(current, members, candidates):
			pendingSince, delay = time.Time{}, reportInterval
		case c.layout.Load() == nil && len(candidates) < len(members) && time.Since(startTime) < startupTimeout:
		case pendingSince.IsZero():
			pendingSince, delay = time.Now(), 0
		default:
			isUrgent := time.Since(pendingSince) > maxResizeDelay || current.hasFailingWorker(candidates)
			err = errors.Join(err, c.replaceLayout(members, candidates, isUrgent))
		}
		if cause := fmt.Sprint(err); cause != loggedCause && c.lifetime.Err() == nil {
			if loggedCause = cause; err != nil {
				c.config.Logger.Warn("cannot update the pool's layout", "error", err)
			}
		}
		select {
		case <-c.lifetime.Done():
		case <-c.changes:
		case <-time.After(delay):
		}
	}
}

// getFormedLayout returns nil unless a layout works.
func (c *Coordinator) getFormedLayout() *formedLayout {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.formed == nil || !c.formed.isLive() {
		return nil
	}
	return c.formed
}

func (c *Coordinator) setFormedLayout(m *mesh, workers []*session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.formed = &formedLayout{m, workers}
	context.AfterFunc(m.Context, c.signalChange)
}

// listCandidates returns the sessions of members that are set up, not excluded and not full.
func (c *Coordinator) listCandidates(members []Member) (candidates []*session) {
	for _, member := range members {
		if s := c.getSession(member.Key); s != nil && s.report.Load() != nil && !s.isExcluded() {
			candidates = append(candidates, s)
		}
	}
	return c.removeFullWorkers(candidates)
}

// disconnectRemovedWorkers leaves the workers of current connected until that is replaced.
func (c *Coordinator) disconnectRemovedWorkers(members []Member, current *formedLayout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, s := range c.sessions {
		// A session may be newer than members, but not than c.members.
		isRemoved := findMember(members, key) < 0 && findMember(c.members, key) < 0
		if isRemoved && (current == nil || !slices.Contains(current.workers, s)) {
			s.fail(errors.New("removed from the member list"))
			delete(c.sessions, key)
		}
	}
}

// isOutdated reports whether current, which may be nil, is not the layout that candidates should have.
func isOutdated(current *formedLayout, members []Member, candidates []*session) bool {
	if current == nil {
		return len(members) == 0 || len(candidates) > 0
	}
	// The in-process worker, whose layout lists no session, stays until the first worker is connected.
	return !slices.Equal(current.workers, candidates)
}

func (c *Coordinator) replaceLayout(members []Member, candidates []*session, isUrgent bool) error {
	canReplace := func() bool { return c.getFormedLayout() == nil || isUrgent || c.config.CanResize() }
	if !canReplace() {
		return nil
	}
	workers, err := c.selectReachableWorkers(candidates)
	if err != nil || !isOutdated(c.getFormedLayout(), members, workers) || !canReplace() {
		return err
	}
	c.layout.Load().stop(errResized)
	switch {
	case len(members) == 0:
		return c.formLocalLayout()
	case len(workers) == 0:
		return nil
	}
	return c.formLayout(workers)
}

func (c *Coordinator) formLocalLayout() error {
	m := newMesh(c.lifetime, pool.Announcement{})
	coordinator, workers := pool.NewLocalLayouts(m.Context, pool.Endpoint{Weight: 1})
	m.Layout = coordinator
	err := m.attachServices(func(layout *pool.Layout) (func(), error) {
		detachWorker, err := c.config.AttachLocalWorker(workers[0])
		if err != nil {
			return nil, err
		}
		stopWorker := func() {
			workers[0].Mux.WaitForHandlers()
			detachWorker()
		}
		detach, err := c.config.AttachCoordinator(layout)
		if err != nil {
			m.end(err)
			stopWorker()
			return nil, err
		}
		return func() {
			detach()
			stopWorker()
		}, nil
	})
	c.layout.Store(m)
	if err == nil {
		c.setFormedLayout(m, nil)
	}
	return err
}

func (c *Coordinator) formLayout(workers []*session) error {
	m, contacts := newMesh(c.lifetime, pool.Announcement{ID: pool.NewLayoutID()}), listContacts(workers)
	m.Coordinator = m.Mux
	for _, s := range workers {
		report := s.report.Load()
		weight := min(max(1, report.CoreCount), partition.MaxWeight)
		m.Endpoints = append(m.Endpoints, pool.Endpoint{Address: report.EndpointAddress, Weight: weight})
		m.Workers = append(m.Workers, m.addLink(s.key, fmt.Sprintf("worker %q", s.name)))
		m.WorkerIDs = append(m.WorkerIDs, pool.WorkerID(s.key))
		m.endWith(s.lifetime)
	}
	err := m.attachServices(func(layout *pool.Layout) (func(), error) {
		err := callWorkers(m, workers, func(ctx context.Context, index int) (pool.Empty, error) {
			request := plan{m.Announcement, contacts, index}
			return prepareMethod.Call(ctx, workers[index], request)
		})
		if err != nil {
			return nil, err
		}
		return c.config.AttachCoordinator(layout)
	})
	c.layout.Store(m)
	for _, s := range workers {
		context.AfterFunc(m.Context, func() { endMethod.Call(s.lifetime, s, m.ID) })
	}
	if err == nil {
		err = callWorkers(m, workers, func(ctx context.Context, index int) (pool.Empty, error) {
			return connectMethod.Call(ctx, workers[index], m.ID)
		})
	}
	if err != nil {
		m.end(err)
		return err
	}
	c.setFormedLayout(m, workers)
	c.config.Logger.Info("layout started", "layout", m.ID, "worker_count", len(workers))
	context.AfterFunc(m.Context, func() {
		c.config.Logger.Info("layout ended", "layout", m.ID, "cause", context.Cause(m.Context))
	})
	return nil
}

// callWorkers runs one step of forming m on all workers. One that fails by itself is excluded.
func callWorkers(m *mesh, workers []*session, call func(context.Context, int) (pool.Empty, error)) error {
	_, err := pool.RunTasks(m.Context, len(workers), func(ctx context.Context, index int) (any, error) {
		s := workers[index]
		defer time.AfterFunc(formingTimeout, func() { s.fail(fmt.Errorf("no reply for %v", formingTimeout)) }).Stop()
		_, err := call(ctx, index)
		if err == nil {
			return nil, nil
		}
		if ctx.Err() == nil {
			s.exclude()
		}
		return nil, fmt.Errorf("worker %q: %w", s.name, err)
	})
	return err
}
