# A snapshot that boots without `--restored` can lose receipts or fork a round

Status: open

**Found by** model reviews of the journal and the documents. An independent model tester of disks showed a rollback that lost receipts.

**Symptom.** Five operators sign while four are down. One of the five is rolled back, and then meets only those four. Nobody present has seen its lost
signatures, so it signs again, and a receipt expires or a round forks.

**What is fixed.** Every 2 s, an operator stores a sequence number and sends it to its peers with a MAC that only it can check. A peer that shows a later
number than the disk has proves a rollback, and no peer can forge one. The operator also stores the peers with which it last formed a quorum, and the boot ID. After a
reboot, four answers are enough only if one is from those peers. So the four expose a snapshot from before their outage, and one from during the outage waits.
Restores of files and earlier directories are [detected locally](bug-restore-in-place.md).

**A failed attempt.** With only those two rules, a run with nine processes still lost three receipts. The signers had stopped a second after the snapshot, so those that
returned first had no proof against it. After a reboot, an operator now also fetches the batches of the answering peers, for up to 3 s, before it seals.

**What remains.** A snapshot from within a few seconds of the start of that outage passes. So does one from during the outage if the machine has not rebooted, as with a
container's volume or a snapshot with memory.

**Why no complete fix exists.** Take a second history in which the operator and the four lose power at the moment of the snapshot, and the other four then fail
for good. All five running operators have the same disks and messages in both histories. In the second, only four operators are down and a round must publish. In the first, it must not.
Only state outside the snapshot could tell them apart.

**Cost.** One synced write and eight small messages every 2 s; the effect on speed was not measured. Peers of 0.3.0 ignore the new message. A malicious peer can make a rebooted operator use all of those 3 s. If five operators were down, and a rebooted
one finds exactly the four peers that it had lacked, rounds wait for a fifth peer or for `--trust-data`.

**Tests.** `simulation.TestBootedSnapshotWaitsForTheInformedOperators`, `simulation.TestBootedSnapshotFetchesTheBatchesThatItHadAcked` and
`simulation.TestRebootsOfFourOperatorsDelayNoRoundAndShowNoLoss` pass.
`simulation.TestSnapshotFromTheMomentOfAnOutageForksNoRound` is expected to fail.
