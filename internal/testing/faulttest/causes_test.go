package faulttest

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
)

func TestRoundsExplainASkipAndAnOutage(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	load := c.StartLoad(clustertest.NewWorkload())
	expectSummary := func(round uint64, patterns ...string) {
		output, err := c.runCommand(clustertest.GetExecutable(t), "trace", "--summary",
			"--network", c.GetNetworkPath(), "--round", strconv.FormatUint(round, 10))
		c.RequireSuccess(err)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).Match(output) {
				t.Errorf("expected %q in:\n%s", pattern, output)
			}
		}
	}

	c.KillOperators(3)
	c.waitForMixedRound(1) // The next one is the first in which operator 3 is silent throughout.
	round := c.waitForMixedRound(1)
	if expected := []wire.Skip{{Operator: 3, Reason: wire.SkipSilent}}; !slices.Equal(round.Skips, expected) {
		t.Errorf("round %d has the skips %v, expected %v", round.Round, round.Skips, expected)
	}
	expectSummary(round.Round, `\| Publishing( +\| [\d.]+){3}( +\| \d+%){4}`, c.Network.Operators[2].Name+`: silent`)

	c.KillOperators(2)
	c.waitForState(wire.StateNoQuorum, 1)
	overdue := c.Client.GetOpenRound()
	const outage = 2 * time.Second
	c.sleepUntilCutoff(overdue, outage)
	c.StartOperators(2)
	for operator, cause := range map[int]wire.DelayCause{1: "no_quorum", 2: wire.DelayNotRunning} {
		delays := c.WaitForRound(operator, overdue).Delays
		seconds := map[wire.DelayCause]float64{}
		for _, delay := range delays {
			seconds[delay.Cause] = delay.Seconds
		}
		// A busy machine can pause the operator for a part of the outage.
		if seconds[cause] == 0 || seconds[cause]+seconds[wire.DelayPaused] < outage.Seconds() {
			t.Errorf("operator %d has the delays %v, expected %s for %v", operator, delays, cause, outage)
		}
	}
	load.Finish()

	c.RequireSuccess(c.GetProcess(1).Stop())
	c.StartOperators(1)
	expectSummary(overdue, `no_quorum for up to [\d.]+ s, as seen by operators 1`)
}

func TestSummaryHasARowForEachWorker(t *testing.T) {
	t.Parallel()
	acquireSlots(t, 5)
	c := &Cluster{clustertest.StartCluster(t, 3, clustertest.NewParameters(), 2, 0, 0)}
	load := c.StartLoad(clustertest.NewWorkload())
	round := strconv.FormatUint(c.waitForMixedRound(1).Round, 10)
	pattern := regexp.MustCompile(`(?m)^\| ` + c.Network.Operators[0].Name + `, worker [12] [ |]+( \d+%[^|]*\|){5} [\d.]+ +\|$`)
	c.WaitUntil(func() error { // The workers' samples arrive after the publication.
		output, err := c.runCommand(clustertest.GetExecutable(t), "trace", "--summary", "--network", c.GetNetworkPath(), "--round", round)
		if count := len(pattern.FindAll(output, -1)); err == nil && count != 2 {
			err = fmt.Errorf("%d rows of workers, expected 2 in:\n%s", count, output)
		}
		return err
	})
	load.Finish()
}
