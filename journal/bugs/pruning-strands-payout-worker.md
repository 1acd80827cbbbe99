# Operators pruned the last copy of a round, which stranded a payout worker

Status: fixed

**Found by** a model review of the documents, and reproduced by an independent model tester of the documented limits.

**Symptom.** All operators had a retention and nobody ran a mirror. A worker that was down for longer could not verify one round, and paid nothing from then on.

**Cause.** Pruning looked only at a round's age. The manual advised a mirror, but nothing checked for one.

**Fix.** An operator prunes a round only if the mirror in its `mirror` key has it or, without that key, a peer without a retention reports it. Otherwise it keeps and
serves the transcript, counts its copies, fetches it after a disk replacement, and warns. `prune_last_copy = true` gives the old behaviour. For rounds that are already
gone, a worker can be told to pay named rounds on their signed outputs.

**Limits.** A malicious peer can claim a copy that it lacks, so a mirror is the stronger choice. The check [compares the sizes](partial-mirror-allows-pruning.md) of the mirror's files, and not their hashes.

**Cost.** A network in which all operators prune must add `mirror` when it upgrades, or its disks keep growing. A peer of 0.3.0 does not say that it has no retention, so it counts only once it has upgraded.

**Tests.** `archive.TestLastCopiesAreNotPruned`, `archive.TestPruningFollowsTheMirror` and `faulttest.TestStartOnAFullDiskPrunesWhatHasACopy`.
