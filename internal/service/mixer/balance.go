package mixer

import (
	"context"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// This file sizes the ranges by the workers' speeds. journal/ranges-by-speed.md has the measurements.

const (
	// usageDecay is the weight that earlier usage keeps at each self-test.
	usageDecay = 0.7
	// minObservedSeconds keeps a few stolen clock ticks from changing the ranges.
	minObservedSeconds = 1
	// selfTestSampleCount is the number of self-tests of which a worker's fastest counts.
	selfTestSampleCount = 6
	// maxIdleLoad is the part of its cores that a worker may use if a self-test is to count.
	maxIdleLoad = 0.15
	// minHealthySpeed is the least speed that a self-test shows by chance.
	minHealthySpeed = 0.7
	minSpeed        = 0.2
	// minGain is the factor by which new weights must shorten the slowest range. A change moves rows after the cutoff.
	minGain = 1.15
)

// workerSpeed estimates one worker's speed from its self-tests.
type workerSpeed struct {
	latest                     speedSample
	busySeconds, stolenSeconds float64
	rowTimes                   []float64
}

// addUsage returns the part of the worker's cores that its process has used since the last sample.
func (s *workerSpeed) addUsage(sample speedSample) (load float64) {
	last, seconds := s.latest, max(sample.Uptime-s.latest.Uptime, time.Millisecond).Seconds()
	if s.latest = sample; last.Uptime == 0 {
		return 0
	}
	busy, stolen := max(sample.BusySeconds-last.BusySeconds, 0), max(sample.StolenSeconds-last.StolenSeconds, 0)
	// A core that often idles is also stolen while it wakes up, which a round's load avoids.
	utilization := min((busy+stolen)/seconds, 1)
	s.busySeconds, s.stolenSeconds = s.busySeconds*usageDecay+busy, s.stolenSeconds*usageDecay+stolen*utilization
	return (sample.ProcessSeconds - last.ProcessSeconds) / seconds
}

// addSamples takes a self-test with rowCount rows. Beside other work of the pool, that can show a worker to be fast, but not slow.
func addSamples(workers []workerSpeed, samples []speedSample, rowCount int) (isIdle bool) {
	load := 0.0
	for index, sample := range samples {
		load = max(load, workers[index].addUsage(sample))
	}
	for index, sample := range samples {
		w, rowTime := &workers[index], float64(max(sample.Duration, time.Nanosecond))/float64(rowCount)
		if load <= maxIdleLoad || rowTime < slices.Min(w.rowTimes) {
			w.rowTimes = append(w.rowTimes[max(len(w.rowTimes)+1-selfTestSampleCount, 0):], rowTime)
		}
	}
	return load <= maxIdleLoad
}

// estimateSpeeds returns a fraction of full speed for each of workers. A self-test is too short
// to show stolen time, and stolen time does not show a slow processor or another program.
func estimateSpeeds(workers []workerSpeed) []float64 {
	fastestRowTime := math.Inf(1)
	for _, w := range workers {
		fastestRowTime = min(fastestRowTime, slices.Min(w.rowTimes))
	}
	speeds := make([]float64, len(workers))
	for index, w := range workers {
		speed := 1 - w.stolenSeconds/max(w.busySeconds+w.stolenSeconds, minObservedSeconds)
		if tested := fastestRowTime / slices.Min(w.rowTimes); tested < minHealthySpeed && len(w.rowTimes) == selfTestSampleCount {
			speed = min(speed, tested)
		}
		speeds[index] = max(speed, minSpeed)
	}
	return speeds
}

// chooseBalance takes the first of kept over which weights that follow the speeds gain less than minGain, or else those.
func chooseBalance(workers []workerSpeed, nominal pool.Weights, kept ...pool.Weights) pool.Balance {
	rates := estimateSpeeds(workers)
	for index, share := range nominal.ListShares() {
		rates[index] *= share
	}
	getDuration := func(weights pool.Weights) (slowest float64) {
		for index, share := range weights.ListShares() {
			slowest = max(slowest, share/rates[index])
		}
		return slowest
	}
	ideal := make([]int, len(rates))
	for index, rate := range rates {
		ideal[index] = int(math.Ceil(rate / slices.Max(rates) * partition.MaxWeight))
	}
	candidates := append(kept, pool.NewWeights(ideal))
	balance := pool.Balance{MaxRowCount: protocol.MaxRoundSizeLimit}
	balance.Weights = candidates[slices.IndexFunc(candidates, func(weights pool.Weights) bool {
		return getDuration(weights) < minGain*getDuration(candidates[len(kept)])
	})]
	for index, share := range balance.Weights.ListShares() {
		balance.MaxRowCount = min(balance.MaxRowCount, int(float64(workers[index].latest.MaxRowCount)/share))
	}
	return balance
}

const balanceMethod pool.Method[pool.Balance, pool.Empty] = "mixer.balance"

// updateBalance takes the samples of a self-test of layout with rowCount rows.
func (m *Mixer) updateBalance(layout *pool.Layout, samples []speedSample, rowCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if layout != m.layout || len(samples) == 1 {
		return
	}
	isIdle := addSamples(m.speeds, samples, rowCount)
	previous, nominal := layout.PredictWeights(0), layout.GetNominalWeights()
	kept := []pool.Weights{previous, nominal}
	if isIdle { // A change then moves few rows.
		slices.Reverse(kept)
	}
	balance := chooseBalance(m.speeds, nominal, kept...)
	layout.SetBalance(balance)
	notifyWorkers(m.ctx, m, balanceMethod, balance)
	if balance.Weights != previous {
		m.Logger.Info("resized the workers' ranges by their speeds", "weights", balance.Weights.List())
		m.startPrecompute()
	}
}

// setBalance lets intake and the precomputation prepare for the next round's ranges.
func (w *Worker) setBalance(_ context.Context, balance pool.Balance) (pool.Empty, error) {
	w.layout.SetBalance(balance)
	return pool.Empty{}, nil
}
