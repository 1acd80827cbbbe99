package admission

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// sharedCluster has a second issuer, so each of the two is sure of an eighth of a round.
type sharedCluster struct {
	*cluster
	secondKey ed25519.PrivateKey
}

func newSharedCluster(t *testing.T, maxRoundSize int) sharedCluster {
	issuer, key := testnet.GenerateSigningKey()
	return sharedCluster{newCluster(t, 3, func(proposal *protocol.NetworkProposal) {
		proposal.Issuers, proposal.MaxRoundSize = append(proposal.Issuers, issuer), maxRoundSize
		slices.SortFunc(proposal.Issuers, func(a, b protocol.PublicKey) int { return slices.Compare(a[:], b[:]) })
	}), key}
}

func (c sharedCluster) generateSecondIssuers(label uint64, count int) []*protocol.Submission {
	submissions := c.network.GenerateSubmissions(label, count)
	c.requireNoError(protocol.AuthorizeSubmissions(c.network.ID, submissions, c.secondKey))
	return submissions
}

func (c sharedCluster) waitForCount(label uint64, count int) {
	c.waitUntil("every operator's count", func() bool {
		return !slices.ContainsFunc(
			[]int{1, 2, 3},
			func(operator int) bool { return c.getNode(operator).CountSubmissions(label) != count },
		)
	})
}

func TestEachIssuerKeepsItsShare(t *testing.T) {
	c := newSharedCluster(t, 80)
	first := c.network.GenerateSubmissions(1, 71)
	c.checkSubmit(1, codeReceipt, first[:70]...)
	c.waitForCount(1, 70)
	for operator := 1; operator <= 3; operator++ {
		c.checkSubmit(operator, wire.CodeRoundFull, first[70])
		c.checkSubmit(operator, codeReceipt, first[0])
	}
	second := c.generateSecondIssuers(1, 11)
	c.checkSubmit(2, codeReceipt, second[:10]...)
	c.checkSubmit(2, wire.CodeRoundFull, second[10])
}

func TestUsedShareReservesNothing(t *testing.T) {
	c := newSharedCluster(t, 80)
	worker := c.startPool(c.openDisks(2)...).workers[0]
	c.checkSubmit(2, codeReceipt, c.generateSecondIssuers(1, 4)...)
	if counts, _ := c.submitToWorker(worker, c.generateSecondIssuers(1, 3)...); counts[codeReceipt] != 3 {
		t.Fatalf("results %v, expected 3 receipts", counts)
	}
	c.waitForCount(1, 7)
	if counts, _ := c.submitToWorker(
		worker,
		c.network.GenerateSubmissions(1, 75)...); counts[codeReceipt] != 70 ||
		counts[wire.CodeRoundFull] != 5 {
		t.Errorf("results %v, expected 70 receipts, which leave 3 rows of the other share", counts)
	}
	c.checkSubmit(1, codeReceipt, c.generateSecondIssuers(1, 3)...)
}

// Each entry acts before it has the others' batches.
func TestFloodAtAllEntriesLeavesTheShare(t *testing.T) {
	const maxRoundSize, share = 800, 100
	c := newSharedCluster(t, maxRoundSize)
	c.linkDelay.Store(int64(10 * time.Millisecond))
	var senders sync.WaitGroup
	for operator := 1; operator <= 3; operator++ {
		senders.Go(func() {
			for c.submitAll(t.Context(), operator, c.network.GenerateSubmissions(1, 300))[wire.CodeRoundFull] == 0 {
			}
		})
	}
	senders.Wait()
	c.checkSubmit(1, codeReceipt, c.generateSecondIssuers(1, share)...)
	if count := c.getNode(1).CountSubmissions(1); count > maxRoundSize*5/4 {
		t.Errorf("%d submissions, expected at most a quarter more than %d", count, maxRoundSize)
	}
}

func TestLateSubmissionsLeaveTheShareOfTheNextRound(t *testing.T) {
	const maxRowCount = 80
	c := newSharedCluster(t, 10_000)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: maxRowCount})
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
	c.elapsed.Add(int64(c.network.RoundDuration))
	for index := 1; index <= 3; index++ {
		c.getNode(index).runStep(func(m *intake.Machine) { m.StopAcks(1) })
	}
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 70)...)
	for label := uint64(1); label <= 2; label++ {
		c.checkSubmit(1, wire.CodeRoundFull, c.network.GenerateSubmissions(label, 1)...)
	}
	c.checkSubmit(1, codeReceipt, c.generateSecondIssuers(2, 10)...)
}

// floodAsSource3 gives operator one batch of the malicious operator 3, and returns its submissions.
func (c sharedCluster) floodAsSource3(operator, count int) []*protocol.Submission {
	submissions := c.network.GenerateSubmissions(1, count)
	batch := c.network.NewBatch(3, submissions)
	c.getNode(operator).ReceiveFrame(3, encodeFrame(batch))
	c.waitUntil("the batch is stored", func() bool { return c.getNode(operator).IsPending(batch.IDs[0]) })
	return submissions
}

func TestMaliciousEntryCannotCloseAShare(t *testing.T) {
	c := newSharedCluster(t, 80)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 70)...)
	c.floodAsSource3(1, 80)
	c.checkSubmit(1, wire.CodeRoundFull, c.network.GenerateSubmissions(1, 1)...)
	second := c.generateSecondIssuers(1, 11)
	c.checkSubmit(1, codeReceipt, second[:10]...)
	c.checkSubmit(1, wire.CodeRoundFull, second[10])
}

// Operator 2 has another quota of operator 3, so operator 1 must put the copies into its own lane.
func TestCopiesOfAMaliciousEntryLeaveTheQuotaForAShare(t *testing.T) {
	c := newSharedCluster(t, 80)
	c.getNode(3).stop()
	c.floodAsSource3(2, 80)
	c.submitAll(t.Context(), 1, c.floodAsSource3(1, 80))
	if ownCount, _ := c.getNode(1).index.countOwn(1); ownCount != 70 {
		t.Errorf("operator 1 has batched %d copies, expected 70", ownCount)
	}
	c.checkSubmit(1, codeReceipt, c.generateSecondIssuers(1, 10)...)
}

func TestRestartedEntryGivesNoShareTwice(t *testing.T) {
	c := newSharedCluster(t, 80)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 70)...)
	c.restartNode(1)
	c.checkSubmit(1, wire.CodeRoundFull, c.network.GenerateSubmissions(1, 1)...)
	c.checkSubmit(1, codeReceipt, c.generateSecondIssuers(1, 10)...)
}

// The capacity stands for memory and the deadline, so no share exceeds it.
func TestMaliciousEntryCannotCloseAShareOfTheCapacity(t *testing.T) {
	const maxRowCount = 80
	c := newSharedCluster(t, 10_000)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: maxRowCount})
	c.floodAsSource3(1, maxRowCount)
	var violation error
	if problem := c.getNode(1).Submit(t.Context(), encodeAll(c.generateSecondIssuers(1, 1)))[0].Problem; problem != nil {
		violation = problem
	}
	knownbug.ExpectFailure(t, "malicious-entry-closes-share", "exceed the operators' memory", violation)
}
