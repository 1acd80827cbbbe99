package simulator

// This file has faults that move from operator to operator, with at most four at a time.

// addMovingFaults gives lastingCount operators a lasting fault. The other ones fail in turn, in the remaining
// fault slots. A restarted process lasts for at least minLifetime.
func (p *planner) addMovingFaults(newLastingFault func(actors Operators) Fault, lastingCount int, minLifetime Seconds, kinds ...string) {
	lasting := p.drawOperators(allOperators, lastingCount)
	if lasting != 0 {
		p.addFault(newLastingFault(Operators{lasting}))
	}
	var victims []int
	for _, offset := range p.random.Perm(operatorCount) {
		if !lasting.Contains(offset + 1) {
			victims = append(victims, offset+1)
		}
	}
	kind, duration := drawItem(p.world, kinds...), Seconds(p.drawLogarithmic(1, 30))
	interval := (duration + 0.5) / Seconds(drawItem(p.world, maxFaultCount-lasting.Len(), 1+p.random.IntN(maxFaultCount-lasting.Len())))
	if kind == "crash" {
		interval = max(interval, (duration+minLifetime)/Seconds(len(victims)))
	}
	p.RowCount = drawItem(p.world, referenceRowsPerID, referenceRowCount, referenceRowCount)
	p.Faults = append(p.Faults, listFaultsInTurn(kind, victims, duration, Seconds(roundToThousandths(float64(interval))))...)
}

// newBlockedUploads returns the fault of operators whose messages arrive, and whose files do not.
func newBlockedUploads(actors Operators) Fault {
	return Fault{Kind: "delayUploads", Actors: actors, Peers: Operators{allOperators}, Subjects: uploadSubjects, Amount: maxDelaySeconds, Round: 1}
}

// newOutage returns the fault of operators that are down from before the cutoff.
func newOutage(actors Operators) Fault {
	return Fault{Kind: "crash", Actors: actors, Round: 1, Start: -15}
}

// listFaultsInTurn starts a fault of the next of victims after each interval, from the cutoff to the deadline.
func listFaultsInTurn(kind string, victims []int, duration, interval Seconds) (faults []Fault) {
	for index, victim := range victims {
		faults = append(faults, Fault{Kind: kind, Actors: Operators{newSet(victim)}, Peers: Operators{allOperators &^ newSet(victim)},
			Subjects: faultKinds[kind].subjects, Round: 1, Start: Seconds(index) * interval, Duration: duration, Period: Seconds(len(victims)) * interval})
	}
	return faults
}

// reserveFaultSlot reports whether the periodic fault f may begin. An operator is faulty until it is ready again.
func (r *planRun) reserveFaultSlot(f Fault) bool {
	faulty := f.Actors.OperatorSet | r.Liars.OperatorSet
	for _, other := range r.Faults {
		for _, n := range r.listNodes(other.Actors.OperatorSet) {
			if other.Period == 0 || r.now <= r.faultEndsAt[n.index] || n.getStatus().Cause != "" {
				faulty.Add(n.index)
			}
		}
	}
	if faulty.Len() > maxFaultCount {
		return false
	}
	for actor := range f.Actors.All() {
		r.faultEndsAt[actor] = r.now + f.Duration.ToDuration()
	}
	return true
}
