# How many clusters the fault tests run at once

The package `faulttest` took 1,023 s on an 8-core machine that also ran other work (load average 170), and a refusal that is limited to 1 s took 1.18 s.
All figures below are from two otherwise idle 8-core virtual machines, A and B.

## What a cluster costs

Nine operators under the default test load used 3.4 cores on B when two clusters ran, and 2.5 each when three filled the machine.
The profile is flat: Go's scheduler and monitor thread take 24%, socket reads and writes 10%, and TLS handshakes 7%.

We guessed that fewer threads or fewer preemptions would help. No variant did clearly. Each row has two runs of two clusters, measured for 4 s.

| Operators started with | Cores for each cluster |
|---|---|
| `GOMAXPROCS=2` (kept) | 3.35 to 3.42 |
| `GOMAXPROCS=1` | 2.93 to 3.35 |
| `SCHED_BATCH` | 3.14 to 3.57 |
| Affinity to one core | 2.88 to 3.44 |

## The limit

| Limit on eight cores | A | B |
|---|---|---|
| Four clusters of any size (before) | 255 s | |
| 32 operators, and the two reply-time tests alone (kept) | 290 s, 293 s | 309 s, 298 s |
| 24 operators, and those two tests alone | | 425 s |

The new limit is slower on an idle machine, by about 20 s for the two serial tests and 15 s for the limit itself. We kept it because overload costs more than its share:
a cluster that falls behind has more rounds to publish. With 32 operators confined to four cores, rounds took up to 65 s, and 15 minutes were not enough for the package.
The old limit was not timed in that setting.

Fixed waits decide the longest tests. `TestResourcesStayLevel` needs 166 rounds of 0.5 s. `TestFiveKilled` and
`TestEmptyDiskDoesNotJoinUninformedOperators` each include the 30 s for which recovery waits for more peers.

## Failures

- **The slow refusal.** We found no wait on the path of an unready operator's refusal, so we attribute it to the machine's load.
  Both reply-time tests passed 30 of 30 runs, with five copies at once.
- **`recovering` in place of `no_quorum`**, on four cores. The event loop updates the status at once, but admission gets its first window only after that
  step is synced. With 300 ms added to the sync, `TestEmptyDiskDoesNotJoinUninformedOperators` failed twice in two runs. It now waits for intake, and passed twice.
- **`TestResourcesStayLevel`**, on four cores. The live heap stayed more than 1 MiB above its baseline of 12 MB for three minutes, and ended at 21 MB.
  The largest differences between the saved profiles are buffers of running rounds, and the cluster ended six rounds behind.
  So probably no sample fell between two rounds. The test now compares the heap between loads; that version has not run on four cores.
