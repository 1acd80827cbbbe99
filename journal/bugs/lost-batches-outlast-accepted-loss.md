# Lost batches outlast an accepted loss

Status: a case of the accepted limit [five lost disks](five-lost-disks.md), with its own procedure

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
