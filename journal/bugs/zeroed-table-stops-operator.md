# A zeroed table of the database stopped the operator at every start

Status: fixed

The manual says that an operator with damaged data recovers it from its peers. In [a run of random faults](../worker-loss.md#random-faults), one exited at each start with `invalid table 000005: bad magic number`.
The harness had restored a copy without syncing it, and simulated a power loss six minutes later.

The check at the start scans all records, and that scan had succeeded without opening the table. The first lookup then opened it, after the point at which damage is quarantined.
We guessed that the table held only deleted records, but a test of that case passed, so the condition is not known. A seeded test with random writes and prefix deletions reproduced the failure.

The check now also runs Pebble's `CheckLevels`, which reads every table. That reads the keys a second time at each start, which was not timed.

Test: `store.TestAnyZeroedTableIsDamage`, which fails without the fix. The check is unchanged since release 0.4.0.
