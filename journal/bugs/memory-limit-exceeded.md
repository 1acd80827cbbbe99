# Optional caches took an operator past its memory limit

Status: fixed

An independent model tester of the cascade found it. With a limit of 860 MB and no fault, rounds of 60,000 took all nine operators to 98 to 102% of it.

The input list, the hint and the shares are mapped outside the Go heap. The choice of caches counted them, but the garbage collector did not, and let the heap alone grow to 90% of the limit.

Each mapping now lowers the runtime's limit by its size, until it is released. A round that outgrows the cache during intake releases the memory that was reserved for it.
The same three rounds now peak at 746 MB, which is 87%, with nine operators on four cores.

The cost is more frequent garbage collection near the limit, which was not measured.

The test is `bulk.TestMappedMemoryLowersTheRuntimeLimit`.
