package faulttest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
)

// The tests of these limits are not parallel, so that no other cluster competes for the cores.
const (
	maxReplyTime   = 3 * time.Second
	maxRefusalTime = time.Second
)

// postWithin posts submission to operator, and fails the test if the reply takes longer than timeLimit.
func (c *Cluster) postWithin(timeLimit time.Duration, operator int, submission trackedSubmission) response {
	c.T.Helper()
	start := time.Now()
	reply := c.postSubmission(operator, submission)
	if elapsed := time.Since(start); elapsed > timeLimit {
		c.T.Errorf("operator %d took %v, expected at most %v: %s", operator, elapsed, timeLimit, reply.body)
	}
	return reply
}

func TestBackedUpEntryRefusesAndStaysReady(t *testing.T) {
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.GenesisTime = time.Hour, time.Now()
	c := newClusterOfSize(t, 3, parameters)
	links := c.startProxies()
	c.StartOperators(1, 2, 3)
	c.obtainReceipt(1)

	links.setLinks(linkTrickling, func(f flow) bool { return f.sender == 1 && f.dialler == 1 && f.isData })
	delayed, refused := c.encryptSubmission(1), c.encryptSubmission(1)
	c.checkRefusal(c.postWithin(maxReplyTime, 1, delayed), http.StatusTooManyRequests, wire.CodeOverloaded)
	storedCount := c.GetStatus(1).OpenRoundSize
	c.checkRefusal(c.postWithin(maxRefusalTime, 1, refused), http.StatusTooManyRequests, wire.CodeOverloaded)
	if status := c.GetStatus(1); status.State != wire.StateReady || status.OpenRoundSize != storedCount {
		t.Errorf("the entry is %s with %d submissions, expected ready with %d", status.State, status.OpenRoundSize, storedCount)
	}
	c.obtainReceipt(2)

	links.healLinks()
	c.obtainReceipt(1)
}

// With operator 5 absent, operator 1 also abstains for some time after it has caught up.
func TestEmptyDiskOnThrottledLinkRefusesAtOnce(t *testing.T) {
	c := newClusterOfSize(t, 5, clustertest.NewParameters())
	links := c.startProxies()
	c.StartOperators(1, 2, 3, 4)
	load := c.StartLoad(clustertest.NewWorkload())
	oldRound := c.waitForMixedRound(1).Round
	c.KillOperators(1)
	c.RequireSuccess(os.RemoveAll(c.getDataPath(1)))
	links.setLinks(linkThrottled, func(f flow) bool { return f.sender == 1 || f.recipient == 1 })
	c.RequireSuccess(c.StartCommand(1, c.NewCommand(1)))
	c.waitForState(wire.StateRecovering, 1)

	abstentionCount := 0
	c.WaitUntil(func() error {
		before, start := c.getPath(1, "/readyz"), time.Now()
		reply := c.postWithin(maxReplyTime, 1, c.encryptSubmission(c.Client.GetOpenRound()))
		elapsed, after := time.Since(start), c.getPath(1, "/readyz")
		if before.StatusCode != http.StatusOK && after.StatusCode != http.StatusOK && (reply.code == "" || elapsed > maxRefusalTime) {
			t.Fatalf("/readyz answers %s, but a submission gets %s after %v", after.body, reply.body, elapsed)
		}
		if bytes.Contains(reply.body, []byte(wire.UnreadyAbstaining)) {
			c.checkRefusal(reply, http.StatusServiceUnavailable, wire.CodeRecovering)
			abstentionCount++
		}
		if reply.code != "" {
			return fmt.Errorf("operator 1 answers %s", reply.body)
		}
		return nil
	})
	if abstentionCount == 0 {
		t.Error("operator 1 refused no submission while it abstained")
	}
	links.healLinks()
	c.VerifyTranscript(1, oldRound)
	load.Finish()
}
