package faulttest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
)

var stragglers = []int{2, 4, 5, 8}

func isStraggler(operator int) bool { return slices.Contains(stragglers, operator) }

// throttleStragglers pauses each straggler for nine tenths of every period, until
// the returned function is called.
func (c *Cluster) throttleStragglers(period time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var throttles sync.WaitGroup
	for _, operator := range stragglers {
		process := c.GetProcess(operator)
		c.RequireSuccess(process.Pause())
		throttles.Go(func() {
			defer process.Resume()
			for {
				select {
				case <-ctx.Done():
					return
				case <-time.After(period * 9 / 10):
				}
				process.Resume()
				time.Sleep(period / 10)
				process.Pause()
			}
		})
	}
	stop = func() { cancel(); throttles.Wait() }
	c.T.Cleanup(stop)
	return stop
}

func TestFourStragglers(t *testing.T) {
	t.Parallel()
	const skipMetric = "petrel_skipped_shuffles_total"
	for _, test := range []struct {
		name           string
		throttlePeriod time.Duration
		state          linkState
		isAffected     func(flow) bool
		isSkipped      bool // Otherwise a straggler may shuffle.
		metric         string
	}{
		{name: "paused", throttlePeriod: time.Hour, isSkipped: true, metric: skipMetric},
		{name: "at a tenth of the speed", throttlePeriod: 500 * time.Millisecond, metric: "petrel_shuffle_turn_seconds_total"},
		{name: "trickling files", state: linkTrickling, isSkipped: true, metric: skipMetric,
			isAffected: func(f flow) bool { return f.isBulk && isStraggler(f.sender) && f.dialler != f.sender }},
		{name: "sending nothing", state: linkBlocked, isSkipped: true, metric: skipMetric,
			isAffected: func(f flow) bool { return isStraggler(f.sender) }},
		{name: "accepting no connection", state: linkBlocked, isSkipped: true, metric: skipMetric,
			isAffected: func(f flow) bool { return f.sender == f.dialler && isStraggler(f.recipient) }},
		{name: "opening no connection", state: linkBlocked, isSkipped: true, metric: skipMetric,
			isAffected: func(f flow) bool { return isStraggler(f.dialler) }},
		{name: "reaching only some peers", state: linkBlocked,
			isAffected: func(f flow) bool { return isStraggler(f.sender) && slices.Contains([]int{6, 7, 9}, f.recipient) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newParallelCluster(t)
			defer c.checkFailureMargin()
			links := c.startProxies()
			load := c.startUnderLoad()
			endFault := links.healLinks
			round := c.obtainReceipt(1).Label()
			if test.throttlePeriod > 0 {
				endFault = c.throttleStragglers(test.throttlePeriod)
			} else {
				links.setLinks(test.state, test.isAffected)
			}
			if c.VerifyTranscript(1, round); test.isSkipped {
				c.checkShufflers(c.WaitForRound(1, round), listOthers(stragglers...))
			}
			if test.metric != "" {
				c.waitUntilMetricNamesStragglers(test.metric)
			}
			endFault()
			c.waitForFullCascade()
			load.Finish()
		})
	}
}

// waitUntilMetricNamesStragglers waits until, at operator 1, the metric name is
// positive for each straggler, and higher for them than for all others together.
func (c *Cluster) waitUntilMetricNamesStragglers(name string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		metrics, sums := c.readMetrics(1), map[bool]float64{}
		for _, operator := range allOperators {
			value := metrics[fmt.Sprintf(`%s{peer="operator-%d"}`, name, operator)]
			if sums[isStraggler(operator)] += value; isStraggler(operator) && value == 0 {
				return fmt.Errorf("%s is 0 for operator %d", name, operator)
			}
		}
		if sums[true] <= sums[false] {
			return fmt.Errorf("%s is %v for the stragglers and %v for the others", name, sums[true], sums[false])
		}
		return nil
	})
}

func TestThreeWaySplit(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	links := c.startProxies()
	load := c.startUnderLoad()
	submission := c.obtainReceipt(1)
	links.setLinks(linkBlocked, func(f flow) bool { return f.sender%3 != f.recipient%3 })
	c.checkNoQuorum(allOperators...)
	// The split outlasts the idle timeout of the streams.
	c.sleepUntilCutoff(submission.Label()+2, 0)
	for _, operator := range allOperators {
		c.checkRefusal(c.getPath(operator, "/v1/rounds/%d", submission.Label()), http.StatusNotFound, wire.CodeNotFound)
	}
	links.healLinks()
	c.waitForFullCascade()
	load.Finish(recordReceipts(submission))
}
