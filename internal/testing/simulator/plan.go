package simulator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"runtime/debug"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/protocol"
)

// This file runs a plan: a list of faults on the reference cluster, which the search varies.

// The operators start planLead before the first cutoff, and as much earlier for each rowsPerLead rows.
const (
	planLead    = 30 * time.Second
	rowsPerLead = 500_000
)

// Operators is an operator set whose text has one digit for each member.
type Operators struct{ machine.OperatorSet }

func (d Operators) MarshalText() (text []byte, _ error) {
	for index := 1; index <= operatorCount; index++ {
		if d.Contains(index) {
			text = append(text, '0'+byte(index))
		}
	}
	return text, nil
}

func (d *Operators) UnmarshalText(text []byte) error {
	for _, digit := range text {
		if digit < '1' || digit > '0'+operatorCount {
			return fmt.Errorf("operators %q: expected digits from 1 to %d", text, operatorCount)
		}
		d.Add(int(digit - '0'))
	}
	return nil
}

// Seconds is a duration that is a plain number in JSON.
type Seconds float64

func (s Seconds) ToDuration() time.Duration { return scaleCost(time.Second, float64(s)) }

// Fault is one failure or one tactic of liars. faultKinds says what each kind does with the fields.
type Fault struct {
	Kind   string
	Actors Operators
	Peers  Operators `json:",omitzero"`
	// Subjects selects the kinds of records, files, messages or jobs that are affected.
	Subjects []string `json:",omitempty"`
	Amount   float64  `json:",omitzero"`
	// InTurn limits a tactic to the first of Actors that is not excluded, so that each spoils its own attempt.
	InTurn bool `json:",omitzero"`

	// The fault begins Start after its trigger in Round. The trigger is the first actor's event
	// Phase once that actor has seen ExclusionCount exclusions or, without Phase, the cutoff.
	Round          uint64
	Phase          string  `json:",omitzero"`
	ExclusionCount int     `json:",omitzero"`
	Start          Seconds `json:",omitzero"`
	Duration       Seconds `json:",omitzero"` // 0 means that it never ends.
	Period         Seconds `json:",omitzero"` // The time after which it begins again, or 0.
}

func (f Fault) getDelay() time.Duration { return Seconds(f.Amount).ToDuration() }

// Plan determines a run exactly.
type Plan struct {
	Family     string `json:",omitzero"`
	Seed       uint64
	RoundCount uint64
	RowCount   int       `json:",omitzero"` // 0 means referenceRowCount.
	Liars      Operators `json:",omitzero"`
	Faults     []Fault
}

func (p Plan) String() string {
	text, _ := json.Marshal(p)
	return string(text)
}

// Outcome holds the worst values of a plan's rounds.
type Outcome struct {
	FromCutoff, FromDecision time.Duration
	// LeftOut are the operators without a fault that were excluded from an attempt.
	LeftOut machine.OperatorSet
	// Shufflers are those of the last round.
	Shufflers machine.OperatorSet
	// HealthyCharge is the most that one of those has taken from another's wait budget.
	HealthyCharge time.Duration
	// LateStep is the longest step that one of those has used after cascade.LateRoundAge.
	LateStep time.Duration
	Err      error
}

func (o Outcome) String() string {
	leftOut, _ := Operators{o.LeftOut}.MarshalText()
	return fmt.Sprintf("%.2f s from cutoff, %.2f s from decision, healthy operators left out [%s] and charged %.2f s, late step %.2f s, error %v",
		o.FromCutoff.Seconds(), o.FromDecision.Seconds(), leftOut, o.HealthyCharge.Seconds(), o.LateStep.Seconds(), o.Err)
}

// planRun is the state of a running plan.
type planRun struct {
	*world
	Plan
	Outcome
	tactics     *liarTactics
	healthy     machine.OperatorSet
	isTriggered []bool                           // Parallel to Faults.
	faultEndsAt [operatorCount + 1]time.Duration // Of each operator's latest fault with a Period.
	decidedAt   map[uint64]time.Duration
}

// RunPlan runs p on the model of the reference cluster.
func RunPlan(p Plan) (result Outcome) {
	rowCount := cmp.Or(p.RowCount, referenceRowCount)
	w := newReferenceWorld(p.Seed, func(network *protocol.Network) {
		network.MaxRoundSize = max(network.MaxRoundSize, rowCount)
		if p.RoundCount == 1 {
			network.RoundDuration = protocol.NewDefaultParameters().RoundDuration
		}
	})
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w.now, w.coalition.members = w.getCutoff(1)-planLead*time.Duration(1+rowCount/rowsPerLead), p.Liars.OperatorSet
	r := &planRun{world: w, Plan: p, tactics: installLiarTactics(w), healthy: w.getHonest() &^ p.getFaultyOperators(),
		isTriggered: make([]bool, len(p.Faults)), decidedAt: map[uint64]time.Duration{}}
	w.observeEvent = r.handleEvent
	w.startNodes()
	w.runFor(time.Second)
	for _, f := range p.Faults {
		if f.Phase == "" {
			r.scheduleFault(f, w.getCutoff(f.Round)-w.now)
		}
	}
	w.runFor(2 * timeStep) // The length of a burst depends on the link rates.
	for round := uint64(1); round <= p.RoundCount; round++ {
		w.scheduleBurst(round, rowCount, cmp.Or(r.healthy, w.getHonest()))
	}
	for round := uint64(1); round <= p.RoundCount && w.err == nil; round++ {
		r.FromCutoff = max(r.FromCutoff, w.measurePublication(round))
		if decidedAt, isDecided := r.decidedAt[round]; isDecided {
			r.FromDecision = max(r.FromDecision, w.now-decidedAt)
		}
	}
	r.Shufflers, r.Outcome.Err = w.checker.getRound(p.RoundCount).shufflers, w.err
	return r.Outcome
}

func (r *planRun) handleEvent(n *node, event machine.Event) {
	if _, isDecided := r.decidedAt[event.Round]; event.Name == "decided" && !isDecided && r.healthy.Contains(n.index) {
		r.decidedAt[event.Round] = r.now
	}
	// After its publication by a quorum, a round can leave out operators that have moved on.
	if event.Name == timeline.EventSkipped && r.healthy.Contains(n.index) && uint64(len(r.checker.headers)) < event.Round {
		r.LeftOut |= r.healthy & newSet(event.Operator)
	}
	if (event.Name == timeline.EventSkipped || event.Name == timeline.EventChainVerified) && r.healthy.Contains(n.index) {
		r.readCascadeState(n)
	}
	for index, f := range r.Faults {
		isOwnEvent := event.Operator == 0 || event.Operator == n.index || event.Name == timeline.EventSkipped
		if f.Phase == event.Name && f.Round == event.Round && isOwnEvent && !r.isTriggered[index] &&
			f.Actors.Contains(n.index) && n.process.excluded[f.Round].Len() >= f.ExclusionCount {
			r.isTriggered[index] = true
			r.scheduleFault(f, 0)
		}
	}
}

// readCascadeState reads the cascade's private budgets and timing. An exclusion is too rare to guide the search.
func (r *planRun) readCascadeState(n *node) {
	for _, round := range readField(reflect.ValueOf(n.process.replica), "cascade", "rounds").Seq2() {
		if r.now > r.getCutoff(readField(round, "number").Uint())+cascade.LateRoundAge+time.Second {
			r.LateStep = max(r.LateStep, time.Duration(readField(round, "timing", "Step").Int()))
		}
		charges := readField(round, "delays", "record", "Charges")
		for peer := range r.healthy.All() {
			if peer != n.index {
				r.HealthyCharge = max(r.HealthyCharge, time.Duration(charges.Index(peer).Int()))
			}
		}
	}
}

func (r *planRun) scheduleFault(f Fault, triggerDelay time.Duration) {
	r.schedule(triggerDelay+f.Start.ToDuration(), func() {
		if f.Period > 0 {
			if r.scheduleFault(f, (f.Period - f.Start).ToDuration()); !r.reserveFaultSlot(f) {
				return
			}
		}
		r.logf("fault %s of %09b begins", f.Kind, f.Actors.OperatorSet)
		for _, actor := range r.listNodes(f.Actors.OperatorSet) {
			if repair := faultKinds[f.Kind].inject(r, f, actor); f.Duration > 0 {
				r.schedule(f.Duration.ToDuration(), repair)
			}
		}
	})
}

// faultKind describes the faults with one Kind.
type faultKind struct {
	subjects []string
	// Amount is drawn between these bounds, on a logarithmic scale.
	minAmount, maxAmount float64
	inject               func(r *planRun, f Fault, actor *node) (repair func())
}

const retransmissionTimeout = 300 * time.Millisecond

var directions = []string{"outbound", "inbound"}

// faultKinds holds the failures. The tactics of liars add themselves.
var faultKinds = map[string]faultKind{
	"crash":  {inject: func(r *planRun, _ Fault, actor *node) func() { return r.faults.crashNode(actor) }},
	"freeze": {inject: func(r *planRun, _ Fault, actor *node) func() { return r.faults.pauseNode(actor) }},
	// Without acknowledgments, TCP soon stops in the other direction too.
	"cut": {subjects: directions, inject: func(r *planRun, f Fault, actor *node) func() {
		repair, repairBoth, isRepaired := blockDirections(r, f, actor), func() {}, false
		r.schedule(retransmissionTimeout, func() {
			if f.Subjects = directions; !isRepaired {
				repairBoth = blockDirections(r, f, actor)
			}
		})
		return func() {
			isRepaired = true
			repair()
			repairBoth()
		}
	}},
	// A proxy can stall one direction alone.
	"stall": {subjects: directions, inject: blockDirections},
	// Amount is in Mbit/s.
	"slowLink": {subjects: directions, minAmount: 10, maxAmount: 500, inject: func(_ *planRun, f Fault, actor *node) func() {
		return injectForSubjects(f, func(direction string) func() {
			if direction == "outbound" {
				return scaleRate(&actor.uplink, f.Amount/referenceMegabits)
			}
			return scaleRate(&actor.downlink, f.Amount/referenceMegabits)
		})
	}},
	// Each actor's CPU is up to Amount times slower. The hosts of the reference cluster differ by 1.5.
	"unequalCPUs": {minAmount: 1.1, maxAmount: 1.5, inject: func(r *planRun, f Fault, actor *node) func() {
		return scaleRate(&actor.cpu, 1/drawItem(r.world, 1, 1, (1+f.Amount)/2, f.Amount))
	}},
	// Amount is the interval between reports, in seconds.
	"forgeDiagnosis": {inject: repeatAction((*liarTactics).forgeDiagnosis)},
	endEpochs:        {inject: activateTactic},
	// Amount is the longest sync, in seconds.
	"slowDisk": {minAmount: 0.05, maxAmount: 2, inject: func(_ *planRun, f Fault, actor *node) func() {
		actor.extraSyncDelay += f.getDelay()
		return func() { actor.extraSyncDelay -= f.getDelay() }
	}},
	// Each actor has Amount workers. They share one machine's link, unless Subjects has "links".
	"pool": {subjects: []string{"links"}, inject: func(_ *planRun, f Fault, actor *node) func() {
		actor.workerCount = int(f.Amount)
		actor.setCoreCount(f.Amount * referenceCoreCount)
		if len(f.Subjects) > 0 {
			actor.setLinkRate(f.Amount * referenceMegabits)
		}
		return func() {}
	}},
	// Amount is the time in seconds for the handshakes and the slow start of the actor's new connections.
	"coldConnections": {inject: func(_ *planRun, f Fault, actor *node) func() {
		actor.connectionSetupTime = f.getDelay()
		return func() { actor.connectionSetupTime = 0 }
	}},
	// Amount is the number of cores.
	"slowCPU": {minAmount: 0.2, maxAmount: 4, inject: func(_ *planRun, f Fault, actor *node) func() {
		return scaleRate(&actor.cpu, f.Amount/referenceCoreCount)
	}},
}

func blockDirections(r *planRun, f Fault, actor *node) (repair func()) {
	self, peers := newSet(actor.index), f.Peers.OperatorSet
	return injectForSubjects(f, func(direction string) func() {
		if direction == "outbound" {
			return r.blockLinks(self, peers)
		}
		return r.blockLinks(peers, self)
	})
}

func scaleRate(r *resource, factor float64) (repair func()) {
	r.rate *= factor
	return func() { r.rate /= factor }
}

func injectForSubjects(f Fault, inject func(subject string) (repair func())) (repair func()) {
	var repairs []func()
	for _, subject := range f.Subjects {
		repairs = append(repairs, inject(subject))
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

func roundToThousandths(value float64) float64 { return math.Round(1000*value) / 1000 }
