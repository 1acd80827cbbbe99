package simulator

import (
	"sync"
	"time"

	"petrel.example/petrel/internal/machine"
)

// faultInjector injects random faults that involve no malicious operator.
type faultInjector struct {
	*world
	// targets are the operators whose machines and links may fail.
	targets machine.OperatorSet
	// diskTargets are those that may also come back with an old or empty disk.
	diskTargets machine.OperatorSet
	// hidesRollbacks permits old disks that the shell does not notice.
	hidesRollbacks bool
	// stepPercent is the probability of a fault right after a step of agreement.
	stepPercent int
	// permanentPercent is the probability that a fault lasts until stop.
	permanentPercent int

	snapshots [maxOperatorCount + 1]*disk
	repairs   []func()
}

// blockLinks drops all traffic from senders to recipients, and returns the repair.
func (w *world) blockLinks(senders, recipients machine.OperatorSet) (repair func()) {
	w.logf("links from %09b to %09b are blocked", senders, recipients)
	w.updateLinks(senders, recipients, func(l *link) { l.blockCount++ })
	return func() {
		w.logf("links from %09b to %09b are unblocked", senders, recipients)
		w.updateLinks(senders, recipients, func(l *link) { l.blockCount-- })
	}
}

// partition cuts side off from all other operators, and returns the repair.
func (w *world) partition(side machine.OperatorSet) (repair func()) {
	others := w.getAllOperators() &^ side
	repairOutbound, repairInbound := w.blockLinks(side, others), w.blockLinks(others, side)
	return func() {
		repairOutbound()
		repairInbound()
	}
}

// degradeLinks adds loss and jitter to the links of side, and returns the repair.
func (w *world) degradeLinks(side machine.OperatorSet, lossPercent int, jitter time.Duration) (repair func()) {
	change := func(sign int) {
		w.logf("links of %09b change by %d%% loss and %v jitter", side, sign*lossPercent, time.Duration(sign)*jitter)
		update := func(l *link) {
			l.lossPercent += sign * lossPercent
			l.extraJitter += time.Duration(sign) * jitter
		}
		w.updateLinks(side, w.getAllOperators(), update)
		w.updateLinks(w.getAllOperators()&^side, side, update)
	}
	change(1)
	return func() { change(-1) }
}

// scheduleFaults spreads count faults over the rounds up to lastRound, most of them
// in the seconds after a cutoff.
func (f *faultInjector) scheduleFaults(count int, lastRound uint64) {
	drawTime := func() time.Duration {
		if f.drawBool(30) {
			return f.drawDuration(f.getCutoff(lastRound))
		}
		return f.getCutoff(1+f.random.Uint64N(lastRound)) - delta + f.drawDuration(8*delta)
	}
	for range count {
		f.schedule(drawTime(), func() { f.injectFault(f.drawSubset(f.targets)) })
	}
	for _, n := range f.listNodes(f.diskTargets) {
		for range 3 {
			f.schedule(drawTime(), func() { f.snapshots[n.index] = new(n.disk.clone()) })
		}
	}
}

// observeStep may inject a fault at n, which has just added name to a round's timeline.
func (f *faultInjector) observeStep(n *node, name string) {
	switch name {
	case "sealed", "proposed", "voted", "locked", "committed", "decided", "view_changed", "header_signed",
		"shuffle_started", "list_received", "gate_opened", "decrypted":
		if f.targets.Contains(n.index) && f.drawBool(f.stepPercent) {
			var victim machine.OperatorSet
			victim.Add(n.index)
			f.schedule(f.drawDuration(2*maxSyncDuration), func() { f.injectFault(victim) })
		}
	}
}

func (f *faultInjector) injectFault(victims machine.OperatorSet) {
	if f.targets == 0 {
		return
	}
	others := f.getAllOperators() &^ victims
	switch f.random.IntN(10) {
	case 0, 1:
		f.scheduleRepair(f.partition(victims))
	case 2:
		f.scheduleRepair(f.blockLinks(victims, f.drawSubset(others)))
	case 3:
		f.scheduleRepair(f.blockLinks(f.drawSubset(others), victims))
	case 4:
		f.scheduleRepair(f.degradeLinks(victims, drawItem(f.world, 0, 1, 20, 60), drawItem(f.world, 0, delta, 6*delta)))
	default:
		inject := drawItem(f.world, f.crashNode, f.crashNode, f.crashNode, f.pauseNode, f.shiftClock, f.slowDownNode, f.stallCatchUp)
		for _, n := range f.listNodes(victims) {
			f.scheduleRepair(inject(n))
		}
	}
}

func (f *faultInjector) scheduleRepair(repair func()) {
	repair = sync.OnceFunc(repair)
	f.repairs = append(f.repairs, repair)
	if !f.drawBool(f.permanentPercent) {
		f.schedule(f.drawDuration(drawItem(f.world, delta, 6*delta, 2*roundDuration)), repair)
	}
}

// stop repairs every fault and injects no more.
func (f *faultInjector) stop() {
	f.targets = 0
	for _, repair := range f.repairs {
		repair()
	}
}

func (f *faultInjector) crashNode(n *node) (repair func()) {
	if n.process.hasCrashed {
		return func() {}
	}
	n.crash()
	if !f.diskTargets.Contains(n.index) || f.drawBool(30) {
		return n.start
	}
	if snapshot := f.snapshots[n.index]; snapshot != nil && f.drawBool(60) {
		n.replaceDisk(*snapshot, !f.hidesRollbacks)
	} else {
		n.wipeDisk()
	}
	return n.start
}

func (f *faultInjector) pauseNode(n *node) (repair func()) {
	f.logf("operator %d is paused", n.index)
	n.pause()
	return func() {
		f.logf("operator %d is resumed", n.index)
		n.resume()
	}
}

func (f *faultInjector) shiftClock(n *node) (repair func()) {
	shift := drawItem(f.world, 24*time.Hour, -24*time.Hour, f.drawDuration(2*roundDuration), -f.drawDuration(2*roundDuration))
	f.logf("the clock of operator %d jumps by %v", n.index, shift)
	n.clockOffset += shift
	return func() { n.clockOffset -= shift }
}

func (f *faultInjector) slowDownNode(n *node) (repair func()) {
	n.slowdown, n.extraSyncDelay = drawItem[time.Duration](f.world, 1, 10, 100), drawItem(f.world, 0, delta, 4*delta)
	f.logf("operator %d is %d times slower and syncs in up to %v", n.index, n.slowdown, n.extraSyncDelay)
	return func() { n.slowdown, n.extraSyncDelay = 1, 0 }
}

// stallCatchUp crashes n, and delays its downloads of the rounds that it then misses.
func (f *faultInjector) stallCatchUp(n *node) (repair func()) {
	n.catchUpDelay = f.drawDuration(3 * roundDuration)
	f.schedule(4*roundDuration, func() { n.catchUpDelay = 0 })
	return f.crashNode(n)
}

// stepClock moves the clock of the honest n ahead by step for duration. The coalition
// reports the same time to audience.
func (w *world) stepClock(n *node, step, duration time.Duration, audience machine.OperatorSet) {
	w.logf("the clock of operator %d steps by %v, confirmed to %09b", n.index, step, audience)
	w.coalition.steppedOperator, w.coalition.confirmsClockTo = n.index, audience
	n.clockOffset += step
	w.schedule(duration, func() { n.clockOffset -= step })
}

// scheduleClockStep steps the clock of one timely operator, which must stay timely.
func (w *world) scheduleClockStep() {
	n := drawItem(w, w.listNodes(w.timely)...)
	step, duration := drawItem(w, 24*time.Hour, w.drawDuration(4*roundDuration)), w.drawDuration(drawItem(w, 4*delta, 2*roundDuration))
	audience := drawItem(w, newSet(n.index), w.getAllOperators(), w.drawSubset(w.getAllOperators()))
	// A clock that is wrong at the first step of its process counts as a faulty operator.
	w.schedule(2*tickInterval+w.drawDuration(w.getCutoff(lastLabel)), func() { w.stepClock(n, step, duration, audience) })
}
