package faulttest

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
)

// networkStatus is the output of "petrel status --json".
type networkStatus struct {
	FailureMargin   int `json:"failure_margin"`
	DiskReplacement struct {
		IsSafe          bool               `json:"is_safe"`
		Obstacle        string             `json:"obstacle"`
		UnderReplicated []wire.RoundCopies `json:"under_replicated"`
	} `json:"disk_replacement"`
	Operators []struct {
		Index int        `json:"index"`
		State wire.State `json:"state"`
	} `json:"operators"`
}

// waitForNetworkStatus runs "petrel status" until isExpected accepts its output.
func (c *Cluster) waitForNetworkStatus(isExpected func(networkStatus) bool) (status networkStatus) {
	c.T.Helper()
	c.WaitUntil(func() error {
		output, _ := exec.Command(clustertest.GetExecutable(c.T), "status", "--json", "--network", c.GetNetworkPath()).Output() // It fails without a quorum.
		status = networkStatus{}
		if c.RequireSuccess(json.Unmarshal(output, &status)); !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	})
	return status
}

// checkFailureMargin kills as many ready operators as "petrel status" allows, from
// the highest index down, and checks that a new submission is still published.
func (c *Cluster) checkFailureMargin() {
	c.T.Helper()
	if c.T.Failed() {
		return
	}
	status := c.waitForNetworkStatus(func(status networkStatus) bool { return status.FailureMargin >= 0 })
	var ready []int
	for _, operator := range slices.Backward(status.Operators) {
		if operator.State == wire.StateReady {
			ready = append(ready, operator.Index)
		}
	}
	c.KillOperators(ready[:status.FailureMargin]...)
	survivor := ready[status.FailureMargin]
	if label := c.obtainReceipt(survivor).Label(); c.WaitForRound(survivor, label).InputCount == 0 && c.WaitForRound(survivor, label+1).InputCount == 0 {
		c.T.Errorf("rounds %d and %d are empty in spite of a receipt", label, label+1)
	}
}
