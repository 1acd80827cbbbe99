package simulator

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

// Roster is the size of a simulated network and of its quorums.
type Roster struct{ OperatorCount, Quorum int }

// The simulated rosters. Each has maxFaultCount operators outside a quorum.
var (
	Majority      = Roster{operatorCount, quorum}
	Supermajority = Roster{maxOperatorCount, maxOperatorCount - maxFaultCount}
)

const (
	// operatorCount, quorum and allOperators describe Majority, which plans and most scenarios
	// use. Code that seeds run takes them from its world.
	operatorCount    = 9
	quorum           = 5
	maxFaultCount    = operatorCount - quorum
	maxOperatorCount = 13

	roundDuration = 10 * time.Second
	delta         = 500 * time.Millisecond
	releaseDelay  = 10 * delta
	// publicationDeadline is the promised time from cutoff to publication.
	publicationDeadline = 180 * time.Second

	// timeStep is the resolution of virtual time.
	timeStep = 5 * time.Millisecond
	// wheelSize is the number of time steps in one turn of the timing wheel.
	wheelSize = 256
)

// event is a message delivery if message is set, and otherwise a call of action.
type event struct {
	dueAt time.Duration
	// process must be running for the event to happen. It is nil for a global event.
	process *process
	action  func()
	sender  *process
	message machine.Message
}

// eventLoop is the virtual time of one simulation run, and its outcome.
type eventLoop struct {
	now       time.Duration // Since genesis.
	wheel     [wheelSize][]event
	hashCount uint64
	checksum  uint32 // Of all writes and their times.
	err       error  // The first violation.
}

// world is one roster in a simulation run.
type world struct {
	*eventLoop
	random  *rand.Rand
	network *protocol.Network
	change  *rosterChange // Nil unless the run has a second roster.

	nodes []*node // In roster order.
	links [maxOperatorCount + 1][maxOperatorCount + 1]link
	// timely holds the honest operators that no fault affects. It is empty or a quorum.
	timely    machine.OperatorSet
	coalition *coalition
	faults    faultInjector
	checker   checker

	// hasResourceModel makes jobs and transfers share the hardware of their nodes.
	// Without it, each takes a short random time, which is faster to simulate.
	hasResourceModel bool
	// rowsPerID is the number of submissions that one ID stands for.
	rowsPerID int
	flowScheduler

	batches   map[protocol.Hash]*batch
	inputSets map[protocol.Hash][]protocol.SubmissionID // By root.
	contents  map[protocol.Hash]content

	// filterMessage, if set, sees each message and may drop it.
	filterMessage func(message machine.Message) (isDelivered bool)
	// filterLink is filterMessage for a test that needs the sender and the recipient.
	filterLink func(sender, recipient int, message machine.Message) (isDelivered bool)
	// filterBatch is filterLink for batches.
	filterBatch func(sender, recipient int, sent *batch) (isDelivered bool)
	// observeEvent, if set, sees each timeline event.
	observeEvent func(*node, machine.Event)
	// observeJob, if set, sees each job that starts.
	observeJob func(*node, machine.Job)
	// getJobDelay and getUploadFault, if set, slow down an operator in the resource model.
	getJobDelay    func(*node, machine.Job) time.Duration
	getUploadFault func(source, recipient int, file job.File) uploadFault
	// usesCodec passes every message through the wire encoding.
	usesCodec    bool
	printsEvents bool
}

func newWorld(seed uint64) *world { return newRosterWorld(Majority, seed) }

func newRosterWorld(roster Roster, seed uint64) *world {
	w := &world{
		eventLoop: new(eventLoop),
		random:    rand.New(rand.NewPCG(seed, 0)),
		network:   machinetest.NewNetwork(roster.OperatorCount),
		batches:   map[protocol.Hash]*batch{},
		inputSets: map[protocol.Hash][]protocol.SubmissionID{},
		contents:  map[protocol.Hash]content{},

		rowsPerID:    1,
		printsEvents: PrintsEvents,
	}
	w.network.RoundDuration, w.network.MaxMessageDelay, w.network.ReleaseDelay = roundDuration, delta, releaseDelay
	w.network.MinRoundSize, w.network.Threshold = 1, roster.Quorum
	w.coalition, w.faults, w.checker = newCoalition(w), faultInjector{world: w}, newChecker(w)
	for index := 1; index <= roster.OperatorCount; index++ {
		w.nodes = append(w.nodes, newNode(w, index))
	}
	return w
}

func (w *world) getNode(index int) *node { return w.nodes[index-1] }

// listNodes returns the nodes of operators, in roster order.
func (w *world) listNodes(operators machine.OperatorSet) []*node {
	var nodes []*node
	for _, n := range w.nodes {
		if operators.Contains(n.index) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

const allOperators = machine.OperatorSet(1<<operatorCount - 1)

func (w *world) getAllOperators() machine.OperatorSet { return 1<<len(w.nodes) - 1 }

// getKeys returns the keys of operator self, which with 0 only verify.
func (w *world) getKeys(self int) machinetest.Keys {
	return machinetest.Keys{Self: self, RosterSize: w.network.OperatorCount(), Threshold: w.network.Quorum()}
}

func (w *world) getHonest() machine.OperatorSet { return w.getAllOperators() &^ w.coalition.members }

func (w *world) startNodes() {
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) enqueue(delay time.Duration, e event) {
	e.dueAt = w.now + max(delay, timeStep).Truncate(timeStep)
	slot := &w.wheel[e.dueAt/timeStep%wheelSize]
	*slot = append(*slot, e)
}

// schedule calls action after delay.
func (w *world) schedule(delay time.Duration, action func()) { w.enqueue(delay, event{action: action}) }

// runUntil advances to deadline, or until isDone (which may be nil) or a violation.
// It reports whether isDone returned true.
func (w *world) runUntil(deadline time.Duration, isDone func() bool) bool {
	var due []event
	for w.now < deadline && w.err == nil {
		if isDone != nil && isDone() {
			return true
		}
		if w.hasResourceModel {
			w.advanceFlows()
		}
		w.now += timeStep
		slot := &w.wheel[w.now/timeStep%wheelSize]
		due, *slot = *slot, due[:0]
		for _, e := range due {
			if e.dueAt > w.now {
				*slot = append(*slot, e)
			} else if e.process != nil {
				e.process.handleEvent(e)
			} else {
				e.action()
			}
		}
	}
	return false
}

// waitForPublication fails the run unless operators publish round within
// publicationDeadline, counted from its cutoff or from now.
func (w *world) waitForPublication(operators machine.OperatorSet, round uint64) {
	nodes := w.listNodes(operators)
	isPublished := func() bool {
		for len(nodes) > 0 && nodes[0].getPublishedRound() >= round {
			nodes = nodes[1:]
		}
		return len(nodes) == 0 || w.checker.isForkAllowed && w.checker.hasForkEvidence
	}
	if !w.runUntil(max(w.now, w.getCutoff(round))+publicationDeadline, isPublished) && w.err == nil {
		w.failf("no progress: operator %d has published round %d, expected %d", nodes[0].index, nodes[0].getPublishedRound(), round)
	}
}

func (w *world) getCutoff(round uint64) time.Duration {
	return time.Duration(round) * w.network.RoundDuration
}

func (w *world) getOpenRound() uint64 { return uint64(w.now/w.network.RoundDuration) + 1 }

func (w *world) failf(format string, arguments ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %w", w.now, fmt.Errorf(format, arguments...))
	}
}

func (w *world) logf(format string, arguments ...any) {
	if w.printsEvents {
		fmt.Printf("%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newHash returns a hash that differs from all earlier ones.
func (w *world) newHash() (hash protocol.Hash) {
	w.hashCount++
	binary.BigEndian.PutUint64(hash[:], w.random.Uint64())
	binary.BigEndian.PutUint64(hash[8:], w.hashCount)
	return hash
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) drawBool(percent int) bool { return percent > 0 && w.random.IntN(100) < percent }

// drawOperators returns count random members of candidates, or all if there are fewer.
func (w *world) drawOperators(candidates machine.OperatorSet, count int) (chosen machine.OperatorSet) {
	for _, offset := range w.random.Perm(len(w.nodes)) {
		if candidates.Contains(offset+1) && chosen.Len() < count {
			chosen.Add(offset + 1)
		}
	}
	return chosen
}

// drawSubset returns a random non-empty subset of candidates.
func (w *world) drawSubset(candidates machine.OperatorSet) machine.OperatorSet {
	return w.drawOperators(candidates, 1+w.random.IntN(max(candidates.Len(), 1)))
}

func drawItem[T any](w *world, items ...T) T { return items[w.random.IntN(len(items))] }

var newSet = machinetest.NewOperatorSet

// firstLeaders lead views 0 to 3 of round 1.
var firstLeaders = newSet(2, 3, 4, 5)

func (w *world) runFor(duration time.Duration) { w.runUntil(w.now+duration, nil) }

// waitUntil fails the run unless isDone returns true within timeout.
func (w *world) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	if !w.runUntil(w.now+timeout, isDone) {
		w.failf("timeout after %v: expected %s", timeout, description)
	}
}

func (w *world) expect(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		w.failf(format, arguments...)
	}
}

// submitForReceipt sends a new submission with the open label to entry and waits for its receipt.
func (w *world) submitForReceipt(entry int) protocol.SubmissionID {
	id, receiptCount := w.newSubmissionID(w.getOpenRound()), len(w.checker.receipts)
	w.getNode(entry).submit(id)
	w.waitUntil("a receipt", 2*time.Second, func() bool { return len(w.checker.receipts) > receiptCount })
	return id
}

func (w *world) applyToNodes(operators machine.OperatorSet, action func(*node)) {
	for _, n := range w.listNodes(operators) {
		action(n)
	}
}
