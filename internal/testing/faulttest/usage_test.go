package faulttest

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

const (
	heapMetric = "live_heap_bytes" // Derived from the heap profile.
	// retainedHeapMetric sums, over allocation sites, the lowest live bytes in a series of measurements. The
	// buffers of a round are absent from some measurement, even if rounds overlap. A leak or a backlog is in all.
	retainedHeapMetric  = "retained_heap_bytes"
	profileRate         = 2048
	baselineSampleCount = 5
	descriptorMetric    = "process_open_fds"

	// roundBufferSize is the heap of a running round. On a busy machine, each round starts before
	// the buffers of the last one are freed, so only measurements without load can omit it.
	roundBufferSize = 35 << 20
)

// liveBytesPattern captures the object count, the byte count and the allocation site of a sample.
var liveBytesPattern = regexp.MustCompile(`(?m)^([1-9]\d*): (\d+) \[.*(?:\n#\s+\S+\s+(\S+))?`)

// resourceUsage is one measurement, or the lowest values of several.
type resourceUsage struct {
	metrics         map[string]float64
	liveBytesBySite map[string]float64
}

// keepLowest lowers each value of u to that of other, and updates retainedHeapMetric.
func (u resourceUsage) keepLowest(other resourceUsage) {
	for name, value := range other.metrics {
		u.metrics[name] = min(u.metrics[name], value)
	}
	u.metrics[retainedHeapMetric] = 0
	for site, byteCount := range u.liveBytesBySite {
		u.liveBytesBySite[site] = min(byteCount, other.liveBytesBySite[site])
		u.metrics[retainedHeapMetric] += u.liveBytesBySite[site]
	}
}

// listGrownSites returns the growth in bytes of each site that exceeds before by over 128 KiB.
func (u resourceUsage) listGrownSites(before resourceUsage) map[string]int {
	growthBySite := map[string]int{}
	for site, byteCount := range u.liveBytesBySite {
		if growth := int(byteCount - before.liveBytesBySite[site]); growth > 128<<10 {
			growthBySite[site] = growth
		}
	}
	return growthBySite
}

// startProfiledOperator starts operator with the sampling rate that measureResources requires.
func (c *Cluster) startProfiledOperator(operator int) {
	command := c.NewCommand(operator)
	command.Env = append(command.Env, "GODEBUG=memprofilerate="+strconv.Itoa(profileRate))
	c.RequireSuccess(c.StartCommand(operator, command))
}

// measureResources returns the metrics of operator after garbage collection, and
// saves its heap profile as an artifact.
func (c *Cluster) measureResources(operator int, profileName string) resourceUsage {
	for range 2 { // The second collection empties each sync.Pool.
		profile := c.getAdminPath(operator, "/debug/pprof/heap?gc=1")
		c.RequireSuccess(os.WriteFile(filepath.Join(c.T.ArtifactDir(), profileName), profile, 0o644))
	}
	// Work files stay open for slower peers. Their number follows the recent load.
	workFiles, err := os.ReadDir(c.getDataPath(operator, "work"))
	c.RequireSuccess(err)
	metrics, liveBytesBySite := c.readMetrics(operator), map[string]float64{}
	// Pebble's memory tables and cache have fixed limits, which small rounds take long to reach.
	// The profile has the live objects of one instant. The runtime's heap metric would add
	// the garbage of whatever has run since, which is megabytes on a busy machine.
	profile := string(c.getAdminPath(operator, "/debug/pprof/heap?debug=1"))
	if !strings.Contains(profile, fmt.Sprintf("@ heap/%d\n", 2*profileRate)) {
		c.T.Fatalf("operator %d does not sample its heap every %d bytes", operator, profileRate)
	}
	for sample := range strings.SplitSeq(profile, "\n\n") {
		if match := liveBytesPattern.FindStringSubmatch(sample); match != nil && !strings.Contains(sample, "cockroachdb/pebble") {
			objectCount, byteCount := cryptotest.Must(strconv.ParseFloat(match[1], 64)), cryptotest.Must(strconv.ParseFloat(match[2], 64))
			samplingProbability := 1 - math.Exp(-byteCount/objectCount/profileRate)
			metrics[heapMetric] += byteCount / samplingProbability
			liveBytesBySite[match[3]] += byteCount / samplingProbability
		}
	}
	if metrics[heapMetric] == 0 {
		c.T.Fatal("no sample of the heap profile matches liveBytesPattern")
	}
	metrics[descriptorMetric] -= float64(len(workFiles))
	metrics[retainedHeapMetric] = metrics[heapMetric]
	return resourceUsage{metrics, liveBytesBySite}
}

// measureBaseline returns the lowest values of several measurements.
func (c *Cluster) measureBaseline(operator int) resourceUsage {
	lowest := c.measureResources(operator, "before.pprof")
	for range baselineSampleCount - 1 {
		lowest.keepLowest(c.measureResources(operator, "before.pprof"))
	}
	return lowest
}

// checkGrowth waits until no metric of operator exceeds before by more than its limit.
// A round in progress exceeds them briefly, and a leak permanently.
func (c *Cluster) checkGrowth(operator int, before resourceUsage, limits map[string]float64) {
	c.T.Helper()
	lowest := c.measureResources(operator, "after.pprof")
	var after resourceUsage
	c.WaitUntil(func() error {
		after = c.measureResources(operator, "after.pprof")
		lowest.keepLowest(after)
		after.metrics[retainedHeapMetric] = lowest.metrics[retainedHeapMetric]
		for name, limit := range limits {
			if before.metrics[name] == 0 || after.metrics[name] > before.metrics[name]+limit {
				return fmt.Errorf("%s grew from %.0f to %.0f, expected at most %.0f more; retained growth by site: %v",
					name, before.metrics[name], after.metrics[name], limit, lowest.listGrownSites(before))
			}
		}
		return nil
	})
	for name := range limits {
		c.T.Logf("%s went from %.0f to %.0f", name, before.metrics[name], after.metrics[name])
	}
}
