package simulator

import (
	"maps"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

// This file draws and varies the plans of the search.

// Family is a class of plans with one goal.
type Family struct {
	Name                           string
	MaxFromCutoff, MaxFromDecision time.Duration
	draw                           func(*planner)
	// fixesFaults limits the variation to a fault's operators, because the goal names the rest.
	fixesFaults bool
	// drawExtraFault, if set, lets a variation add faults.
	drawExtraFault func(*planner) Fault
	// seeksExclusion makes the search raise outcome.HealthyCharge, and not the time.
	seeksExclusion bool
	// IsExpensive leaves the family out unless -search-seeds is given.
	IsExpensive bool
}

const (
	// fromTheStart is a fault.Start that precedes the run.
	fromTheStart Seconds = -1000
	maxLiarDelay         = 45 * time.Second
	// minReleasingLifetime exceeds the release wait. TestRestartsWithinReleaseDelayDoNotBlockRelease has shorter ones.
	minReleasingLifetime Seconds = 25
	// maxDisputeDelay makes the one family that exceeds maxLiarDelay maximize the time from the decision.
	maxDisputeDelay = 80 * time.Second
)

var (
	mixingPhases = []string{"released", timeline.EventShuffled, timeline.EventProved, timeline.EventListReceived, timeline.EventChainVerified,
		timeline.EventShared, timeline.EventSliceCombined, timeline.EventDecrypted}
	allPhases    = append([]string{"sealed", "voted", "locked", "decided", timeline.EventInputOpened}, mixingPhases...)
	failureKinds = []string{"crash", "freeze", "cut", "cut"}
	benignKinds  = []string{"crash", "freeze", "cut", "stall", "slowLink", "slowCPU"}
)

// Families are the classes of plans that the search draws.
var Families = []Family{
	{Name: "one-failure", MaxFromCutoff: 5 * time.Second, draw: func(p *planner) {
		p.addFault(p.drawTrigger(p.drawFault(drawItem(p.world, failureKinds...), p.drawOperators(allOperators, 1)), allPhases))
	}},
	{Name: "one-slow", MaxFromCutoff: 5 * time.Second, fixesFaults: true, draw: func(p *planner) {
		p.RoundCount = 3
		p.addSlowdown(p.drawOperators(allOperators, 1), 50, 0.1*referenceCoreCount)
	}},
	{Name: "any-slowdown", MaxFromDecision: maxLiarDelay, draw: func(p *planner) {
		f := p.drawFault(drawItem(p.world, "slowLink", "slowCPU"), p.drawOperators(allOperators, 1))
		p.addFault(drawItem(p.world, f, p.drawTrigger(f, allPhases)))
	}},
	{Name: "four-in-turn", MaxFromCutoff: 10 * time.Second, draw: (*planner).addFailuresInTurn},
	{Name: "large-round", MaxFromCutoff: 150 * time.Second, IsExpensive: true, draw: func(p *planner) {
		p.RowCount = 2_000_000
		p.addFailuresInTurn()
		for index := range p.Faults {
			p.Faults[index].Start *= 20
		}
	}},
	{Name: "down-before", MaxFromCutoff: 21500 * time.Millisecond, fixesFaults: true, draw: func(p *planner) {
		for _, n := range p.listNodes(p.drawOperators(allOperators, drawItem(p.world, 3, 4))) {
			f := p.drawFault(drawItem(p.world, "crash", "freeze"), newSet(n.index))
			f.Start = -15
			p.addFault(f)
		}
	}},
	{Name: "evenly-slow", fixesFaults: true, draw: func(p *planner) {
		p.RoundCount = 2
		p.addSlowdown(allOperators, p.drawLogarithmic(100, 400), p.drawLogarithmic(1, 4))
		p.varyHosts()
	}},
	{Name: "mixed-failures", MaxFromDecision: maxLiarDelay, drawExtraFault: (*planner).drawBenignFault, draw: func(p *planner) {
		for range 2 + p.random.IntN(6) {
			p.addFault(p.drawBenignFault())
		}
		p.varyHosts()
	}},
	{Name: "moving-faults", MaxFromCutoff: publicationDeadline, fixesFaults: true, draw: func(p *planner) {
		p.addMovingFaults(newBlockedUploads, p.random.IntN(maxFaultCount), 0, "freeze", "cut")
	}},
	{Name: "moving-restarts", MaxFromCutoff: publicationDeadline, fixesFaults: true, draw: func(p *planner) {
		p.addMovingFaults(newBlockedUploads, p.random.IntN(maxFaultCount), 0, "crash")
	}},
	{Name: "moving-beside-outage", MaxFromCutoff: publicationDeadline, fixesFaults: true, draw: func(p *planner) {
		p.addMovingFaults(newOutage, 1+p.random.IntN(maxFaultCount-1), minReleasingLifetime, "crash", "crash", "freeze", "cut")
	}},
	{Name: "mixing-liars", MaxFromDecision: maxLiarDelay, drawExtraFault: (*planner).drawMixingTactic, draw: func(p *planner) {
		p.RoundCount = drawItem[uint64](p.world, 1, 1, 1, 3)
		p.addLiars((*planner).drawMixingTactic)
	}},
	{Name: "framing-liars", MaxFromDecision: maxLiarDelay, seeksExclusion: true, drawExtraFault: (*planner).drawMixingTactic, draw: func(p *planner) {
		p.addLiars((*planner).drawMixingTactic)
	}},
	{Name: "liars", MaxFromDecision: maxLiarDelay, drawExtraFault: (*planner).drawAnyTactic, draw: func(p *planner) {
		p.addLiars((*planner).drawAnyTactic)
	}},
	{Name: "liars-and-failures", drawExtraFault: (*planner).drawAnyTactic, draw: (*planner).addLiarsAndFailures},
	{Name: "disputing-liars", MaxFromDecision: maxDisputeDelay, IsExpensive: true, drawExtraFault: (*planner).drawAnyTactic, draw: (*planner).addDisputingLiars},
}

// FindFamily returns the member of Families with name. A plan without a name has only the bound as its goal.
func FindFamily(name string) Family {
	if name == "" {
		return Family{}
	}
	return Families[slices.IndexFunc(Families, func(f Family) bool { return f.Name == name })]
}

// planner changes a plan at random. Its world only supplies the random numbers.
type planner struct {
	*world
	Plan
}

func (p *planner) addFault(f Fault) { p.Faults = append(p.Faults, f) }

func (p *planner) drawLogarithmic(low, high float64) float64 {
	return roundToThousandths(low * math.Pow(high/low, p.random.Float64()))
}

func (p *planner) drawSubjects(subjects []string) (chosen []string) {
	count := drawItem(p.world, 1, 1, 2, 3, len(subjects))
	for _, index := range p.random.Perm(len(subjects))[:min(count, len(subjects))] {
		chosen = append(chosen, subjects[index])
	}
	return chosen
}

// drawFault returns a fault that is active throughout.
func (p *planner) drawFault(kindName string, actors machine.OperatorSet) Fault {
	kind, others := faultKinds[kindName], allOperators&^actors&^p.Liars.OperatorSet
	one := p.drawOperators(others, 1)
	f := Fault{Kind: kindName, Actors: Operators{actors}, Subjects: p.drawSubjects(kind.subjects), Round: 1, Start: fromTheStart,
		Peers: Operators{drawItem(p.world, others, others, p.drawSubset(others), one, others&^one)}}
	if kind.maxAmount > 0 {
		f.Amount = p.drawLogarithmic(kind.minAmount, kind.maxAmount)
	}
	return f
}

func (p *planner) drawTrigger(f Fault, phases []string) Fault {
	f.Round, f.Phase = 1+p.random.Uint64N(p.RoundCount), drawItem(p.world, phases...)
	f.Start = Seconds(drawItem(p.world, 0, p.drawLogarithmic(0.01, 1)))
	if slices.Contains(phases, "sealed") && p.drawBool(25) {
		f.Phase, f.Start = "", -Seconds(p.drawLogarithmic(0.05, 8))
	}
	return f
}

// drawInterval gives f a random beginning, and sometimes an end.
func (p *planner) drawInterval(f Fault) Fault {
	f = p.drawTrigger(f, append(allPhases[:len(allPhases):len(allPhases)], timeline.EventSkipped))
	if slices.Contains(mixingPhases[1:], f.Phase) || f.Phase == timeline.EventSkipped {
		f.ExclusionCount = drawItem(p.world, 0, 0, 1, 2, 3)
	}
	f.Duration = Seconds(drawItem(p.world, 0, p.drawLogarithmic(0.2, 15)))
	return f
}

func (p *planner) addFailuresInTurn() {
	for index, offset := range p.random.Perm(operatorCount)[:maxFaultCount] {
		f := p.drawTrigger(p.drawFault(drawItem(p.world, failureKinds...), newSet(offset+1)), mixingPhases)
		if f.ExclusionCount = p.random.IntN(index + 1); p.drawBool(75) { // This spoils the attempt that follows the previous failure.
			f.Phase, f.ExclusionCount = timeline.EventSkipped, index
		}
		if f.Phase == timeline.EventSkipped && index == 0 {
			f.Phase = "released"
		}
		p.addFault(f)
	}
}

func (p *planner) addSlowdown(actors machine.OperatorSet, megabits, coreCount float64) {
	f := drawItem(p.world, Fault{Kind: "slowLink", Subjects: p.drawSubjects(directions), Amount: megabits}, Fault{Kind: "slowCPU", Amount: coreCount})
	f.Actors, f.Round, f.Start = Operators{actors}, 1, fromTheStart
	p.addFault(f)
}

// varyHosts gives half of the plans unequal hosts.
func (p *planner) varyHosts() {
	if p.drawBool(50) {
		p.addFault(p.drawFault("unequalCPUs", allOperators))
	}
}

// getFaultyOperators omits the faults that all operators have.
func (p Plan) getFaultyOperators() (actors machine.OperatorSet) {
	for _, f := range p.Faults {
		if f.Actors.OperatorSet != allOperators {
			actors |= f.Actors.OperatorSet
		}
	}
	return actors
}

func (p *planner) drawBenignFault() Fault {
	candidates := p.getFaultyOperators()
	if candidates.Len() < maxFaultCount {
		candidates = allOperators
	}
	return p.drawInterval(p.drawFault(drawItem(p.world, benignKinds...), p.drawOperators(candidates, 1)))
}

// addLiars adds four liars that accuse all honest operators, and some of their other tactics.
func (p *planner) addLiars(drawTactic func(*planner) Fault) {
	p.Liars.OperatorSet = drawItem(p.world, firstLeaders, p.drawOperators(allOperators, maxFaultCount), p.drawOperators(allOperators, maxFaultCount))
	p.addFault(Fault{Kind: "accusePeers", Actors: p.Liars, Amount: 10, Round: 1, Start: fromTheStart})
	for range 1 + p.random.IntN(5) {
		p.addFault(drawTactic(p))
	}
	p.varyHosts()
	for _, combination := range combinations {
		if victims := p.drawFault("cut", 0).Peers; p.drawBool(35) {
			for _, f := range combination {
				f.Actors, f.Peers, f.Round, f.Start = p.Liars, victims, 1, fromTheStart
				p.addFault(f)
			}
		}
	}
}

// addLiarsAndFailures divides four faults between liars and failures. The liars
// give no help with decryption, so the round needs every other operator.
func (p *planner) addLiarsAndFailures() {
	faulty := p.drawOperators(allOperators, maxFaultCount)
	p.Liars.OperatorSet = p.drawOperators(faulty, 1+p.random.IntN(maxFaultCount-1))
	for operator := range (faulty &^ p.Liars.OperatorSet).All() {
		p.addFault(p.drawInterval(p.drawFault(drawItem(p.world, slices.Concat(benignKinds, []string{"slowDisk"})...), newSet(operator))))
	}
	for _, f := range append([]Fault{
		{Kind: "accusePeers", Amount: 10},
		{Kind: "delayUploads", Subjects: []string{"share", "plaintexts"}, Amount: maxDelaySeconds},
		{Kind: "delayRecords", Subjects: []string{"checkShare"}, Amount: maxDelaySeconds},
	}, drawItem(p.world, combinations...)...) {
		f.Actors, f.Peers.OperatorSet, f.Round, f.Start = p.Liars, allOperators&^p.Liars.OperatorSet, 1, fromTheStart
		p.addFault(f)
	}
	p.addFault(p.drawAnyTactic())
}

// addDisputingLiars follows the derivation of the bound, and exceeds maxLiarDelay. Liars between honest operators
// have both of their links disputed in every attempt, use those allowances, and spoil one attempt each.
func (p *planner) addDisputingLiars() {
	p.Liars.OperatorSet = newSet(2, 4, 6, 8)
	if p.Seed%2 == 1 {
		p.addAdaptiveLiars()
		return
	}
	for liar := range p.Liars.All() {
		p.addFault(Fault{Kind: "delayUploads", Actors: Operators{newSet(liar)}, Peers: Operators{newSet(liar + 1)},
			Subjects: []string{"list"}, Amount: maxDelaySeconds, Round: 1, Start: fromTheStart})
	}
	for _, f := range []Fault{
		{Kind: "accusePeers", Amount: 10},
		{Kind: "falsifyStatus", Subjects: []string{"complaint"}},
		{Kind: "repeatStatus", Amount: 0.1},
		{Kind: "delayRecords", Subjects: []string{"proof"}, Amount: maxDelaySeconds, InTurn: true},
		{Kind: "delayJobs", Subjects: []string{"Shuffle"}, Amount: p.drawLogarithmic(1, 2)},
		{Kind: "trickleUploads", Subjects: []string{"list"}, Amount: p.drawLogarithmic(1, 2)},
		{Kind: "delayUploads", Subjects: []string{honestFiles}, Amount: maxDelaySeconds},
		{Kind: "floodDownloads", Amount: 1},
	} {
		f.Actors, f.Peers.OperatorSet, f.Round, f.Start = p.Liars, allOperators&^p.Liars.OperatorSet, 1, fromTheStart
		p.addFault(f)
	}
	if p.drawBool(50) {
		p.addFault(p.drawFault("nameMissingBatch", newSet(2)))
	}
}

// addAdaptiveLiars replaces the fixed delays of addDisputingLiars by useAllowances.
func (p *planner) addAdaptiveLiars() {
	honest := allOperators &^ p.Liars.OperatorSet
	for liar := range p.Liars.All() {
		p.addFault(Fault{Kind: useAllowances, Actors: Operators{newSet(liar)}, Peers: Operators{p.drawOperators(honest&^newSet(liar+1), 1)},
			Subjects: []string{"list", "stage"}, Round: 1, Start: fromTheStart})
	}
	for _, f := range []Fault{
		{Kind: "accusePeers", Amount: 10},
		{Kind: "falsifyStatus", Subjects: []string{"complaint", drawItem(p.world, "allFiles", "noFiles")}},
		{Kind: "repeatStatus", Amount: 0.1},
		{Kind: "delayRecords", Subjects: []string{"proof"}, Amount: maxDelaySeconds, InTurn: true},
		{Kind: "delayJobs", Subjects: []string{"Shuffle"}, Amount: 0.3}, // The time for a complaint.
		{Kind: "delayUploads", Subjects: []string{honestFiles}, Amount: maxDelaySeconds},
		{Kind: "floodDownloads", Amount: 1},
		{Kind: "ignoreMessages", Subjects: ignoredSubjects},
	} {
		f.Actors, f.Peers.OperatorSet, f.Round, f.Start = p.Liars, honest, 1, fromTheStart
		p.addFault(f)
	}
}

// combinations are tactics that gain little alone, so that single variations rarely reach them.
var combinations = [][]Fault{
	{ // Each liar spoils one attempt at its end, and slows the earlier ones.
		{Kind: "delayLastByte", Subjects: []string{"proof"}, Amount: maxDelaySeconds, InTurn: true},
		{Kind: "delayJobs", Subjects: []string{"Shuffle", "Prove"}, Amount: 0.7},
	},
	{ // Both links of each liar are disputed.
		{Kind: "falsifyStatus", Subjects: []string{"complaint", "allFiles"}},
		{Kind: "delayLastByte", Subjects: []string{"list"}, Amount: 1.5},
	},
	{ // The victims cannot decrypt, and must fetch the certified outputs.
		{Kind: "delayUploads", Subjects: []string{"share", "plaintexts"}, Amount: maxDelaySeconds},
		{Kind: "trickleUploads", Subjects: []string{"archive"}, Amount: 7},
		{Kind: "alterUploads", Subjects: []string{"archive"}},
	},
	{ // Relays and holders fail, so that everybody needs an honest origin at once.
		{Kind: "falsifyStatus", Subjects: []string{"complaint", "allFiles"}},
		{Kind: "alterUploads", Subjects: []string{honestFiles}},
		{Kind: "claimOffers", Amount: 0.5},
	},
	{ // Slow probes lengthen every wait.
		{Kind: "floodDownloads", Amount: 1},
		{Kind: "trickleUploads", Subjects: []string{"padding"}, Amount: 2},
	},
}

func (p *planner) drawTactic(kinds []string) Fault {
	liars := p.Liars.OperatorSet
	f := p.drawFault(drawItem(p.world, kinds...), drawItem(p.world, liars, p.drawSubset(liars), p.drawOperators(liars, 1)))
	f.InTurn = f.Actors.Len() > 1 && p.drawBool(30)
	if p.drawBool(35) || slices.Contains([]string{"crash", "freeze", "accuseSelf", "signRingOrder"}, f.Kind) {
		return p.drawInterval(f)
	}
	return f
}

func (p *planner) drawMixingTactic() Fault {
	return p.drawTactic(append(slices.Sorted(maps.Keys(mixingTactics)), "crash", "freeze", "stall", "falsifyStatus"))
}

func (p *planner) drawAnyTactic() Fault {
	if p.drawBool(50) {
		return p.drawMixingTactic()
	}
	return p.drawTactic(slices.Sorted(maps.Keys(agreementTactics)))
}

// varyPlan changes one thing. Small changes of times let the search approach each deadline without knowing it.
func (p *planner) varyPlan() {
	p.Faults = slices.Clone(p.Faults)
	family, index := FindFamily(p.Family), p.random.IntN(len(p.Faults))
	f := &p.Faults[index]
	kind, redrawn := faultKinds[f.Kind], p.drawFault(f.Kind, f.Actors.OperatorSet)
	factor := math.Exp(p.random.NormFloat64() * drawItem(p.world, 0.1, 0.7))
	switch choice := p.random.IntN(10); {
	case family.fixesFaults:
		p.Seed = uint64(p.random.Uint32())
	case choice < 3 && family.drawExtraFault != nil:
		p.addFault(family.drawExtraFault(p))
	case choice == 3 && p.Liars.Len() > 0 && f.Actors.OperatorSet != allOperators: // The same tactic, by other liars and with another amount.
		redrawn.Actors.OperatorSet, redrawn.Peers, redrawn.Subjects = p.drawSubset(p.Liars.OperatorSet), f.Peers, f.Subjects
		p.Faults = slices.Insert(p.Faults, index, redrawn)
	case choice == 4:
		f.Peers = redrawn.Peers
	case choice == 5 && len(kind.subjects) > 0:
		f.Subjects = redrawn.Subjects
	case choice == 6 && f.Duration > 0:
		f.Duration = Seconds(max(roundToThousandths(float64(f.Duration)*factor), 0.01))
	case kind.maxAmount > 0 && (choice < 9 || f.Start == fromTheStart):
		f.Amount = min(max(roundToThousandths(f.Amount*factor), kind.minAmount), kind.maxAmount)
	case f.Start != fromTheStart:
		if f.Start = Seconds(roundToThousandths(float64(f.Start) + math.Log(factor)/2)); f.Phase != "" {
			f.Start = max(f.Start, 0)
		}
	default:
		p.Seed = uint64(p.random.Uint32())
	}
}
