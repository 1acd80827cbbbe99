# Leads in storage, recovery and amendments

These came from model testers of release 0.3.0, and from a model's review of the fixes. "Ran" means a test or a script, and "read" only the source.

| Lead | Checked | Result |
|---|---|---|
| A kill between a new identity and the write of `.last-store-*` | Ran | Harmless. That step ends a loss and precedes every signature, so the next start repeats the recovery. An upgrade has no such file yet. `store.TestInterruptedMarkRecoveredIsRepeated` |
| A failed write of `.last-store-*` | Ran | [Fixed](../bugs/unwritable-last-store-file.md) |
| Checkpoints are stored late, and the boot ID early | Ran | [Fixed](../bugs/undeclared-snapshot.md) |
| Interleaved approvals revive a revoked issuer | Ran | [Fixed](../bugs/revoked-issuer-added-again.md). For an address or a limit, either order of two concurrent drafts is a valid result. |
| `forked_lane` evidence after 24 restarts in a label and an undetected rollback | Read | Possible, and true: that operator has not kept its disk. With an intact disk, the lane's record is synced before its batch leaves. |
| An ended network answers 503 after a restart | Ran | [Fixed](../bugs/ended-network-answers-503.md) |
| `EUCLEAN`; the disk threshold at the cutoff; the queue for hashing; catch-up from a slow peer; absent peers' clock offsets; a crash at each cutoff; a rerun of `operator init`; a piped passphrase | Ran | [Fixed](../bugs/small-operator-faults.md) |
| New evidence raises no alert after a disk replacement | Ran, read | [Evidence is copied back](../bugs/evidence-not-recovered.md), so the count returns and a new item exceeds it. |
| Replacing all disks in turn as soon as `/readyz` answers 200 | Ran | With 107 small rounds nothing was lost, but each operator was ready with at most one transcript. A larger archive would lose rounds. Readiness means that an operator can vote, which must not wait for days of backfill, so `petrel status` remains the check. |
| A start that reaches only four peers waits 30 s | Ran, read | Kept, since a fifth peer may expose a snapshot, and now in the manual. It needs five operators down at once: `simulation.TestRebootsAtABareQuorumWaitForNoAbsentPeer`. |
| A wiped operator's old seal names a batch that nobody has | Read | The round must stay undecided through the whole recovery. Eight connected peers decide it first, so this takes more than four faults. |
| Requests in progress at SIGTERM | Ran | Refuted. In 16 stops, all 1,600 waiting submissions got their replies, and the operator exited with 0 within 3.9 s. Beside them were long polls, silent connections, stalled uploads and stalled readers. One body that arrived 1.8 s after the signal got no reply, since the grace period ends at 3 s. |
| A directory in place of a round's file is not repaired | Read | Left. No fault of a disk causes it, the round answers 503, and its count of missing transcripts shows it. |
| Another site of the same nginx logs a lookup | Read | True for a request with `http://` or without the host name, which a client of an `https://` URL does not send. The shipped file leaves other sites' logs alone, and the manual now says so. |
| `Range: bytes=-1` on an empty list; "publication is behind" is undocumented | Read | Both were corrected earlier. |
| One peer claims for ever that it is scanning its archive | Read | True: a lost transcript then gets 503 in place of 410. Claiming to hold it has the same effect. |
| A recovery reply may list any number of tips | Read | The decoder admits 131,072, and an operator scans them for 3 s of running time after a reboot. Not changed. |
| File systems without birth times; leftover copies of keys; a self-restart that needs a passphrase; the leads on handovers and the genesis time | Ran | Fixed earlier, each with its own entry |

## Do the tests fail without their fixes?

For 40 parts of the fixes to the store, the archive, replication, recovery, amendments, keys, the ceremony and handovers, we removed that part alone and ran the test that its
entry names. 39 failed. `store.TestRestoreInPlaceIsALoss` passed, because [a later check](../bugs/state-restored-after-recovery.md) finds the same restores; it fails once the checks of the database are removed.
The tests of the backfill's priority, the renewed certificate and the alert for lost transcripts were checked later, and failed too. That of the retest of failed jobs was not checked.

600 seeds of `simulation.TestSeeds` also passed with checkpoints, and a reboot at half of the starts. The suite's own seeds run without them.
