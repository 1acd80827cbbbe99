package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
)

const (
	// gatherMethod makes a worker call identifyMethod on the coordinator and on every worker.
	gatherMethod   pool.Method[pool.Empty, []int] = "gather"
	identifyMethod pool.Method[pool.Empty, int]   = "identify"
)

type testPool struct {
	*Coordinator
	t              *testing.T
	config         CoordinatorConfig
	target         Target
	isRoundRunning atomic.Bool
	handovers      chan error // Each handover waits for its result.
	attached       atomic.Pointer[pool.Layout]
}

func generateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func getPublicKey(key ed25519.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key.Public().(ed25519.PublicKey))
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected %q", err, expected)
	}
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func attachTestWorker(layout *pool.Layout) (func(), error) {
	identifyMethod.Handle(layout.Mux, func(context.Context, pool.Empty) (int, error) { return layout.Index, nil })
	gatherMethod.Handle(layout.Mux, func(ctx context.Context, _ pool.Empty) ([]int, error) {
		members := append([]pool.Member{layout.Coordinator}, layout.Workers...)
		return pool.RunTasks(ctx, len(members), func(ctx context.Context, index int) (int, error) {
			return identifyMethod.Call(ctx, members[index], pool.Empty{})
		})
	})
	return func() {}, nil
}

func startPool(t *testing.T) *testPool {
	t.Parallel()
	p := &testPool{t: t, handovers: make(chan error)}
	p.config = CoordinatorConfig{
		Key: generateKey(), NetworkID: protocol.Hash{1}, Members: MemberList(filepath.Join(t.TempDir(), "workers.json")),
		AttachCoordinator: func(layout *pool.Layout) (func(), error) {
			identifyMethod.Handle(layout.Mux, func(context.Context, pool.Empty) (int, error) { return -1, nil })
			if !p.attached.CompareAndSwap(nil, layout) {
				t.Error("a layout is attached before the previous one is detached")
			}
			return func() { p.attached.Store(nil) }, nil
		},
		AttachLocalWorker: attachTestWorker,
		LocalCapacity:     Capacity{CoreCount: 1, MaxRowCount: 7},
		CreateSetup:       func(protocol.PublicKey) (Setup, error) { return Setup{}, nil },
		ListPeerAddresses: func() []PeerAddress { return nil },
		CanResize:         func() bool { return !p.isRoundRunning.Load() },
		HandOver: func(ctx context.Context, id pool.WorkerID, worker pool.Member) error {
			if layout := p.attached.Load(); layout != nil && slices.Contains(layout.WorkerIDs, id) {
				t.Error("a handover has started while the worker is in the layout")
			}
			if _, err := identifyMethod.Call(ctx, worker, pool.Empty{}); err != nil {
				return err
			}
			select {
			case err := <-p.handovers:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		},
		Logger: slog.New(slog.DiscardHandler),
	}
	p.startCoordinator("127.0.0.1:0")
	return p
}

func (p *testPool) startCoordinator(address string) {
	var err error
	p.config.Listener, err = net.Listen("tcp", address)
	requireSuccess(p.t, err)
	p.target = Target{Address: p.config.Listener.Addr().String(), Key: getPublicKey(p.config.Key), NetworkID: p.config.NetworkID}
	p.Coordinator, err = StartCoordinator(p.config)
	requireSuccess(p.t, err)
	p.t.Cleanup(p.Close)
}

// testWorker implements Services.
type testWorker struct {
	config                     WorkerConfig
	coreCount                  int
	attachErr                  error
	usedSeconds, freeDiskBytes atomic.Uint64
	layout                     atomic.Pointer[pool.Layout]
	stop                       func() error
}

func (w *testWorker) AttachLayout(layout *pool.Layout) (func(), error) {
	if w.attachErr != nil {
		return nil, errors.Join(errors.New("cannot attach"), w.attachErr)
	}
	w.layout.Store(layout)
	_, err := attachTestWorker(layout)
	return func() { w.layout.Store(nil) }, err
}

func (w *testWorker) AttachSession(mux *pool.Mux) {
	identifyMethod.Handle(mux, func(context.Context, pool.Empty) (int, error) { return w.coreCount, nil })
}

func (w *testWorker) SetPeerAddresses([]PeerAddress) {}
func (w *testWorker) GetReport() Report {
	used := w.usedSeconds.Load()
	return Report{
		Capacity: Capacity{w.coreCount, 1000}, FreeDiskBytes: w.freeDiskBytes.Load(),
		Usage: wire.Usage{CPUSeconds: float64(used), BytesSent: used},
	}
}
func (w *testWorker) Close() {}

func (p *testPool) newWorker() *testWorker {
	w := &testWorker{coreCount: 1}
	w.freeDiskBytes.Store(1 << 40)
	w.config = WorkerConfig{
		Key: generateKey(), Coordinator: p.target, Logger: p.config.Logger,
		StartServices: func(Setup) (Services, error) { return w, nil },
	}
	return w
}

func (p *testPool) invite(name string, now time.Time) TokenSecret {
	secret, err := p.config.Members.Invite(name, now)
	requireSuccess(p.t, err)
	return secret
}

func (p *testPool) joinWorker(name string) *testWorker {
	w := p.newWorker()
	joinedName, err := Join(p.t.Context(), w.config, p.invite(name, time.Now()))
	if err != nil || joinedName != name {
		p.t.Fatalf("joined as %q with error %v, expected %q", joinedName, err, name)
	}
	return w
}

func (p *testPool) startWorker(w *testWorker) *testWorker {
	ctx, cancel := context.WithCancel(p.t.Context())
	result := make(chan error, 1)
	go func() { result <- RunWorker(ctx, w.config) }()
	w.stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	p.t.Cleanup(func() { w.stop() })
	return w
}

// waitForLayout waits for a layout of exactly workers, and checks that all of its members reach each other.
func (p *testPool) waitForLayout(workers ...*testWorker) (layout *pool.Layout) {
	p.t.Helper()
	var expectedIDs []pool.WorkerID
	for _, w := range workers {
		expectedIDs = append(expectedIDs, pool.WorkerID(getPublicKey(w.config.Key)))
	}
	if len(workers) == 0 {
		expectedIDs = make([]pool.WorkerID, 1)
	}
	waitUntil(p.t, fmt.Sprintf("a layout of %d workers", len(workers)), func() bool {
		layout = p.attached.Load()
		formed := p.getFormedLayout()
		return formed != nil && formed.Layout == layout && slices.Equal(layout.WorkerIDs, expectedIDs)
	})
	expected := []int{-1}
	for index := range layout.Workers {
		expected = append(expected, index)
	}
	for _, member := range layout.Workers {
		if indexes, err := gatherMethod.Call(p.t.Context(), member, pool.Empty{}); !slices.Equal(indexes, expected) {
			p.t.Fatalf("indexes %v and error %v, expected %v", indexes, err, expected)
		}
	}
	return layout
}

func (p *testPool) waitForStates(expected ...wire.WorkerState) {
	p.t.Helper()
	waitUntil(p.t, fmt.Sprint(expected), func() bool {
		return slices.EqualFunc(p.ListWorkers(), expected, func(w WorkerStatus, s wire.WorkerState) bool { return w.State == s })
	})
}

// waitForPostponement returns once the coordinator has had time to read the member list twice.
func (p *testPool) waitForPostponement() { time.Sleep(2 * reportInterval) }

func TestWorkersJoinAndLeaveOnlyBetweenRounds(t *testing.T) {
	p := startPool(t)
	p.waitForLayout()
	first := p.startWorker(p.joinWorker("first"))
	layout := p.waitForLayout(first)

	p.isRoundRunning.Store(true)
	second := p.joinWorker("second")
	second.coreCount = 3
	p.startWorker(second)
	p.invite("third", time.Now())
	p.waitForStates(wire.WorkerActive, wire.WorkerWaiting, wire.WorkerInvited)
	p.waitForPostponement()
	requireSuccess(t, context.Cause(layout.Context))
	p.isRoundRunning.Store(false)
	layout = p.waitForLayout(first, second)
	if capacity := p.GetCapacity(); capacity != (Capacity{4, 1333}) || layout.Endpoints[1].Weight != 3 {
		t.Errorf("capacity %+v and endpoints %+v, expected 4 cores, 1333 rows and weights 1 and 3", capacity, layout.Endpoints)
	}

	p.isRoundRunning.Store(true)
	requireSuccess(t, p.config.Members.Remove("first"))
	p.waitForPostponement()
	requireSuccess(t, context.Cause(layout.Context))
	p.isRoundRunning.Store(false)
	p.waitForLayout(second)
	requireSuccess(t, p.config.Members.Remove("second"))
	p.waitForLayout()
	requireError(t, RunWorker(t.Context(), first.config), "not in the member list")
}

func TestLossOfAWorkerEndsTheLayoutEverywhereAtOnce(t *testing.T) {
	p := startPool(t)
	var workers []*testWorker
	for index := range 3 {
		workers = append(workers, p.startWorker(p.joinWorker(fmt.Sprint(index))))
	}
	layout := p.waitForLayout(workers...)
	p.isRoundRunning.Store(true)
	survivorLayout := workers[0].layout.Load()
	requireSuccess(t, workers[1].stop())
	if next := p.waitForLayout(workers[0], workers[2]); next.ID == layout.ID {
		t.Error("the next layout has the same ID")
	}
	for _, ended := range []*pool.Layout{layout, survivorLayout} {
		if _, err := identifyMethod.Call(t.Context(), ended.Workers[2], pool.Empty{}); !errors.Is(err, pool.ErrLayoutEnded) {
			t.Errorf("a call in the ended layout gave error %v", err)
		}
	}
	requireSuccess(t, errors.Join(workers[0].stop(), workers[2].stop()))
	p.waitForStates(wire.WorkerDisconnected, wire.WorkerDisconnected, wire.WorkerDisconnected)
	waitUntil(t, "no layout", func() bool { return !p.HasLayout() && p.attached.Load() == nil })
	p.waitForLayout(p.startWorker(workers[1]))
}

func TestUsageAddsUpAcrossWorkersAndTheirRestarts(t *testing.T) {
	p := startPool(t)
	first, second := p.joinWorker("first"), p.joinWorker("second")
	first.coreCount = 2
	first.usedSeconds.Store(100) // From before its session.
	layout := p.waitForLayout(p.startWorker(first), p.startWorker(second))
	waitForUsage := func(expected WorkerUsage) {
		waitUntil(t, fmt.Sprintf("usage %+v", expected), func() bool { return p.GetWorkerUsage() == expected })
	}
	first.usedSeconds.Add(6)
	second.usedSeconds.Add(4)
	waitForUsage(WorkerUsage{CPUTime: 10 * time.Second, BusyTime: 3 * time.Second, BytesSent: 10})

	requireSuccess(t, second.stop())
	<-layout.Context.Done()
	second.usedSeconds.Store(0)
	p.waitForLayout(first, p.startWorker(second))
	second.usedSeconds.Add(1)
	waitForUsage(WorkerUsage{CPUTime: 11 * time.Second, BusyTime: 3 * time.Second, BytesSent: 11})
}

func TestWorkersOutliveTheirCoordinator(t *testing.T) {
	p := startPool(t)
	first, second := p.startWorker(p.joinWorker("first")), p.startWorker(p.joinWorker("second"))
	p.waitForLayout(first, second)
	p.Close()
	waitUntil(t, "the workers' detach", func() bool { return first.layout.Load() == nil && second.layout.Load() == nil })
	p.isRoundRunning.Store(true) // Only the wait at start-up can now give a layout of both.
	p.startCoordinator(p.target.Address)
	p.waitForLayout(first, second)
}

func TestConnectionOfAnotherLayoutOrKeyIsRefused(t *testing.T) {
	p := startPool(t)
	first, second := p.startWorker(p.joinWorker("first")), p.startWorker(p.joinWorker("second"))
	layout := p.waitForLayout(first, second)
	firstKey, otherID := getPublicKey(first.config.Key), pool.NewLayoutID()
	for id, key := range map[*pool.LayoutID]ed25519.PrivateKey{&otherID: second.config.Key, &layout.ID: generateKey()} {
		host, err := lan.NewHost(key)
		requireSuccess(t, err)
		for _, target := range []contact{{p.target.Key, p.target.Address}, {firstKey, p.getSession(firstKey).lanAddress}} {
			_, err = host.Dial(t.Context(), target.Address, target.Key, greeting{LayoutID: id}, new(any))
			requireError(t, err, "not from a member of the current layout")
		}
	}
	requireSuccess(t, context.Cause(layout.Context))
}

func TestFaultyWorkerIsLeftOut(t *testing.T) {
	p := startPool(t)
	unreachable, failing, working := p.joinWorker("unreachable"), p.joinWorker("failing"), p.joinWorker("working")
	layout := p.waitForLayout(p.startWorker(working))

	p.isRoundRunning.Store(true)
	p.startWorker(unreachable)
	p.waitForStates(wire.WorkerWaiting, wire.WorkerDisconnected, wire.WorkerActive)
	p.waitForPostponement()
	// The address now leads to a process with another key.
	p.getSession(getPublicKey(unreachable.config.Key)).lanAddress = p.target.Address
	p.isRoundRunning.Store(false)
	p.waitForStates(wire.WorkerExcluded, wire.WorkerDisconnected, wire.WorkerActive)
	requireSuccess(t, errors.Join(context.Cause(layout.Context), unreachable.stop()))

	failing.attachErr = errors.New("disk full")
	p.startWorker(failing)
	p.waitForStates(wire.WorkerDisconnected, wire.WorkerExcluded, wire.WorkerActive)
	p.waitForLayout(working)
}

func TestSecondProcessWithOneKeyIsRefused(t *testing.T) {
	p := startPool(t)
	w := p.startWorker(p.joinWorker("first"))
	layout := p.waitForLayout(w)
	requireError(t, RunWorker(t.Context(), w.config), "another process")
	requireSuccess(t, context.Cause(layout.Context))
}

func TestRefusalsNameTheCause(t *testing.T) {
	p := startPool(t)
	member, secret := p.newWorker(), p.invite("member", time.Now())
	for range 2 {
		_, err := Join(t.Context(), member.config, secret)
		requireSuccess(t, err)
	}
	replaced, valid := p.invite("other", time.Now()), p.invite("other", time.Now())
	expired := p.invite("expired", time.Now().Add(-TokenLifetime-time.Minute))
	for token, expected := range map[TokenSecret]string{
		{}: "unknown", replaced: "unknown", secret: "already been used", expired: "expired",
	} {
		_, err := Join(t.Context(), p.newWorker().config, token)
		requireError(t, err, expected)
	}
	for expected, edit := range map[string]func(*WorkerConfig){
		`runs release "0.0.1"`: func(c *WorkerConfig) { c.Release = "0.0.1" },
		"belongs to network":   func(c *WorkerConfig) { c.Coordinator.NetworkID[0]++ },
		"has another key":      func(c *WorkerConfig) { c.Coordinator.Key = getPublicKey(generateKey()) },
	} {
		config := member.config
		edit(&config)
		requireError(t, RunWorker(t.Context(), config), expected)
		config.Key = generateKey()
		_, err := Join(t.Context(), config, valid)
		requireError(t, err, expected)
	}
	_, err := Join(t.Context(), member.config, valid)
	requireError(t, err, `already joined as "member"`)
	requireError(t, RunWorker(t.Context(), p.newWorker().config), "not in the member list")
	p.waitForStates(wire.WorkerDisconnected, wire.WorkerInvited, wire.WorkerInvited)
}

func TestUnreadableMemberListKeepsTheLayout(t *testing.T) {
	p := startPool(t)
	w := p.startWorker(p.joinWorker("first"))
	layout := p.waitForLayout(w)
	requireSuccess(t, os.WriteFile(string(p.config.Members), []byte("{"), 0o644))
	requireSuccess(t, w.stop())
	<-layout.Context.Done()
	p.waitForLayout(p.startWorker(w))
}

func TestTokenSurvivesLineBreaksAndDetectsTypingErrors(t *testing.T) {
	token := Token{Target: Target{Address: "10.0.0.1:7400", Key: getPublicKey(generateKey())}, Secret: TokenSecret{9}}
	text := token.Encode()
	if parsed, err := ParseToken(" " + text[:50] + "\r\n" + text[50:] + "\n"); parsed != token {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, token)
	}
	for length := range len(text) {
		if _, err := ParseToken(text[:length]); err == nil {
			t.Errorf("the first %d characters are accepted", length)
		}
	}
	_, err := ParseToken(text[:30] + strings.ToLower(text[30:]))
	requireError(t, err, "mistyped")
}
