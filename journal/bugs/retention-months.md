# A retention of '1M' meant one minute

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** With `retention = '1M'`, meant as a month, the next start deleted every transcript that was older than a minute.

**Cause.** The parser lowercased the value.

**Fix.** An upper-case `M` is refused as ambiguous, and the start logs the retention. There is no minimum, because a retention now counts from publication and
cannot delete the last copy by default: see [the outage](pruned-after-outage.md) and [the stranded worker](pruning-strands-payout-worker.md).

**Cost.** A configuration that meant minutes by `M` must say `m`.

**Test.** The table of invalid configurations in `internal/operator/operatordir`.
