# Another network's transcripts on a second disk were overwritten

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** An operator whose `data/rounds` pointed at the disk of an earlier network replaced each old round with its own, without a warning.

**Cause.** The start looked into `rounds/` only if `data/network` was unreadable, and a record of another network counted as damage.

**Fix.** `rounds/.network` holds the network ID. The start and the disk probe check it, or the first readable round where it is absent. A record or header of
another network, or a record of an unknown version, is never replaced, whenever it appears.

**Cost.** Two small reads a second. An operator that has already overwritten part of such a disk reports `storage_failed` at the next foreign round, until those rounds are moved away.

**Test.** `archive.TestRoundsOfAnotherNetworkAreRefusedAndKept`.
