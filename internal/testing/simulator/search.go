package simulator

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/protocol"
)

// Finding is a plan with its outcome.
type Finding struct {
	Plan
	Outcome
}

// EvaluatePlan runs p.
func EvaluatePlan(p Plan) Finding { return Finding{p, RunPlan(p)} }

// GetScore exceeds 1 if the outcome misses a goal of the plan's family.
func (f Finding) GetScore() float64 {
	family := FindFamily(f.Family)
	score := max(float64(f.FromCutoff)/float64(cmp.Or(family.MaxFromCutoff, replica.GetRoundBound(protocol.NewDefaultParameters()))),
		float64(f.FromDecision)/float64(cmp.Or(family.MaxFromDecision, publicationDeadline)))
	if family.seeksExclusion && score <= 1 {
		score = min(float64(f.HealthyCharge)/float64(maxLiarDelay), 1)
	}
	if f.LeftOut != 0 || f.Liars.Len() > 0 && f.LateStep > replica.BoundAssumptions.Step {
		score++
	}
	if f.Err != nil {
		score += 100
	}
	return score
}

// Search starts from a drawn plan or, if there are any, from one of starts. It keeps each of
// stepCount variations that is not better, and returns the last one that it has kept.
func (family Family) Search(seed uint64, stepCount int, starts []Plan) Finding {
	p := planner{&world{eventLoop: new(eventLoop), random: rand.New(rand.NewPCG(seed, 1)), nodes: newWorld(seed).nodes}, Plan{Family: family.Name, Seed: seed, RoundCount: 1}}
	if family.draw(&p); len(starts) > 0 {
		p.Plan = starts[seed%uint64(len(starts))]
	}
	worst := EvaluatePlan(p.Plan)
	for step := 0; step < stepCount && worst.Err == nil; step++ {
		p.Plan = worst.Plan
		for range drawItem(p.world, 1, 1, 2, 3) {
			p.varyPlan()
		}
		if varied := EvaluatePlan(p.Plan); varied.GetScore() >= worst.GetScore() {
			worst = varied
		}
	}
	return worst
}

// Shrink removes the faults without which f is nearly as bad.
func (f Finding) Shrink() Finding {
	minScore := 0.95 * f.GetScore()
	if f.GetScore() > 1 {
		minScore = max(minScore, 1)
	}
	for index := len(f.Faults) - 1; index >= 0; index-- {
		smaller := f.Plan
		smaller.Faults = slices.Delete(slices.Clone(f.Faults), index, index+1)
		if candidate := EvaluatePlan(smaller); candidate.GetScore() > minScore {
			f = candidate
		}
	}
	return f
}

// RunInParallel calls run for each index below count, on all cores.
func RunInParallel(count int, run func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() error {
			run(index)
			return nil
		})
	}
	workers.Wait()
}
