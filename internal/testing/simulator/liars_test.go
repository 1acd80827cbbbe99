package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file has liars that know the cascade's deadlines, on the reference cluster.

// liarRoundLimit is the goal from decision to publication. These tests count it from the cutoff.
const liarRoundLimit = 45 * time.Second

func startLiarRound(t *testing.T, liars machine.OperatorSet, rowCount int) *world {
	t.Parallel()
	w := startReferenceScenario(t, 1)
	w.coalition.members = liars
	// Without round trip times, the ring is the roster's.
	w.filterMessage = func(message machine.Message) bool { _, ok := message.(cascade.ClockOffsets); return !ok }
	w.scheduleBurst(1, rowCount, w.getHonest())
	return w
}

func (w *world) expectLiarRoundLimit(t *testing.T, shufflers machine.OperatorSet) {
	elapsed, actual := w.measurePublication(1), w.checker.getRound(1).shufflers
	t.Logf("published after %v, with the shufflers %09b", elapsed, actual)
	w.expect(elapsed <= liarRoundLimit, "round 1 was published %v after cutoff, expected at most %v", elapsed, liarRoundLimit)
	w.expect(actual&shufflers == shufflers, "round 1 was shuffled by %09b, expected at least %09b", actual, shufflers)
}

func (c *coalition) deliverRecord(sender int, recipients machine.OperatorSet, record recordlog.Record) {
	c.deliver(c.getNode(sender), recipients, 0, recordlog.Records{Round: 1, Records: []recordlog.Record{record}})
}

// Four honest operators get the liar's true proof record and complete the chain. Three get one
// whose file does not exist, and the eighth crashes, so that neither group is a quorum.
func TestStressTwoProofsAndOneCrash(t *testing.T) {
	const liar, victim = 2, 1
	w, hasSplit := startLiarRound(t, newSet(liar), referenceRowCount), false
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		sent, isRecords := message.(recordlog.Records)
		index := slices.IndexFunc(sent.Records, func(record recordlog.Record) bool { return record.Proof != nil && record.Proof.Operator == liar })
		if index >= 0 && !hasSplit {
			hasSplit = true
			forged := *sent.Records[index].Proof
			forged.Proof = w.newHash()
			w.schedule(time.Second, func() {
				w.coalition.deliverRecord(liar, newSet(3, 4, 5, 6), sent.Records[index])
				w.coalition.deliverRecord(liar, newSet(7, 8, 9), signProof(forged))
				w.getNode(victim).crash()
			})
			w.schedule(2*time.Second, w.getNode(liar).crash)
		}
		return !(hasSplit && isRecords && sender == liar)
	}
	w.expectLiarRoundLimit(t, allOperators&^newSet(liar, victim))
	w.expect(hasSplit, "the liar signed no proof")
}

// The leader signs another ring order whenever a liar that never shuffles has spent most of its budget.
func TestStressRingOrdersResetTheTimeout(t *testing.T) {
	const leader, interval = 2, 3 * time.Second
	w := startLiarRound(t, newSet(leader, 5), referenceRowCount)
	w.coalition.mixPercents[withholdStage] = 100
	for delay := interval; delay < publicationDeadline; delay += interval {
		w.schedule(w.getCutoff(1)+delay-w.now, func() {
			order := recordlog.RingOrder{Operators: []byte{leader, 1, 3, 4, 5, 6, 7, 8, 9}}
			followers := order.Operators[1:]
			w.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
			order.Signature = machinetest.Sign(leader, order.Statement(1))
			w.coalition.deliverRecord(leader, w.getHonest(), recordlog.Record{Ring: &order})
		})
	}
	w.expectLiarRoundLimit(t, w.getHonest())
}

// slowLiars each use up the allowance for their stage, and then complain about their input.
// They sign the stage signingDelay after every honest operator has fetched that input.
type slowLiars struct {
	*world
	allowance, signingDelay time.Duration
	// If spoilsChains is set, the first liar of each chain withholds its proof.
	spoilsChains bool

	stages     map[protocol.Hash]roundrecord.Stage
	signedAt   map[protocol.Hash]time.Duration // By stage ID.
	complaints map[int]protocol.Hash
	holders    map[protocol.Hash]machine.OperatorSet // By file hash.
	heldAt     map[protocol.Hash]time.Duration
}

func (l *slowLiars) filterLink(sender, recipient int, message machine.Message) bool {
	isLiar := l.coalition.members.Contains(sender)
	switch sent := message.(type) {
	case gossip.Status:
		for _, held := range sent.Files {
			hash := held.Hash
			if l.holders[hash] |= newSet(sender); l.getHonest()&^l.holders[hash] == 0 && l.heldAt[hash] == 0 {
				l.heldAt[hash] = l.now
			}
		}
		sent.Complaint = l.complaints[sender]
		message = sent
	case recordlog.Records:
		sent.Records = slices.DeleteFunc(slices.Clone(sent.Records), l.isWithheld)
		message = sent
	default:
		return true
	}
	if isLiar {
		l.coalition.deliver(l.getNode(sender), newSet(recipient), 0, message)
	}
	return !isLiar
}

func (l *slowLiars) isWithheld(record recordlog.Record) bool {
	switch liars := l.coalition.members; {
	case record.Stage != nil:
		stage := record.Stage.Stage
		l.observeStage(stage)
		return liars.Contains(stage.Operator) && (l.heldAt[stage.InputList] == 0 || l.now < l.heldAt[stage.InputList]+l.signingDelay)
	case record.Proof != nil && l.spoilsChains:
		firstLiar := 0
		for stage, ok := l.stages[record.Proof.Chain]; ok; stage, ok = l.stages[stage.Parent] {
			if liars.Contains(stage.Operator) {
				firstLiar = stage.Operator
			}
		}
		return record.Proof.Operator == firstLiar
	}
	return record.Accusation != nil
}

func (l *slowLiars) observeStage(stage roundrecord.Stage) {
	if _, isKnown := l.stages[stage.ID()]; isKnown {
		return
	}
	if l.stages[stage.ID()], l.signedAt[stage.ID()] = stage, l.now; l.coalition.members.Contains(stage.Operator) {
		l.schedule(l.signedAt[stage.Parent]+l.allowance-l.now, func() {
			l.complaints[stage.Operator] = stage.Parent
			l.coalition.deliver(l.getNode(stage.Operator), allOperators&^newSet(stage.Operator), 0, gossip.Status{Round: 1, Complaint: stage.Parent})
		})
	}
}

func TestStressSlowLiars(t *testing.T) {
	t.Parallel()
	// A released stage travels in the answer to the next Status.
	const recordRelayTime = 700 * time.Millisecond
	// These are the cascade's step and budget on the modelled cluster, rounded down.
	for _, test := range []struct {
		rowCount     int
		step, budget time.Duration
	}{
		{referenceRowsPerID, 200 * time.Millisecond, 2900 * time.Millisecond},
		{referenceRowCount, 350 * time.Millisecond, 3600 * time.Millisecond},
	} {
		for _, spoilsChains := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d rows, spoiling %t", test.rowCount, spoilsChains), func(t *testing.T) {
				w := startLiarRound(t, alternateShufflers, test.rowCount)
				liars := &slowLiars{world: w, allowance: test.step, signingDelay: test.budget - recordRelayTime, spoilsChains: spoilsChains,
					stages: map[protocol.Hash]roundrecord.Stage{}, signedAt: map[protocol.Hash]time.Duration{}, complaints: map[int]protocol.Hash{},
					holders: map[protocol.Hash]machine.OperatorSet{}, heldAt: map[protocol.Hash]time.Duration{}}
				shufflers := allOperators
				if spoilsChains { // A liar then keeps its budget for the attempt that it spoils.
					liars.signingDelay, shufflers = 0, w.getHonest()
				}
				w.filterLink = liars.filterLink
				w.expectLiarRoundLimit(t, shufflers)
				w.expect(w.now-w.getCutoff(1) > maxFaultCount*(test.budget-recordRelayTime), "the liars have not used their budgets")
			})
		}
	}
}
