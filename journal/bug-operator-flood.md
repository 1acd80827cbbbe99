# A flood of batches can break the deadline

Status: open

A model's review of the manual and journal listed it. The [177 s of the largest flood](flood-quotas.md) are extrapolated from one operator without the cascade. No flood has been run on nine real processes.

The simulation's resource model now runs nine replicas with 20 default quotas, of the 144 that a round can hold. In one run each, the round was published 48 s after its cutoff at 1 Gbit/s, after 135 s at 300 Mbit/s, and not within 180 s at 100 Mbit/s. `-flood-megabits` sets the rate. The largest flood therefore probably misses the deadline at 1 Gbit/s too.

No fix was tried. Signed, relayed gossip would reduce the number of quotas.

Expected failure: `TestFloodOfBatchesMeetsDeadline` in `internal/testing/simulation`.
