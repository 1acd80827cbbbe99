package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
)

// clustertest.Load pauses while rounds are unfinished. Here every round is filled regardless.
func TestOperatorsLimitTheirOwnBacklog(t *testing.T) {
	t.Parallel()
	const roundSize, backlogRoundCount = 10, 2
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MaxRoundSize = 150*time.Second, roundSize
	c := steppedCluster{newClusterOfSize(t, 3, parameters)}
	links := c.startProxies()
	for operator := 1; operator <= 3; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, 0)))
	}
	c.WaitForReadiness(1, 2, 3)
	links.setLinks(linkBlocked, func(f flow) bool { return f.isBulk })
	for label := uint64(1); label <= backlogRoundCount; label++ {
		c.checkReceipts(1, c.encryptBatch(label, roundSize))
		for operator := 1; operator <= 3; operator++ {
			c.setClockOffset(operator, time.Until(c.Network.Cutoff(label)))
		}
	}
	c.WaitUntil(func() error {
		if rounds := c.GetStatus(1).Rounds; len(rounds) < backlogRoundCount || rounds[backlogRoundCount-1].InputCount == 0 {
			return fmt.Errorf("the unfinished rounds are %+v, expected %d with inputs", rounds, backlogRoundCount)
		}
		return nil
	})
	refused := c.encryptBatch(backlogRoundCount+1, roundSize)
	c.submitUntil(1, refused, func(result wire.SubmitResult) bool {
		if result.Receipt != nil {
			t.Fatalf("a receipt with %d full rounds unfinished, expected a refusal", backlogRoundCount)
		}
		return result.Problem.Code == wire.CodeOverloaded && strings.Contains(result.Problem.Detail, "publication is behind")
	})

	links.healLinks()
	for round := uint64(1); round <= backlogRoundCount; round++ {
		if count := c.WaitForRound(1, round).InputCount; count != roundSize {
			t.Errorf("round %d has %d inputs, expected %d", round, count, roundSize)
		}
	}
	c.checkReceipts(1, refused)
}
