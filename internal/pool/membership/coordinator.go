package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
)

const (
	// reportInterval is how often the coordinator asks for reports, and reads the member list.
	reportInterval = time.Second
	// roundReportInterval applies to reports while CanResize is false. A round's diagnosis measures for 0.5 s.
	roundReportInterval = 50 * time.Millisecond
)

var errStopped = errors.New("the coordinator has stopped")

// CoordinatorConfig configures a Coordinator.
type CoordinatorConfig struct {
	Key       ed25519.PrivateKey
	NetworkID protocol.Hash
	// Release replaces GetRelease, for tests.
	Release string
	// Listener accepts workers. If it is nil, the in-process worker's layout is permanent.
	Listener net.Listener
	Members  MemberList

	// AttachCoordinator runs for each layout, after its workers have attached their services.
	AttachCoordinator Attach
	// AttachLocalWorker starts the in-process worker, which is the pool while no worker has joined.
	AttachLocalWorker Attach
	LocalCapacity     Capacity

	CreateSetup       func(workerKey protocol.PublicKey) (Setup, error)
	ListPeerAddresses func() []PeerAddress
	// CanResize reports whether ending a working layout would interrupt no round.
	CanResize func() bool
	// HandOver returns nil once the pool no longer needs the data of a leaving worker, which is in no layout.
	// worker reaches the handlers of Services.AttachSession. ctx ends with the session.
	HandOver func(ctx context.Context, id pool.WorkerID, worker pool.Member) error
	Logger   *slog.Logger
}

// Coordinator admits the workers of a pool, and keeps a layout of those that are connected.
type Coordinator struct {
	config   CoordinatorConfig
	host     *lan.Host
	lifetime context.Context
	cancel   context.CancelCauseFunc
	tasks    sync.WaitGroup
	changes  chan struct{} // Wakes maintainLayouts.
	// layout is the latest one, which may be unfinished or have ended.
	layout atomic.Pointer[mesh]
	// refusalLogs limits what a process that is no member can write to the log.
	refusalLogs    rate.Sometimes
	roundDiskBytes atomic.Uint64

	mutex    sync.Mutex
	members  []Member
	sessions map[protocol.PublicKey]*session
	usage    WorkerUsage
	formed   *formedLayout // Nil until the first layout is complete.
}

// session is the coordinator's end of a worker's session.
type session struct {
	*lan.Link
	name      string
	key       protocol.PublicKey
	startTime time.Time
	lifetime  context.Context
	fail      context.CancelCauseFunc

	lanAddress     string                 // Set before the first report.
	report         atomic.Pointer[Report] // Nil until the worker is set up.
	exclusionStart atomic.Pointer[time.Time]
	isFull         atomic.Bool
	isHandingOver  bool // It belongs to maintainLayouts.
}

// StartCoordinator takes over config.Listener. If no worker has joined, it returns with the in-process layout formed.
func StartCoordinator(config CoordinatorConfig) (_ *Coordinator, err error) {
	c, err := newCoordinator(config)
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if err != nil {
		return nil, err
	}
	members, err := c.reloadMembers()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(members, Member.isStaying) {
		err = c.formLocalLayout()
	} else if config.Listener == nil {
		err = fmt.Errorf("%s lists workers, but pool_listen is not set", config.Members)
	}
	if err != nil {
		return nil, err
	}
	if config.Listener != nil {
		c.tasks.Go(func() { lan.Serve(c.host, config.Listener, c.admitConnection) })
		c.tasks.Go(c.maintainLayouts)
	}
	return c, nil
}

// StartJoinServer takes over config.Listener for an operator that runs no services yet. It redeems tokens, and lets
// the workers that have joined redial. Of config it uses only Key, NetworkID, Release, Listener, Members and Logger.
func StartJoinServer(config CoordinatorConfig) (*Coordinator, error) {
	c, err := newCoordinator(config)
	if err != nil {
		c.Close()
		return nil, err
	}
	c.tasks.Go(func() {
		lan.Serve(c.host, config.Listener, func(key protocol.PublicKey, request greeting) (lan.Admission, error) {
			if request.Token == nil {
				return lan.Admission{}, lan.ErrNotReady
			}
			return c.admitConnection(key, request)
		})
	})
	return c, nil
}

// newCoordinator returns a coordinator that needs Close, also with an error.
func newCoordinator(config CoordinatorConfig) (c *Coordinator, err error) {
	config.Release = cmp.Or(config.Release, GetRelease())
	c = &Coordinator{config: config, changes: make(chan struct{}, 1), sessions: map[protocol.PublicKey]*session{}}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.refusalLogs.First, c.refusalLogs.Interval = pool.MaxWorkerCount, time.Second
	c.host, err = lan.NewHost(config.Key)
	return c, err
}

// Close ends the layout and all sessions, and waits for the layout's services to stop.
func (c *Coordinator) Close() {
	c.cancel(errStopped)
	if c.config.Listener != nil {
		c.config.Listener.Close()
	}
	c.tasks.Wait()
	c.layout.Load().stop(errStopped)
}

func (c *Coordinator) reloadMembers() ([]Member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	members, err := c.config.Members.Read()
	if err == nil {
		c.members = members
	}
	return c.members, err
}

func (c *Coordinator) signalChange() {
	select {
	case c.changes <- struct{}{}:
	default:
	}
}

func (c *Coordinator) admitConnection(key protocol.PublicKey, request greeting) (admission lan.Admission, err error) {
	switch {
	case request.LayoutID != nil:
		return c.layout.Load().admitConnection(key, request)
	case request.NetworkID != c.config.NetworkID:
		err = fmt.Errorf("the worker belongs to network %s, and the coordinator to %s", request.NetworkID, c.config.NetworkID)
	case request.Release != c.config.Release:
		err = fmt.Errorf("the worker runs release %.80q, and the coordinator %q", request.Release, c.config.Release)
	case request.Token != nil:
		admission.Reply, err = c.config.Members.redeemToken(*request.Token, key, time.Now())
	default:
		admission, err = c.admitSession(key)
	}
	if err != nil {
		c.refusalLogs.Do(func() { c.config.Logger.Warn("refused a worker", "key", key, "error", err) })
	}
	return admission, err
}

func (c *Coordinator) admitSession(key protocol.PublicKey) (lan.Admission, error) {
	members, _ := c.reloadMembers() // maintainLayouts logs the error.
	index := findMember(members, key)
	if index < 0 {
		return lan.Admission{}, errors.New("the worker is not in the member list: it has been removed, or has not joined")
	}
	name := members[index].Name
	// After a reboot of the worker's machine, its previous session has yet to time out.
	if previous := c.getSession(key); previous != nil {
		select {
		case <-previous.lifetime.Done():
		case <-time.After(lan.SilenceTimeout + 2*time.Second):
			return lan.Admission{}, fmt.Errorf("another process with the key of worker %q is connected", name)
		}
	}
	return lan.Admission{Reply: name, Use: func(connection *lan.Connection) { c.runSession(name, connection) }}, nil
}

// getSession returns nil unless the worker with key is connected.
func (c *Coordinator) getSession(key protocol.PublicKey) *session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sessions[key]; s != nil && s.lifetime.Err() == nil {
		return s
	}
	return nil
}

func (c *Coordinator) runSession(name string, connection *lan.Connection) {
	s := &session{name: name, key: connection.RemoteKey, startTime: time.Now()}
	var cancel context.CancelCauseFunc
	s.lifetime, cancel = context.WithCancelCause(c.lifetime)
	s.fail = func(err error) { cancel(fmt.Errorf("worker %q: %w", name, err)) }
	s.Link = lan.NewLink(s.lifetime, s.fail, pool.NewMux(s.lifetime), 1)
	s.AddConnection(0, connection)
	c.mutex.Lock()
	if previous := c.sessions[s.key]; previous != nil {
		previous.fail(errors.New("another session has started"))
	}
	c.sessions[s.key] = s
	c.mutex.Unlock()

	s.fail(c.collectReports(s))
	if c.lifetime.Err() == nil {
		c.config.Logger.Warn("worker disconnected", "worker", name, "error", context.Cause(s.lifetime))
	}
	c.signalChange()
}

// collectReports sets the worker up, and returns when its session has failed.
func (c *Coordinator) collectReports(s *session) error {
	setup, err := c.config.CreateSetup(s.key)
	if err != nil {
		return err
	}
	if s.lanAddress, err = setUpMethod.Call(s.lifetime, s, setup); err != nil {
		return err
	}
	for sentPeers := []PeerAddress(nil); ; {
		var changedPeers []PeerAddress
		if peers := c.config.ListPeerAddresses(); !slices.Equal(peers, sentPeers) {
			changedPeers, sentPeers = peers, peers
		}
		report, err := reportMethod.Call(s.lifetime, s, changedPeers)
		if err != nil {
			return err
		}
		if previous := s.report.Swap(&report); previous == nil {
			c.config.Logger.Info("worker connected", "worker", s.name, "lan_address", s.lanAddress,
				"peer_address", report.EndpointAddress, "core_count", report.CoreCount, "max_row_count", report.MaxRowCount)
			c.signalChange()
		} else {
			c.addUsage(s, previous, &report)
			if report.FreeDiskBytes < minRoundFreeBytes && !s.hasFullDisk() {
				c.signalChange()
			}
		}
		c.waitForNextReport(s)
	}
}

func (c *Coordinator) waitForNextReport(s *session) {
	for range reportInterval / roundReportInterval {
		if retry.Sleep(s.lifetime, roundReportInterval) != nil || !c.config.CanResize() {
			return
		}
	}
}
