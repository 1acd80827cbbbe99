# Small faults of an operator's storage, commands and alerts

Status: fixed

**Found by** independent model testers of disks, alerts, the cascade and operating procedures, mostly as leads, and by a model's review of the fixes. Each test fails without its fix.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| `EUCLEAN`, which a file system returns for damaged metadata, ended every start with exit code 1. | The database counts as unreadable, and is recovered from peers. | `store.TestDamagedMetadataOfTheFileSystemIsALoss` |
| An operator with `disk_full` became ready at the cutoff, because only the open round counted. | The next round to be published counts too, less the files that it has written. | `faulttest.TestDiskThatIsTooSmallForARoundStaysFullAfterItsCutoff` |
| One client's downloads of old files filled the one queue for hashing. Other clients, lagging peers and the next round waited behind them. | A client opens one file at a time. The last two rounds have their own queue and cache, of up to 1 MB. | `api.TestOneClientCannotFillTheQueueForHashing`, `archive.TestHashingOfAnOldFileDelaysNoRecentRound` |
| Catch-up stayed with a slow peer after one failed request to a fast one. | Failed peers get a second try before the slow passes. A malicious peer can use that for one more pass at the minimum rate. | `replication.TestOneFailedRequestDoesNotLeaveTheFileToASlowPeer` |
| Absent peers had a clock offset of 0, which halved the median of `PetrelClockOffset`. | The metric exists only for peers that are heard. | `faulttest.TestAbsentPeerHasNoClockOffsetMetric` |
| A crash at every cutoff met no alert rule. | `PetrelOperatorRestarting` counts four restarts in an hour, and so also lasts longer. | `opstest.TestPromtoolAcceptsTheRules` |
| Restarts after storage failures raised no alert, because a process that executes itself again keeps its start time. | That rule reads the new `petrel_start_time_seconds`. | `faulttest.TestDiskThatIsMountedDuringTheWaitForPeersIsUsed` |
| A successor without the proof of its handover was ready, refused every submission and raised no alert. | `PetrelHandoverMissing` fires. It stays ready, since it must vote, and the old operators wait for that before they approve. | `opstest.TestSuccessorWithoutAHandoverGivesNoReceipt` |
| After a disk replacement during an outage of the mirror, an operator fetched a peer's whole history. | It fetches no round past retention that a peer keeps for good. A peer that lies about that can cost this copy, but deletes none. | `archive.TestMirrorOutageFetchesNoHistoryThatAPeerKeeps` |
| A rerun of `operator init` ignored a new listen address or TLS file. | It fails and names the key, as it did for a new name. | `operatordir.TestInitRefusesSettingsThatItWouldIgnore` |
| A passphrase from a pipe served only the first key. | A pipe is read once. | `keyfile.TestPassphraseFromAPipeServesSeveralKeys` |
