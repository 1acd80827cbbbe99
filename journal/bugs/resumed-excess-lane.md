# A resumed lane beyond the tip quota was never replaced

Status: fixed

A lead of an independent model tester of fixes, reproduced only in a test of the package. It needs about nine losses of data and 23 restarts in one label.

An entry can open and record a 33rd lane before its peers have returned the earlier ones. [The replacement](lost-disks-use-up-lanes.md) applied only to the process that had opened it, so after a restart the entry gave no receipt until the next label.

With 32 other lanes known, it now also replaces a lane that is backed up. The cost is up to 2 s of refusals first. Such an entry also changes lanes when its peers are merely slow, and then accepts more submissions than its backlog would allow.

Test: `admission.TestResumedLaneBeyondTheTipQuotaIsReplaced`.
