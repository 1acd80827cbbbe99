package payout_test

import (
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func testKeyBoundaryAndLostKey(t *testing.T, l *testLedger) {
	cluster := l.cluster
	submitCharged := func(key *testnet.Network, label uint64, count int) {
		submissions := key.GenerateSubmissions(label, count)
		for _, submission := range submissions {
			expectError(t, l.debitAccount(newCharge(cluster, submission)), nil)
		}
		cluster.AddSubmissions(submissions)
	}
	settleRounds := func(lastRound uint64, debitCount, paymentCount, refundCount int) {
		t.Helper()
		cluster.PublishThrough(lastRound)
		expectError(t, l.catchUp(l, payout.Options{}), nil)
		l.expectEntries(debitCount, paymentCount, refundCount)
	}
	second, secondLabel := cluster.UpgradeAndAdoptKey()
	submitCharged(cluster.Network, secondLabel-1, 2)
	settleRounds(secondLabel-1, 2, 2, 0)

	// This batch is decided in the first round of the second key, which must leave it out.
	submitCharged(cluster.Network, secondLabel-1, 1)
	submitCharged(second, secondLabel, 2)
	settleRounds(secondLabel, 5, 4, 1)

	submitCharged(second, secondLabel+1, 3)
	cluster.LoseKey()
	settleRounds(secondLabel+1, 8, 4, 1)
	third, thirdLabel := cluster.AdoptKey()
	submitCharged(second, thirdLabel-1, 1)
	settleRounds(thirdLabel-protocol.KeyDelay+1, 9, 4, 4)
	submitCharged(third, thirdLabel, 2)
	settleRounds(thirdLabel, 11, 6, 5)
}
