package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// minSetSize is the number of cores that a cluster of nine operators needs, with a margin.
	minSetSize = 4
	// An exclusive suite gets exclusiveSetCount sets, if that leaves as many for the others.
	exclusiveSetCount = 2
)

// suites holds the arguments of the command, by kind.
type suites struct{ timed, idle, exclusive []string }

// job is one call of make.
type job struct {
	arguments []string
	cores     []int // Empty for all.
	isIdle    bool
}

// splitCores returns at least one set, and as many disjoint sets of minSetSize or more as cores has.
func splitCores(cores []int) [][]int {
	sets := make([][]int, max(1, len(cores)/minSetSize))
	for index := range sets {
		sets[index] = cores[index*len(cores)/len(sets) : (index+1)*len(cores)/len(sets)]
	}
	return sets
}

// queueShards returns the arguments for each shard of specs. No suite has more than workerCount shards.
func queueShards(specs []string, workerCount int) <-chan []string {
	queue := make(chan []string, len(specs)*workerCount)
	defer close(queue)
	for _, spec := range specs {
		name, countText, _ := strings.Cut(spec, ":")
		maxCount, _ := strconv.Atoi(countText) // It is optional.
		count := min(max(maxCount, 1), workerCount)
		for index := range count {
			arguments := strings.Split(name, ",")
			if count > 1 {
				arguments = append(arguments, fmt.Sprintf("SHARD=%d/%d", index+1, count))
			}
			queue <- arguments
		}
	}
	return queue
}

// runSuites calls runJob once for each shard. The first core sets run the exclusive suites together and
// then join the others, and the idle suites never use them. A small machine runs the exclusive suites last.
func runSuites(cores []int, all suites, runJob func(job)) {
	runQueue := func(queue <-chan []string, cores []int, isIdle bool) {
		for arguments := range queue {
			runJob(job{arguments, cores, isIdle})
		}
	}
	sets := splitCores(cores)
	reservedCount := 0
	if len(sets) >= 2*exclusiveSetCount {
		reservedCount = exclusiveSetCount
	}
	timed, idle := queueShards(all.timed, len(sets)), queueShards(all.idle, len(sets))
	exclusive := queueShards(all.exclusive, 1)
	var workers sync.WaitGroup
	startSets := func(sets [][]int) {
		for _, set := range sets {
			workers.Go(func() { runQueue(timed, set, false) })
		}
	}
	startSets(sets[reservedCount:])
	if reservedCount > 0 {
		workers.Go(func() {
			runQueue(exclusive, slices.Concat(sets[:reservedCount]...), false)
			startSets(sets[:reservedCount])
		})
	}
	for range 2 * len(sets) {
		workers.Go(func() { runQueue(idle, slices.Concat(sets[reservedCount:]...), true) })
	}
	workers.Wait()
	runQueue(exclusive, cores, false)
}
