# A snapshot that boots without `--restored` can lose receipts or fork a round

Status: open

**Found by** model reviews of the journal and the documents. An independent model tester of disks showed a rollback that lost receipts.

**Symptom.** Five operators sign while four are down. One of the five is rolled back, and then meets only those four. Nobody present has seen its lost
signatures, so it signs again, and a receipt expires or a round forks.

## What is fixed

| Evidence outside the snapshot | What it exposes |
|---|---|
| The commit tag and the inodes | [Restores of files, and earlier directories](restore-in-place.md) |
| `.last-store-*` beside `data/` gets the commit count every second and at a stop. It is not synced, so it can lag but never lead. | A snapshot of a volume that holds only `data/`, with or without a reboot or peers |
| Every 2 s, an operator stores a sequence number and sends it to its peers, with a MAC that only it can check. They store it within 0.5 s. | A snapshot from before the outage of the four: they show a later number than the disk has, and cannot forge one. |
| A recovery replaces the key of that MAC. So each number comes with the round of the latest recovery, under a key that derives from the identity key. | A snapshot from before a recovery, unless it follows another recovery in the same round |
| It also stores the boot ID, and the peers with which it last formed a quorum. After a reboot, four answers are enough only if one is from those peers. | A snapshot from during that outage, which then waits |

**Failed attempts.** With only the sequence numbers and the stored peers, a run with nine processes still lost three receipts. The signers had stopped a second after the snapshot, so those that
returned first had no proof against it. After a reboot, an operator now also fetches the batches of the answering peers, for up to 3 s, before it seals.
At first it stored the new boot ID before that fetch, so a restart within those seconds skipped it. Peers at first stored a number only with their own next one, up to 2 s later.

## What remains

A snapshot of the whole directory passes in two cases, if the operator then reaches only the four that missed its later signatures:

- It is from around the start of their outage. A simulated scan in steps of 0.5 s, with eight phases each, found such snapshots from 2 s before until 3 s after, and none outside.
- It is from during their outage, and the boot ID is the same, as with a container's volume or a snapshot with memory.

## Why no complete fix exists

Let V be the operator, X the four that signed with it, and U the other four. U stops at time t, when V's disk is in state S.

- In history A, V and X go on and publish round r. V is reset to S, X stops, and V and U start.
- In history B, V loses power at t too, X fails for good before it sends another message, and V and U start at the same time as in A.

V and U have the same disks, clocks and boot IDs in both, and X is silent in both, so any protocol acts alike in both. In B four operators are down and
no disk is at fault, so round r must be published. In A that gives a second header for r. A protocol can therefore keep only one of the two promises. Waiting for five peers
after each start would keep the second, since any five of eight peers include one of X. It would also stop the network at every restart beside four dead operators.
Only state that a snapshot cannot reset tells A from B: a counter in hardware, or the administrator's flag.

Applying the last rule of the table without a reboot would close the second case. But plain crashes would then stop a network that has five running operators
with intact disks, which is the more common fault.

## Cost

One synced write and eight small messages every 2 s, and up to two more synced writes a second; the effect on speed was not measured. Peers of 0.3.0 ignore the new message.
A malicious peer can make a rebooted operator use all of those 3 s.

If five operators were down, and a rebooted one finds exactly the four peers that it had lacked, [rounds wait](reboot-blocks-bare-quorum.md) for a fifth peer or for `--trust-data`.
That cannot happen while at most four are down at any time, where a starting operator counts as down until it is ready. At least five of its peers are then up. Five answers
end the wait after 2Δ, whatever the stored peers are, and the fetch adds at most 3 s.

## Tests

These pass, and the first five fail without their part of the fix: `simulation.TestSnapshotFromBeforeARecoveryIsExposed`, `store.TestSnapshotOfTheDataVolumeIsALoss`, `recovery.TestCheckpointOfAPeerIsStoredSoonAndAtALimitedRate`,
`recovery.TestRestartAfterARebootStillFetchesTheTips`, `simulation.TestOnlySnapshotsWithinSecondsOfAnOutagePass`, `simulation.TestBootedSnapshotWaitsForTheInformedOperators`,
`simulation.TestBootedSnapshotFetchesTheBatchesThatItHadAcked`, `simulation.TestRebootsOfFourOperatorsDelayNoRoundAndShowNoLoss` and `simulation.TestRebootsAtABareQuorumWaitForNoAbsentPeer`.
`simulation.TestSnapshotFromTheMomentOfAnOutageForksNoRound` is expected to fail.
