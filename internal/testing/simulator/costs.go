package simulator

import (
	"math"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file models the CPU time of jobs if world.hasResourceModel.

// The time of one reference core for one row.
const (
	admissionCost    = 80 * time.Microsecond
	inputSetCost     = 5 * time.Microsecond
	openInputCost    = 4 * time.Microsecond
	padCost          = 12 * time.Microsecond
	shuffleCost      = 13 * time.Microsecond
	projectionCost   = 9 * time.Microsecond
	proofCost        = 17 * time.Microsecond
	endListsCost     = 22 * time.Microsecond // The sums over the first and the last list.
	addProofCost     = 3 * time.Microsecond
	evidenceCost     = 20 * time.Microsecond
	prepareShareCost = 26 * time.Microsecond
	finishShareCost  = 2 * time.Microsecond
	combineCost      = 66 * time.Microsecond
	checkShareCost   = 1 * time.Microsecond
	checkRowCost     = 12 * time.Microsecond
	sortCost         = 3 * time.Microsecond
)

const pointDecodeCost = 500 * time.Nanosecond

const (
	// backgroundWeight is the CPU share of work done ahead of its use, beside a job with weight 1.
	backgroundWeight = 0.1
	// maxIncompleteFraction is the most that is available of a file without a hash.
	maxIncompleteFraction = 0.999
)

// taskJob is a cascade job that has a result.
type taskJob interface{ GetTask() job.Task }

// computation describes the CPU time of a job, and the files that it reads and writes meanwhile.
type computation struct {
	cost time.Duration
	// preparation, if set, makes this background work, whose rest a later job takes over.
	preparation preparationKey
	// The computation is never further than its least complete input.
	inputs  []streamedFile
	outputs []streamedFile
}

// streamedFile relates the progress of a computation to one of its files.
type streamedFile struct {
	*workFile
	// convert maps the available fraction of an input to the possible progress, and the
	// progress to the available fraction of an output.
	convert func(float64) float64
}

// preparationKey names the decoding of a file or, with a slice, the arithmetic of a share.
type preparationKey struct {
	file  job.File
	slice roundrecord.Slice
}

// preparedWork is what a process computes ahead of its use.
type preparedWork struct {
	preparations map[preparationKey]*flow
	padCount     float64 // The rows that have precomputed pads.
	padFlow      *flow
}

func scaleCost(cost time.Duration, factor float64) time.Duration {
	return time.Duration(float64(cost) * factor)
}

func getRowsCost(costPerRow time.Duration, rowCount int) time.Duration {
	return costPerRow * time.Duration(rowCount)
}

func getSliceCost(costPerRow time.Duration, slice roundrecord.Slice) time.Duration {
	return getRowsCost(costPerRow, slice.End-slice.Start)
}

func getDecodeCost(file job.File) time.Duration {
	return pointDecodeCost * time.Duration(getFileSize(file)/group.PointSize)
}

func keepFraction(fraction float64) float64 { return fraction }

func truncateToColumns(fraction float64) float64 {
	return math.Floor(fraction*elgamal.ColumnCount) / elgamal.ColumnCount
}

// newThreshold returns a function that is 0 below threshold, and 1 from there on.
func newThreshold(threshold float64) func(float64) float64 {
	return func(fraction float64) float64 { return min(math.Floor(fraction/threshold), 1) }
}

// planComputation returns the computation of job. A job that is not listed costs nothing.
func (p *process) planComputation(spec taskJob) (c computation) {
	firstColumn := newThreshold(1.0 / elgamal.ColumnCount)
	switch spec := spec.(type) {
	case job.OpenInput:
		c.cost = getRowsCost(openInputCost, spec.Output.RowCount)
	case job.Preload:
		c.cost, c.preparation = getDecodeCost(spec.File), preparationKey{file: spec.File}
		c.inputs = []streamedFile{{p.openFile(spec.File), keepFraction}}
	case job.Shuffle:
		c.cost = getRowsCost(shuffleCost, spec.Input.RowCount)
		c.inputs = []streamedFile{{p.takePads(spec), keepFraction}}
		c.outputs = []streamedFile{{p.openFile(spec.Output), truncateToColumns}, {p.openFile(spec.ColumnA), firstColumn}}
	case job.Prove:
		c.cost = getRowsCost(projectionCost+proofCost, spec.Proof.RowCount)
		if spec.ColumnB != (job.File{}) {
			c.outputs = []streamedFile{{p.openFile(spec.ColumnB), newThreshold(float64(projectionCost) / float64(projectionCost+proofCost))}}
		}
	case job.VerifyChain:
		c.cost = getRowsCost(endListsCost, spec.Last.RowCount) + p.takeDecoding(spec.FirstList) + p.takeDecoding(spec.LastList)
	case job.AddProof:
		c.cost = getRowsCost(addProofCost, spec.Proof.RowCount) + p.takeDecoding(spec.ColumnA) + p.takeDecoding(spec.ColumnB)
	case job.CheckEvidence:
		if len(spec.Files) > 0 {
			c.cost = getRowsCost(evidenceCost, spec.Files[0].RowCount)
		}
	case job.PrepareShare:
		c.cost, c.preparation = getSliceCost(prepareShareCost, spec.Slice), preparationKey{spec.List, spec.Slice}
		c.inputs = []streamedFile{{p.openFile(spec.List), firstColumn}}
	case job.CreateShare:
		c.cost = p.takeShareCost(spec.List.GetFile(), spec.Slice)
	case job.EncryptShare:
		c.cost = p.takeShareCost(spec.List, spec.Slice)
	case job.CombineSlice:
		c.cost = getSliceCost(combineCost, spec.Slice)
	case job.CreateCheckShare:
		c.cost = getSliceCost(checkShareCost, spec.Slice)
	case job.CheckSlice:
		if len(spec.Shares) == 0 {
			c.cost = getSliceCost(checkRowCost, spec.Slice)
		}
	case job.SortOutputs:
		for _, file := range spec.Plaintexts {
			c.cost += getRowsCost(sortCost, file.RowCount)
		}
	}
	return c
}

// takePreparation returns the part of cost that background work has not done, and ends that work.
func (p *process) takePreparation(key preparationKey, cost time.Duration) time.Duration {
	prepared := p.preparations[key]
	p.preparations[key] = &flow{fraction: 1}
	if prepared == nil {
		return cost
	}
	prepared.size = 0
	return scaleCost(cost, 1-prepared.fraction)
}

func (p *process) takeShareCost(list job.File, slice roundrecord.Slice) time.Duration {
	return getSliceCost(finishShareCost, slice) + p.takePreparation(preparationKey{list, slice}, getSliceCost(prepareShareCost, slice))
}

func (p *process) takeDecoding(file job.File) time.Duration {
	return p.takePreparation(preparationKey{file: file}, getDecodeCost(file))
}

// precomputePads grows the pool of pads to rowCount rows.
func (p *process) precomputePads(rowCount int) {
	initialCount, missingCount := p.padCount, float64(rowCount)-p.padCount
	if !p.hasResourceModel || missingCount <= 0 {
		return
	}
	f := p.compute(scaleCost(padCost, missingCount), nil)
	p.padFlow, f.weight = f, backgroundWeight
	f.isCancelled = func() bool { return p.hasCrashed || p.padFlow != f }
	f.onProgress = func(fraction float64) { p.padCount = initialCount + fraction*missingCount }
}

// takePads computes the pads of job that the pool lacks. The result holds their progress.
func (p *process) takePads(spec job.Shuffle) *workFile {
	pads, rowCount := new(workFile), float64(spec.Input.RowCount)
	f := p.compute(scaleCost(padCost, max(rowCount-p.padCount, 0)), nil)
	p.padCount, p.padFlow = max(p.padCount-rowCount, 0), nil
	f.isCancelled = func() bool { return p.hasCrashed || p.tasks[spec.Task] == nil }
	f.onProgress = func(fraction float64) { pads.available = fraction }
	return pads
}

// compute runs onDone as a step of p after cost of CPU time.
func (p *process) compute(cost time.Duration, onDone func()) *flow {
	return p.startFlow(&flow{
		size: cost.Seconds(), usages: []usage{{&p.cpu, 1}}, priority: computePriority, weight: 1,
		getLimit:    func() float64 { return float64(1 - min(p.pauseCount, 1)) },
		isCancelled: func() bool { return p.hasCrashed },
		onProgress: func(fraction float64) {
			if fraction == 1 {
				p.scheduleStep(0, onDone)
			}
		},
	})
}

// computeJob runs onDone after the duration of job, unless its task has ended by then.
// In the resource model, it also waits until inputs are complete.
func (p *process) computeJob(spec taskJob, onDone func(), inputs ...job.File) {
	id := spec.GetTask()
	if !p.hasResourceModel {
		p.continueTask(id, p.drawJobDuration()/2, onDone)
		return
	}
	c := p.planComputation(spec)
	for _, input := range inputs {
		c.inputs = append(c.inputs, streamedFile{p.openFile(input), keepFraction})
	}
	f := p.compute(c.cost, nil)
	if c.preparation != (preparationKey{}) {
		f.size, f.weight = p.takePreparation(c.preparation, c.cost).Seconds(), backgroundWeight
		p.preparations[c.preparation] = f
	}
	for _, output := range c.outputs {
		output.versions = []*protocol.Hash{new(protocol.Hash)}
	}
	// A delay counts from the moment at which the job has its inputs.
	var delay time.Duration
	if p.getJobDelay != nil {
		delay = p.getJobDelay(p.node, spec)
	}
	getLimit := f.getLimit
	f.getLimit = func() float64 {
		limit := getLimit()
		for _, input := range c.inputs {
			limit = min(limit, input.convert(input.available))
		}
		if delay <= 0 {
			return limit
		} else if limit == 1 {
			delay -= timeStep
		}
		return 0
	}
	f.isCancelled = func() bool { return p.hasCrashed || p.tasks[id] == nil }
	f.onProgress = func(fraction float64) {
		for _, output := range c.outputs {
			output.available = min(output.convert(fraction), maxIncompleteFraction)
		}
		if fraction == 1 {
			p.continueTask(id, 0, func() {
				onDone()
				for _, output := range c.outputs {
					if len(output.versions) > 0 {
						*output.versions[0] = output.hash
					}
				}
			})
		}
	}
}
