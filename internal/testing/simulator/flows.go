package simulator

import (
	"slices"
	"time"
)

// This file shares the capacity of links and CPUs among transfers and computations.
// It is a fluid model: each time step gives every flow a part of its remaining size.

// allocationPassCount bounds the passes that redistribute unused capacity in one time step.
const allocationPassCount = 12

// resource is one direction of a link, in bytes, or a CPU, in core-seconds.
type resource struct {
	rate float64 // Units a second.
	used float64 // Units since the start.

	remaining     float64  // Of the current time step.
	claimed       float64  // The weighted usage of the current allocation pass.
	firstPriority priority // The lowest value among the flows of the current allocation pass.
}

func (r *resource) isSaturated() bool { return r.remaining < r.rate*timeStep.Seconds()/50 }

// usage is how many units of a resource one unit of a flow consumes.
type usage struct {
	*resource
	factor float64
}

// flow is a transfer or a computation.
type flow struct {
	size   float64
	usages []usage
	// priority applies only to the first of usages. For a transfer that is the sender's
	// link, because a receiver does not control the order of what arrives.
	priority priority
	weight   float64 // Its share among the flows of its priority.
	// groupSize, if set, counts the flows that divide one weight: the transfers between two operators.
	groupSize *int
	// getLimit returns the fraction of size that may be complete now.
	getLimit func() float64
	// isCancelled is polled, and ends the flow without a call of onProgress.
	isCancelled func() bool
	// onProgress gets the complete fraction whenever it grows. Its last call has 1.
	onProgress func(fraction float64)

	fraction float64
	limit    float64 // The result of getLimit in the current time step.
	demand   float64 // The units up to limit that have not been allocated.
}

func (f *flow) getWeight() float64 {
	if f.groupSize == nil {
		return f.weight
	}
	return f.weight / float64(*f.groupSize)
}

// flowScheduler holds the running flows.
type flowScheduler struct {
	flows []*flow
	// runnable holds the transfers and then the computations, because the threads that move bytes preempt arithmetic.
	runnable [2][]*flow
}

func (w *world) startFlow(f *flow) *flow {
	w.flows = append(w.flows, f)
	return f
}

// advanceFlows runs all flows for one time step.
func (w *world) advanceFlows() {
	for _, n := range w.nodes {
		for _, r := range []*resource{&n.uplink, &n.downlink, &n.cpu} {
			r.remaining = r.rate * timeStep.Seconds()
		}
	}
	pollsIdleFlows := w.now%time.Second == 0
	w.flows = slices.DeleteFunc(w.flows, func(f *flow) bool {
		if f.limit = f.getLimit(); f.limit <= f.fraction {
			return f.fraction == 1 || pollsIdleFlows && f.isCancelled()
		} else if f.isCancelled() {
			return true
		}
		f.demand = (f.limit - f.fraction) * f.size
		class := f.priority / computePriority
		w.runnable[class] = append(w.runnable[class], f)
		return false
	})
	for class, flows := range w.runnable {
		allocateCapacity(flows)
		for _, f := range flows {
			previous := f.fraction
			if f.fraction = f.limit; f.demand > 0 {
				f.fraction = max(previous, f.limit-f.demand/f.size)
			}
			if f.fraction > previous {
				f.onProgress(f.fraction)
			}
		}
		w.runnable[class] = flows[:0]
	}
}

// allocateCapacity approximates weighted max-min fairness, and never exceeds a capacity.
func allocateCapacity(runnable []*flow) {
	unsatisfied, amounts := slices.Clone(runnable), make([]float64, len(runnable))
	flows := make([]*flow, 0, len(runnable))
	for range allocationPassCount {
		unsatisfied = slices.DeleteFunc(unsatisfied, func(f *flow) bool {
			if f.usages[0].firstPriority = computePriority; f.groupSize != nil {
				*f.groupSize = 0
			}
			return f.demand == 0 || slices.ContainsFunc(f.usages, usage.isSaturated)
		})
		for _, f := range unsatisfied {
			f.usages[0].firstPriority = min(f.usages[0].firstPriority, f.priority)
		}
		flows = slices.DeleteFunc(append(flows[:0], unsatisfied...), func(f *flow) bool { return f.priority != f.usages[0].firstPriority })
		for _, f := range flows {
			if f.groupSize != nil {
				*f.groupSize++
			}
		}
		for _, f := range flows {
			for _, u := range f.usages {
				u.claimed += f.getWeight() * u.factor
			}
		}
		for index, f := range flows {
			amounts[index] = f.demand
			for _, u := range f.usages {
				amounts[index] = min(amounts[index], f.getWeight()*u.remaining/u.claimed)
			}
		}
		for index, f := range flows {
			f.demand -= amounts[index]
			for _, u := range f.usages {
				u.used += amounts[index] * u.factor
				u.remaining, u.claimed = u.remaining-amounts[index]*u.factor, 0
			}
		}
	}
}
