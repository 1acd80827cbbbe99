# A receipt with one honest ack can be lost

Status: open

A model's review of the manual and journal listed it. The simulation reproduced it: a malicious entry gives a batch to one honest operator, adds four malicious acks, and that operator crashes before its gossip is followed. If it misses the close of both rounds, the receipt is lost.

## The part that is fixed

A wait at the entry cannot help, since a malicious entry skips it and wallets accept any five acks. So the wait is at the signer (`intake/holders.go`). Operators announce their closing tips in a new message, `HeldTips`. An ack leaves once six operators hold the batch, of which two are honest, or once every peer that sends that message holds it. After 150 ms the signer tells its peers to fetch the batch at once, and after 750 ms it acks regardless. A crash of the signer alone then loses nothing. The change only delays acks, so the argument for P1 is untouched, and release 0.3.0 ignores the message and is not waited for.

The cost is one more message delay for each receipt. Nine processes on one shared core, with single submissions, in two alternating runs:

| Load | Median before, ms | Median after | Slowest before | Slowest after |
|---|---|---|---|---|
| 20 a second | 14, 9 | 20, 14 | 30, 30 | 47, 28 |
| 100 a second | 32, 11 | 31, 22 | 463, 263 | 435, 429 |
| 400 a second, which saturates the core | 224, 192 | 376, 281 | 1,383, 1,696 | 1,368, 1,382 |
| 20 a second, from the kill of four operators on | 7, 7 | 8, 14 | 42, 57 | 788, 790 |

CPU time did not rise measurably. Four peers that stay connected and announce no batch add 750 ms to every receipt. Nothing was measured across regions.

An independent model tester found that the entry took this wait for a backlog: with three operators down and one slow, it refused a third of a burst. A batch now leaves the backlog once a quorum has announced it, and [the reply waits for its acks](holder-wait-refuses-slow-links.md). Not waiting for a peer that has been late would also end the delay, but a malicious source can make every honest peer late.

## The part that no protocol can fix

Call the signer X, the four malicious operators M, and the other four H. Compare three runs:

1. H has crashed and M is honest. The network must work with four operators down, so X acks after some finite time.
2. H is only cut off from X, and M sends X what it sent in run 1. X sees the same, so it acks, and a receipt exists. X then crashes.
3. X has crashed, M is honest, and the batch never existed. One operator is down, so H and M must publish both rounds.

In run 2, M can send H what it sent in run 3. H then publishes both rounds without the batch. A fix must therefore refuse receipts with four operators down, or stop rounds with one down.

"Cut off" means here that no other honest operator obtains the batch before X acks and crashes. A flood that keeps the fetch from ending within the 750 ms has the same effect. Pushing the batch to the peers would resist that better, but it multiplies the traffic to operators that already lag, so it was not built.

With [nine of 13](../supermajority.md), a receipt has five honest signers, and every quorum includes one. The bug stays open for the default.

Tests, in `internal/testing/simulation`: `TestReceiptIsHonouredIfOnlyHonestSignerMissesBothCloses` was the expected failure and now passes. `TestReceiptIsHonouredIfOnlyHonestSignerIsCutOffAndMissesBothCloses` is the expected failure for run 2. `intake/holders_test.go` tests the rules.
