package roundsummary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"petrel.example/petrel/client/wire"
)

// Between two samples, a machine is in the first state whose threshold it reaches, or else waiting.
const (
	minComputingShare    = 0.75 // Of its cores, busy or stolen.
	minTransferringShare = 0.6  // Of its link, in either direction.
	minDiskShare         = 0.5
)

// activity divides machine time, in seconds.
type activity struct {
	computing, transferring, disk float64
	waiting                       map[string]float64 // By what ended the wait.
	// These overlap the states.
	stolen, cpu float64
}

func (a *activity) getWaitingTime() (total float64) {
	for _, seconds := range a.waiting {
		total += seconds
	}
	return total
}

func (a *activity) getTotalTime() float64 {
	return a.computing + a.transferring + a.disk + a.getWaitingTime()
}

// addMachine adds the samples of m between start and end, which count from the cutoff.
func (a *activity) addMachine(m machine, start, end time.Duration) {
	if a.waiting == nil {
		a.waiting = map[string]float64{}
	}
	for i := 1; i < len(m.samples); i++ {
		from, to := m.samples[i-1].Time.Sub(m.operator.cutoff), m.samples[i].Time.Sub(m.operator.cutoff)
		if min(to, end) <= max(from, start) {
			continue
		}
		length, counted := (to - from).Seconds(), (min(to, end) - max(from, start)).Seconds()
		used := m.samples[i].Subtract(m.samples[i-1])
		getShare := func(amount, capacity float64) float64 {
			if capacity <= 0 {
				return 0
			}
			return min(max(amount/capacity/length, 0), 1)
		}
		cpuShare, stolenShare := getShare(used.CPUSeconds, float64(m.CoreCount)), getShare(used.StolenSeconds, 1)
		a.stolen += counted * stolenShare
		a.cpu += counted * cpuShare * float64(m.CoreCount)
		switch {
		// A process with a CPU quota is busy before its cores are.
		case max(cpuShare, getShare(used.BusySeconds, 1)+stolenShare) >= minComputingShare:
			a.computing += counted
		case getShare(float64(max(used.BytesReceived, used.BytesSent)), float64(m.LinkRate)) >= minTransferringShare:
			a.transferring += counted
		case getShare(used.DiskSeconds, 1) >= minDiskShare:
			a.disk += counted
		default:
			a.addWait(m.operator.arrivals, max(from, start), min(to, end))
		}
	}
}

// addWait charges each part of the time from start to end to the next arrival.
func (a *activity) addWait(arrivals []arrival, start, end time.Duration) {
	index := sort.Search(len(arrivals), func(index int) bool { return arrivals[index].time > start })
	for ; index < len(arrivals) && start < end; index++ {
		until := min(arrivals[index].time, end)
		a.waiting[arrivals[index].subject] += (until - start).Seconds()
		start = until
	}
	if start < end {
		a.waiting["publication"] += (end - start).Seconds()
	}
}

// formatCells returns the columns of activityColumns.
func (a *activity) formatCells() []string {
	total := a.getTotalTime()
	if total == 0 {
		return slices.Repeat([]string{""}, len(activityColumns))
	}
	formatShare := func(seconds float64) string { return fmt.Sprintf("%.0f%%", 100*seconds/total) }
	subjects := slices.SortedFunc(maps.Keys(a.waiting), func(x, y string) int {
		return cmp.Or(cmp.Compare(a.waiting[y], a.waiting[x]), cmp.Compare(x, y))
	})
	var waits []string
	for _, subject := range subjects[:min(len(subjects), 3)] {
		if a.waiting[subject] >= 0.02*total {
			waits = append(waits, subject+" "+formatShare(a.waiting[subject]))
		}
	}
	waiting := formatShare(a.getWaitingTime())
	if len(waits) > 0 {
		waiting += ": " + strings.Join(waits, ", ")
	}
	return []string{formatShare(a.computing), formatShare(a.transferring), formatShare(a.disk), waiting, formatShare(a.stolen)}
}

var activityColumns = []string{"Computing", "Transferring", "Disk", "Waiting, and for what", "Stolen"}

// machine is the process of an operator, or one of its workers.
type machine struct {
	wire.Machine
	name     string
	operator *operator
	samples  []wire.UsageSample
}
