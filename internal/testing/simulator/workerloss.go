package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// stalledRate is the fraction of its speed that a pool has while it waits for a frozen worker.
const stalledRate = 1e-6

func init() {
	// One worker of each actor, which needs the fault "pool", stops. The layout ends Amount seconds later.
	faultKinds["loseWorker"] = faultKind{inject: func(r *planRun, f Fault, actor *node) func() {
		resume := scaleRate(&actor.cpu, stalledRate)
		actor.process.scheduleStep(f.getDelay(), func() {
			resume()
			remaining := float64(actor.workerCount-1) / float64(actor.workerCount)
			scaleRate(&actor.uplink, remaining)
			scaleRate(&actor.downlink, remaining)
			actor.setCoreCount(actor.coreCount * remaining)
			actor.workerCount--
			actor.process.endLayout()
		})
		return func() {}
	}}
}

func sortByText[Value comparable](values map[Value]bool) []Value {
	return slices.SortedFunc(maps.Keys(values), func(a, b Value) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
}

// endLayout fails every job with all files damaged. The operator reports that for the rest of the run.
func (p *process) endLayout() {
	damaged, failed := map[job.File]bool{}, map[job.Task]bool{}
	for name, file := range p.files {
		if !file.hash.IsZero() {
			damaged[name] = true
		}
		p.dropFile(name)
	}
	for id := range p.tasks {
		failed[id] = true
	}
	p.shuffledList, p.provedList = protocol.Hash{}, protocol.Hash{}
	clear(p.tasks)
	p.replica.SetImpairment("job_failed")
	for _, id := range sortByText(failed) {
		p.replica.HandleResult(job.Failed{Task: id, DamagedFiles: sortByText(damaged)})
	}
}
