# Five lost disks stop the network

Status: open

**Found by** model reviews of the journal and the documents.

**Symptom.** An operator without its data waits for five intact peers. After five losses, or four with one operator gone, no round was ever published again, even
for receipts whose batches the intact operators held.

**What is fixed.** `operator run --accept-data-loss` ends the wait. After 30 s and answers from five peers, the operator adopts the batches, locks and decisions of all that
have answered, and then counts as intact. Once five do, the others recover as usual. I/O errors that pass [no longer count as losses](bug-write-error-discards-database.md).

**What remains.** Rounds stop until an administrator gives that flag. A receipt that only the lost disks held is gone.

**Why no complete fix exists.** Five operators can issue a receipt and publish a round while the other four are cut off, as they must. If those five disks are
then lost, no operator knows of either, and nothing distinguishes that history from one without them. To resume by itself, the network would have to risk a second header for a
round that a wallet has already paid. Administrators can check that with the wallets and mirrors.

**Cost.** None without the flag.

**Tests.** `simulation.TestAcceptedLossResumesTheNetwork` passes. `simulation.TestRoundsContinueAfterFiveLostDisks` is expected to fail.
