package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
)

const (
	redialInterval = 200 * time.Millisecond
	probeTimeout   = 2500 * time.Millisecond // Covers two SYN packets.
)

// Services is what a worker runs during one session.
type Services interface {
	// AttachSession registers the handlers that a handover calls, outside any layout.
	AttachSession(*pool.Mux)
	// AttachLayout is an Attach.
	AttachLayout(layout *pool.Layout) (detach func(), err error)
	SetPeerAddresses([]PeerAddress)
	// GetReport leaves the LAN bytes out.
	GetReport() Report
	// Close is called after the last detach.
	Close()
}

// WorkerConfig configures RunWorker and Join.
type WorkerConfig struct {
	Key         ed25519.PrivateKey
	Coordinator Target
	// Release replaces GetRelease, for tests.
	Release string
	// ListenAddress is where the other workers connect. Without a host, it has the one from which the worker
	// reaches the coordinator. If it is empty, the port is a free one.
	ListenAddress string
	// StartServices is called at the start of each session. Its error ends RunWorker.
	StartServices func(Setup) (Services, error)
	Logger        *slog.Logger
}

func (c WorkerConfig) newGreeting() greeting {
	return greeting{Release: cmp.Or(c.Release, GetRelease()), NetworkID: c.Coordinator.NetworkID}
}

// Join enters config.Key in the coordinator's member list, and returns the worker's name.
func Join(ctx context.Context, config WorkerConfig, secret TokenSecret) (name string, err error) {
	host, err := lan.NewHost(config.Key)
	if err != nil {
		return "", err
	}
	request := config.newGreeting()
	request.Token = &secret
	connection, err := host.Dial(ctx, config.Coordinator.Address, config.Coordinator.Key, request, &name)
	if err != nil {
		return "", fmt.Errorf("coordinator %s: %w", config.Coordinator.Address, err)
	}
	connection.Close()
	return name, nil
}

// RunWorker keeps a session with the coordinator, and returns nil once ctx is done. It returns an error
// if the coordinator refuses the worker, or if a session cannot start on this machine.
func RunWorker(ctx context.Context, config WorkerConfig) error {
	host, err := lan.NewHost(config.Key)
	if err != nil {
		return err
	}
	for target, loggedCause := config.Coordinator, ""; ; {
		var name string
		connection, err := host.Dial(ctx, target.Address, target.Key, config.newGreeting(), &name)
		if errors.Is(err, lan.ErrRefused) || errors.Is(err, lan.ErrWrongKey) {
			return fmt.Errorf("coordinator %s: %w", target.Address, err)
		} else if err == nil {
			config.Logger.Info("connected to the coordinator", "address", target.Address, "name", name)
			s := &workerSession{WorkerConfig: config, host: host}
			if err = s.run(ctx, connection); s.startErr != nil {
				return s.startErr
			}
		}
		if ctx.Err() == nil && err.Error() != loggedCause {
			loggedCause = err.Error()
			config.Logger.Warn("no session with the coordinator", "address", target.Address, "error", err)
		}
		if retry.Sleep(ctx, redialInterval) != nil {
			return nil
		}
	}
}

// workerSession is a worker's end of a session. Nothing in it outlives the connection.
type workerSession struct {
	WorkerConfig
	host      *lan.Host
	lifetime  context.Context
	localHost string
	mux       *pool.Mux

	// The coordinator calls no other method until setUp has returned.
	services Services
	listener net.Listener
	startErr error

	mutex    sync.Mutex // Keeps contacts consistent with layout.
	layout   atomic.Pointer[mesh]
	contacts []contact // Those that layout dials.
}

// run returns the cause of the session's end, once its services have stopped.
func (s *workerSession) run(ctx context.Context, connection *lan.Connection) error {
	ctx, fail := context.WithCancelCause(ctx)
	s.lifetime = ctx
	s.localHost, _, _ = net.SplitHostPort(connection.GetLocalAddress())
	mux := pool.NewMux(ctx)
	s.mux = mux
	setUpMethod.Handle(mux, s.setUp)
	reportMethod.Handle(mux, s.createReport)
	probeMethod.Handle(mux, s.probeContacts)
	prepareMethod.Handle(mux, s.prepareLayout)
	connectMethod.Handle(mux, s.connectLayout)
	endMethod.Handle(mux, s.endLayout)
	lan.NewLink(ctx, fail, mux, 1).AddConnection(0, connection)

	mux.WaitForHandlers()
	s.layout.Load().stop(context.Cause(ctx))
	if s.listener != nil {
		s.listener.Close()
	}
	if s.services != nil {
		s.services.Close()
	}
	return context.Cause(ctx)
}

func (s *workerSession) setUp(_ context.Context, setup Setup) (lanAddress string, err error) {
	defer func() { s.startErr = err }()
	host, port, _ := net.SplitHostPort(s.ListenAddress)
	if s.listener, err = net.Listen("tcp", net.JoinHostPort(cmp.Or(host, s.localHost), port)); err != nil {
		return "", fmt.Errorf("lan_listen: %w", err)
	}
	go lan.Serve(s.host, s.listener, func(key protocol.PublicKey, request greeting) (lan.Admission, error) {
		return s.layout.Load().admitConnection(key, request)
	})
	setup.LANTraffic = &s.host.Traffic
	services, err := s.StartServices(setup)
	if err != nil {
		return "", err
	}
	s.services = services
	services.AttachSession(s.mux)
	address := *s.listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = net.ParseIP(s.localHost)
	}
	return address.String(), nil
}

func (s *workerSession) createReport(_ context.Context, peers []PeerAddress) (Report, error) {
	s.services.SetPeerAddresses(peers)
	report := s.services.GetReport()
	report.LANBytesSent, report.LANBytesReceived = s.host.Traffic.SentBytes.Load(), s.host.Traffic.ReceivedBytes.Load()
	return report, nil
}

func (s *workerSession) probeContacts(ctx context.Context, contacts []contact) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return pool.RunTasks(ctx, len(contacts), func(ctx context.Context, index int) (string, error) {
		// A worker refuses every greeting without a layout, after it has proved its key.
		_, err := s.host.Dial(ctx, contacts[index].Address, contacts[index].Key, s.newGreeting(), nil)
		if errors.Is(err, lan.ErrRefused) {
			return "", nil
		}
		return fmt.Sprint(err), nil
	})
}

func (s *workerSession) prepareLayout(_ context.Context, request plan) (pool.Empty, error) {
	s.layout.Load().stop(errors.New("the coordinator has formed another"))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := newMesh(s.lifetime, request.Announcement)
	m.Index, m.Coordinator = request.Index, m.addLink(s.Coordinator.Key, "the coordinator")
	for index, worker := range request.Contacts {
		var member pool.Member = m.Mux
		if index != request.Index {
			member = m.addLink(worker.Key, "the worker at "+worker.Address)
		}
		m.Workers, m.WorkerIDs = append(m.Workers, member), append(m.WorkerIDs, pool.WorkerID(worker.Key))
	}
	s.contacts = append([]contact{{s.Coordinator.Key, s.Coordinator.Address}}, request.Contacts[:request.Index]...)
	err := m.attachServices(s.services.AttachLayout)
	s.layout.Store(m)
	s.Logger.Info("layout started", "layout", m.ID, "index", m.Index, "worker_count", len(m.Workers))
	context.AfterFunc(m.Context, func() { s.Logger.Info("layout ended", "layout", m.ID, "cause", context.Cause(m.Context)) })
	return pool.Empty{}, err
}

func (s *workerSession) connectLayout(ctx context.Context, id pool.LayoutID) (pool.Empty, error) {
	s.mutex.Lock()
	m, contacts := s.layout.Load(), s.contacts
	s.mutex.Unlock()
	if !m.isLive() || m.ID != id {
		return pool.Empty{}, pool.ErrLayoutEnded
	}
	_, err := pool.RunTasks(ctx, len(contacts)*layoutConnectionCount, func(ctx context.Context, task int) (any, error) {
		target, request := contacts[task/layoutConnectionCount], s.newGreeting()
		request.LayoutID, request.ConnectionIndex = &id, task%layoutConnectionCount
		connection, err := s.host.Dial(ctx, target.Address, target.Key, request, new(any))
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", target.Address, err)
		}
		m.links[target.Key].AddConnection(request.ConnectionIndex, connection)
		return nil, nil
	})
	return pool.Empty{}, err
}

func (s *workerSession) endLayout(_ context.Context, id pool.LayoutID) (pool.Empty, error) {
	if m := s.layout.Load(); m.isLive() && m.ID == id {
		m.end(errors.New("the coordinator has ended it"))
	}
	return pool.Empty{}, nil
}
