# The capacity counted operators that were down

Status: fixed

**Found by** a model that [read the code](../reviews/release-pools.md). A unit test confirmed it; no round was run with it.

**Symptom.** With five large operators and four small ones, a large entry kept its capacity while the other four large ones were down. It gave receipts for a round beyond the speed and the memory of the operators that had to mix it.

**Cause.** The fifth-best report counted, however old it was. A peer that an entry had not heard since its start counted as large as the entry.

**Fix.** Only operators that would get a turn in a cascade count. With at most four faults, five honest operators are among them, so liars still cannot lower the result below the slowest of those.

**Limit.** Operators that fail after the receipts were given can still leave the round to smaller ones. So can liars that report large machines, if one honest operator has one. P4 assumes that the remaining machines suit the round.

**Test.** `liveness.TestCapacityIgnoresOperatorsThatAreDown`.
