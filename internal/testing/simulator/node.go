package simulator

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

const (
	tickInterval    = 85 * time.Millisecond
	maxSyncDuration = 20 * time.Millisecond
)

// disk is the synced state of a node.
type disk struct {
	store      machinetest.Store
	headers    []protocol.SignedHeader // The published rounds, from round 1.
	transcript protocol.Hash           // The header hash of the last transcript written.
	shares     map[protocol.Hash]share // By key ID.
	// isLost is the shell's verdict on the data directory, until the replica has recorded it.
	isLost bool
}

func newEmptyDisk() disk { return disk{store: machinetest.Store{}, shares: map[protocol.Hash]share{}} }

func (d disk) clone() disk {
	d.store, d.headers, d.shares = maps.Clone(d.store), slices.Clone(d.headers), maps.Clone(d.shares)
	return d
}

// node is one operator's machine.
type node struct {
	*world
	index   int
	disk    disk
	host    recovery.Host // Zero except in the scenarios of hosts_test.go.
	process *process      // The latest one, which may have crashed.
	hardware

	cheatCounts    [mixTacticCount]int // Positive for the tactics that this malicious operator always uses.
	clockOffset    time.Duration
	extraSyncDelay time.Duration
	slowdown       time.Duration // A factor on the duration of jobs and uploads, without the resource model.
	catchUpDelay   time.Duration // How long the download of a missed round stalls.
	pauseCount     int
	hasLeft        bool // Its operator runs in the next roster.
}

func newNode(w *world, index int) *node {
	return &node{world: w, index: index, disk: newEmptyDisk(), slowdown: 1}
}

func (n *node) getPublishedRound() uint64 { return uint64(len(n.disk.headers)) }

func (n *node) getClock() time.Time { return n.network.GenesisTime.Add(n.now + n.clockOffset) }

func (n *node) isMalicious() bool { return n.coalition.members.Contains(n.index) }

func (n *node) isResponsive() bool { return !n.process.hasCrashed && n.pauseCount == 0 }

func (n *node) getStatus() replica.Status { return n.process.replica.GetStatus() }

// process is one run of the operator program, with a model of its shell.
type process struct {
	*node
	replica    *replica.Replica
	startedAt  time.Duration
	hasCrashed bool
	backlog    []event // The events that arrived during a pause.

	unsynced      []machine.Effects
	isSyncing     bool
	syncStartedAt time.Duration

	lastBuild *inputSetBuild
	window    intake.Window
	keys      rotation.SetKeys
	lanes     map[uint64]*intake.Lane
	linkState
	mixerState
}

func (n *node) start() {
	keys := machine.Keys(n.getKeys(n.index))
	if n.hasLeft {
		return
	} else if n.change != nil {
		if keys = (rosterKeys{keys, n}); n.world == n.change.next {
			n.change.prepareStore(n)
		}
	}
	p := &process{node: n, startedAt: n.now, lanes: map[uint64]*intake.Lane{}, linkState: newLinkState(), mixerState: newMixerState()}
	p.replica = replica.New(replica.Config{
		Self:       n.index,
		Network:    n.network,
		Keys:       keys,
		IsDataLost: n.disk.isLost,
		Host:       n.host,
		Nonce:      n.random.Uint64(),
		Cascade:    cascade.Options{MinRelayedRowCount: 4}, // Simulated rounds are on both sides of this size.
	})
	if err := n.disk.store.Replay(p.replica.Restore); err != nil {
		n.failf("operator %d: %w", n.index, err)
	}
	n.process = p
	n.logf("operator %d starts", n.index)
	var tick func()
	tick = func() {
		p.replica.SetWorkerCount(p.workerCount)
		p.replica.Tick()
		p.scheduleStep(tickInterval, tick)
	}
	p.scheduleStep(n.drawDuration(tickInterval), tick)
}

// crash is a power loss: a random prefix of the unsynced steps reaches the disk.
func (n *node) crash() {
	p := n.process
	for _, effects := range p.unsynced[:n.random.IntN(len(p.unsynced)+1)] {
		n.disk.store.Apply(effects.Writes)
	}
	p.hasCrashed, p.unsynced = true, nil
	n.logf("operator %d crashes", n.index)
}

// replaceDisk gives a crashed node an old or empty disk. If isDeclared is false,
// the shell does not notice.
func (n *node) replaceDisk(replacement disk, isDeclared bool) {
	n.disk = replacement.clone()
	n.disk.isLost = n.disk.isLost || isDeclared
	n.checker.rolledBack.Add(n.index)
	n.logf("operator %d gets a disk with %d records, declared: %t", n.index, len(n.disk.store), isDeclared)
}

func (n *node) wipeDisk() { n.replaceDisk(newEmptyDisk(), true) }

func (n *node) pause() { n.pauseCount++ }

func (n *node) resume() {
	n.pauseCount--
	for _, e := range n.process.backlog {
		n.enqueue(n.drawDuration(4*timeStep), e)
	}
	n.process.backlog = nil
}

// scheduleStep runs action as a step of the replica after delay, unless p has crashed by then.
func (p *process) scheduleStep(delay time.Duration, action func()) {
	p.enqueue(delay, event{process: p, action: action})
}

func (p *process) scheduleResult(delay time.Duration, result machine.Result) {
	p.scheduleStep(delay, func() { p.replica.HandleResult(result) })
}

func (p *process) handleEvent(e event) {
	// A restarted sender has replaced its connections, with the messages in them.
	if p.hasCrashed || e.sender != nil && e.sender != e.sender.node.process {
		return
	}
	if p.pauseCount > 0 {
		p.backlog = append(p.backlog, e)
		return
	}
	p.replica.SetTime(p.getClock(), p.now-p.startedAt)
	p.replica.ObserveUsage(p.measureUsage())
	if e.message != nil {
		p.replica.HandleMessage(e.sender.index, e.message)
	} else {
		e.action()
	}
	effects := p.replica.TakeEffects()
	for _, envelope := range effects.Heartbeats {
		p.send(envelope)
	}
	switch {
	case len(effects.Writes)+len(effects.Messages)+len(effects.Jobs) == 0:
	case len(effects.Writes) == 0 && len(p.unsynced) == 0:
		p.release(effects)
	default:
		p.unsynced = append(p.unsynced, effects)
		p.startSync()
	}
	for _, event := range effects.Events {
		if p.printsEvents {
			p.logf("operator %d round %d: %s %d", p.index, event.Round, event.Name, event.Operator)
		}
		if event.Name == "released" {
			p.checker.getRound(event.Round).releasers.Add(p.index)
		}
		p.faults.observeStep(p.node, event.Name)
		p.observeCascadeEvent(event)
	}
}

// startSync commits the unsynced steps as one group, and then releases their effects.
func (p *process) startSync() {
	count := len(p.unsynced)
	if p.isSyncing || count == 0 {
		return
	}
	p.isSyncing, p.syncStartedAt = true, p.now
	p.scheduleStep(p.drawDuration(maxSyncDuration+p.extraSyncDelay), func() {
		for _, effects := range p.unsynced[:count] {
			p.writeToDisk(effects.Writes)
			p.release(effects)
		}
		p.unsynced, p.isSyncing = slices.Delete(p.unsynced, 0, count), false
		p.startSync()
	})
}

func (p *process) writeToDisk(writes []machine.Write) {
	p.disk.store.Apply(writes)
	for _, write := range writes {
		p.checksum = crc32.Update(p.checksum+uint32(p.now), crc32.IEEETable, write.Value)
		if write.Key == "recovery/state" {
			p.disk.isLost = false
			p.checker.observeDataLoss(p.node)
		}
	}
}

func (p *process) release(effects machine.Effects) {
	for _, envelope := range effects.Messages {
		p.send(envelope)
	}
	for _, job := range effects.Jobs {
		if p.observeJob != nil {
			p.observeJob(p.node, job)
		}
		p.runJob(job)
	}
}

func (n *node) isReady() bool {
	available := n.getAvailable()
	return available.Contains(n.index) && available.Len() >= n.network.Quorum()
}
