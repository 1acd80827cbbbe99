package roundsummary

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/tool/perfetto"
)

// phases lists each phase with the event whose last occurrence ends it. The last one ends at publication.
var phases = []struct{ name, event string }{
	{"Agreement", agreement.EventDecided},
	{"Cascade", timeline.EventShuffled},
	{"Proving", timeline.EventProved},
	{"Verifying", timeline.EventChainVerified},
	{"Decrypting", timeline.EventDecrypted},
	{"Publishing", ""},
}

// subjectsByEvent says what has arrived at each event that follows a message or a timeout.
var subjectsByEvent = map[string]string{
	agreement.EventClosed:        "peers' clocks",
	agreement.EventSealed:        "batches",
	agreement.EventProposed:      "seals",
	agreement.EventVoted:         "seals and the proposal",
	agreement.EventDecided:       "votes",
	agreement.EventViewChanged:   "a failed leader",
	timeline.EventShuffled:       "stages",
	timeline.EventProved:         "proofs",
	timeline.EventSkipped:        "a skipped operator",
	timeline.EventGateOpened:     "the gate",
	publish.EventHeaderCertified: "signatures",
}

// subjectsByFile is the same for downloads, by the first word of their span's name.
var subjectsByFile = map[string]string{
	"list": "lists", "column-a": "columns", "column-b": "columns", "hint": "hints",
	"proof": "proofs", "share": "shares", "plaintexts": "slices",
}

type arrival struct {
	time    time.Duration
	subject string
}

// finish is when an operator ended a phase, after the cutoff.
type finish struct {
	time time.Duration
	// isOvertaken says that the operator published the header of its peers first, at time.
	isOvertaken bool
}

func (f finish) String() string {
	if f.isOvertaken {
		return fmt.Sprintf(">%.2f", f.time.Seconds())
	}
	return fmt.Sprintf("%.2f", f.time.Seconds())
}

// operator is what one operator has reported.
type operator struct {
	index    int
	name     string
	cutoff   time.Time
	round    *wire.Round
	finishes []finish // By phase. They never decrease.
	hasEvent []bool   // By phase.
	arrivals []arrival
	machines []machine
}

func newOperator(record perfetto.Record, cutoff time.Time) *operator {
	o := &operator{index: record.Operator.Index, name: record.Operator.Name, cutoff: cutoff, round: record.Round}
	lastTimes := map[string]time.Time{"": o.round.PublishedAt}
	for _, event := range o.round.Timeline {
		lastTimes[cmp.Or(event.Name, "unnamed")] = event.Time
		if subject := subjectsByEvent[event.Name]; subject != "" {
			o.arrivals = append(o.arrivals, arrival{event.Time.Sub(cutoff), subject})
		}
	}
	o.finishes, o.hasEvent = make([]finish, len(phases)), make([]bool, len(phases))
	// A phase without its event ends with the next one.
	next := finish{time: max(0, o.round.PublishedAt.Sub(cutoff))}
	for index, phase := range slices.Backward(phases) {
		var end time.Time
		end, o.hasEvent[index] = lastTimes[phase.event]
		if o.hasEvent[index] {
			next = finish{time: min(max(0, end.Sub(cutoff)), next.time)}
		} else {
			next.isOvertaken = true
		}
		o.finishes[index] = next
	}
	if record.Trace != nil {
		o.addTrace(record.Trace)
	}
	slices.SortStableFunc(o.arrivals, func(a, b arrival) int { return cmp.Compare(a.time, b.time) })
	return o
}

func (o *operator) addTrace(trace *wire.Trace) {
	for _, span := range trace.Spans {
		if span.Source != 0 && span.Outcome == wire.SpanDone {
			kind, _, _ := strings.Cut(span.Name, " ")
			o.arrivals = append(o.arrivals, arrival{span.End.Sub(o.cutoff), cmp.Or(subjectsByFile[kind], "files")})
		}
	}
	o.machines = []machine{{trace.Machine, o.name, o, trace.Samples}}
	for _, worker := range trace.Workers {
		o.machines = append(o.machines, machine{worker.Machine, fmt.Sprintf("%s, worker %d", o.name, worker.Index), o, worker.Samples})
	}
}

func (o *operator) getStart(phase int) time.Duration {
	if phase == 0 {
		return 0
	}
	return o.finishes[phase-1].time
}

// addPhase adds what the machines of o did in phase, before maxTime.
func (o *operator) addPhase(total *activity, phase int, maxTime time.Duration) {
	for _, m := range o.machines {
		total.addMachine(m, o.getStart(phase), min(o.finishes[phase].time, maxTime))
	}
}
