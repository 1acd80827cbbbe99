# An operator with a full second disk never pruned

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** `data/rounds` was on a disk of its own, which filled. The operator stayed `disk_full` long after its oldest transcript's retention had ended, also after a restart.

**Cause.** Expiry follows the published rounds. [The earlier fix](stopped-operator-freezes-retention.md) accepted a peer's header only after a failure of the database, which here was on the other disk.

**Fix.** An archive also accepts such a header once its next round is a whole round overdue, whatever the cause. That alone would let an operator that a fork has halted prune its own branch, so such an operator now prunes nothing.

**Cost.** While a round is that late, an operator with `retention` can ask each peer for a header every second.

**Tests.** `archive.TestArchiveThatStopsPublishingPrunesByThePeersRounds` and `archive.TestForkedOperatorPrunesNothing`.
