# Five lost disks stop the network

Status: accepted

**Found by** model reviews of the journal and the documents.

**Symptom.** An operator without its data waits for five intact peers. After five losses, or four with one operator gone, no round was ever published again, even
for receipts whose batches the intact operators held.

**What is fixed.** `operator run --accept-data-loss` ends the wait. After 30 s and answers from five peers, the operator adopts the batches, locks and decisions of all that
have answered, and then counts as intact. Once five do, the others recover as usual. I/O errors that pass [no longer count as losses](write-error-discards-database.md).

**What remains.** Rounds stop until an administrator gives that flag. A receipt that only the lost disks held is gone.

**Why no complete fix exists.** Let L be the five operators that lose their disks, and U the other four. U is cut off at time t.

- In history A, L issues a receipt and publishes round r, as it must with four operators down. Then its disks are lost, and the link returns.
- In history B, the disks of L are lost at t, and the link returns at the same time as in A.

All nine have the same disks, clocks and messages in both, so any protocol acts alike in both. Publishing round r, which B calls for, loses the receipt in A,
and gives a second header for a round that a wallet may have paid. Only a wallet or a mirror can tell the two apart, so an administrator must ask them.

We also considered resuming by itself if no cutoff has passed since t, which rules out a second header. But an empty `data/` may be a disk that is not mounted yet.
Waiting then keeps every receipt, whereas resuming would expire those that only L holds.

The wait needs five operators that are absent or without data at the same time. With at most four, each of them has five intact peers.

**Cost.** None without the flag.

**Tests.** `simulation.TestAcceptedLossResumesTheNetwork` passes. `simulator.TestRoundsStopAfterFiveLostDisks` asserts the limit.

## Lost batches of pools

**Found by** a model's [fault runs on pools](../reviews/pool-promises.md).

**Symptom.** Three of five operators lost their only worker's disk under load, and no round was published again. That equals five lost disks at nine operators, and so beyond the fault model.
But the documented remedy did nothing. Neither `--accept-data-loss` nor that flag with `--restored` ended the abstention, and no log line named its cause.

**Cause.** A coordinator keeps the header of a batch whose body is lost, and abstains until a peer supplies the body or the label's rounds are published. One batch that no peer has received is enough, even
without a receipt, and the rounds need this operator. Both flags keep the database.

**What is fixed.** The log names the cause once a minute, and [the manual](../../docs/recovery.md#fewer-than-five-intact-disks) has a procedure: move the database aside, which makes it a lost disk, and accept that loss.
In a run with real processes, rounds resumed 31 s later. It takes all such operators, because one that recovers waits for the batches that its peers name.

**Options that were rejected.**

- Deleting only those headers leaves the stored seals and locks that name them. No peer can use those, so the vote still lacks a quorum.
- The flag could discard the database by itself. But at the start nobody knows yet what the workers have, so it would also destroy the votes of an intact pool.

**What remains.** A pool reaches this limit with a batch that had no receipt, as a single process does with any lost disk. No automated test runs the procedure, which takes a minute.
