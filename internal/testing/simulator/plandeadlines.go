package simulator

import (
	"reflect"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
)

// This file has the tactic useAllowances, whose liars read the private state of honest operators. So it
// follows every deadline without tuning. An exclusion needs all five honest accusers, so a liar satisfies
// only its witness, the first of the fault's Peers. With the subject "list", liars serve its list as slowly as each
// schedule permits, and only the witness gets the last byte. With "stage", it withholds its stage until the witness charges it.

const (
	useAllowances = "useAllowances"
	// scheduleMargin covers the message delay and job.ProgressInterval.
	scheduleMargin = 150 * time.Millisecond
)

// findWitness returns nil unless actor applies useAllowances to subject.
func (l *liarTactics) findWitness(actor int, subject string) *node {
	if f := l.findTactic(useAllowances, actor, actor, subject); f != nil {
		for witness := range (f.Peers.OperatorSet &^ l.members).All() {
			return l.getNode(witness)
		}
	}
	return nil
}

// readField follows the private fields with names from the pointer value.
func readField(value reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		value = reflect.Indirect(value).FieldByName(name)
	}
	return value
}

// readActiveRound applies readField to the first unpublished round of n, if there is one.
func readActiveRound(n *node, names ...string) (field reflect.Value, isFound bool) {
	rounds := readField(reflect.ValueOf(n.process.replica), "cascade", "rounds")
	if rounds.Len() == 0 {
		return field, false
	}
	return readField(rounds.Index(0), names...), true
}

// sendOnceCharged calls send as soon as the charge of actor at witness rises.
func (l *liarTactics) sendOnceCharged(actor int, witness *node, send func()) {
	charges, isFound := readActiveRound(witness, "delays", "record", "Charges")
	if !isFound {
		send()
		return
	}
	initialCharge, deadline := charges.Index(actor).Int(), l.now+maxLiarDelay
	var poll func()
	poll = func() {
		if charges.Index(actor).Int() > initialCharge {
			send()
		} else if l.now < deadline {
			l.schedule(4*timeStep, poll)
		}
	}
	poll()
}

// makeWritable lifts the restrictions of reflect on a private field.
func makeWritable(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// getDueFraction returns the part of file that its source must send now to stay on the schedule
// of recipient. It tries fractions on the recipient's download, and then restores that.
func getDueFraction(recipient *node, file job.File) float64 {
	field, isFound := readActiveRound(recipient, "downloads", "selector")
	if !isFound {
		return 1
	}
	download := readField(field, "downloads").MapIndex(reflect.ValueOf(file))
	if !download.IsValid() {
		return 0
	}
	selector, download := makeWritable(field).Interface().(*sources.Selector[job.File]), makeWritable(download.Elem())
	defer download.Set(reflect.ValueOf(download.Interface()))
	request, startedAt := readField(download, "Request").Addr().Interface().(*sources.Request), makeWritable(readField(download, "assigned", "time"))
	startedAt.SetInt(startedAt.Int() - int64(scheduleMargin))
	request.Origin = int(readField(download, "source").Int()) // GetState judges only the origin.
	makeWritable(readField(download, "hasOriginFailed")).SetBool(false)
	for fraction := readField(download, "fraction").Float(); fraction < 1; fraction += 0.05 {
		if selector.ObserveProgress(file, fraction); selector.GetState(file, request.Hash, request.Origin) != sources.Overdue {
			return fraction
		}
	}
	return 1
}
