# Test reliability

`make test` had failed from a fresh clone, on a quiet machine and on an overloaded one. We repeated the suites on 8-core virtual
machines to find the tests that depend on luck. Some hosts took up to 29% of the CPU time away, so times from different machines do not compare.
The machines lacked nginx, Prometheus, skopeo and the SQL drivers. No run below covers the seven `opstest` tests that need those programs,
the TypeScript tests or the upgrade from a 0.2.0 binary, unless it says so. Only the last two rows of the next table cover `examples/` and `client/payout`.

## Runs

**Two busy cores** means `taskset` with two cores that also run one busy loop. The runs were split by package or test name, and most were made once.

| Run | Commit | Result |
|---|---|---|
| `TestDeletedFilesStopCountingAsCopies`, 200 times | b414bf8 | All passed. The test already waited for the running scan before it removed the directory. |
| `byzantinetest` on two busy cores | b414bf8 | Passed. |
| Every other Go package on two busy cores | d6c7afa | Passed: `faulttest` in 1,415 s, `simulation` in 887 s, `opstest` in 267 s, `cmd/petrel` in 134 s. |
| `faulttest` on eight cores | d6c7afa | `TestSustainedOverload` failed; 479 s. |
| `opstest` and `cmd/petrel` on eight cores | about fcb9980 | Passed in 88 s and 81 s. |
| `make test-race`, split over four machines | d6c7afa to 6b5d37c | No data race. `TestResourcesStayLevel` and one case of `TestFourStragglers` failed. |
| `make test-race`, whole, on eight cores | about 06819c3 | Passed in 63 minutes. |
| The commands of `make test-go`, split over four pairs of cores with two busy loops each | 44999c8 | Every package passed except `simulation`, which we stopped after 74 tests had passed and none had failed. `faulttest` took 2,903 s in ten parts. |

## Honest operators skipped in `byzantinetest`

On a machine with a load average near 100, several tests reported a skipped honest operator. We suspected the wait budgets, and printed the
cause of every accusation. That guess was wrong: in each accusation between honest operators that we read, the failure detector suspected the accused,
and its charge was far below the budget. Where four malicious operators accuse everybody, one such suspicion completes a quorum.

The test binary runs its operators in one process, with one Go processor for each core. A worker with a nice value keeps its processor while
the system runs other programs, so heartbeats waited for a processor. `petrel operator run` prevents that with `parallel.AddProcessors`, and the harness
had left that call out.

| Four tests that check for skips, repeated | Rounds finished | Accusations between operators 2, 4, 6 and 8, which are honest |
|---|---|---|
| Two cores beside 3 busy loops, 130 s: unchanged | 5 | 0 in the first 80 s |
| The same without nice values | 9 | 0 in the first 80 s |
| The same with `AddProcessors` in `init` | 0 | Many. That also raised `-parallel` from 2 to 8, so the call belongs in `TestMain`. |
| Four cores beside 12 busy loops, 170 s: unchanged | 3 | 12 |
| The same with `AddProcessors` in `TestMain` (kept) | 9 | 0 |

Each row is one run. A machine that stops one operator for longer than the detector's timeout, at least 1.5 s, can still fail these tests.

Later, both of two runs on eight cores failed beside a simulation at idle priority, one of them through [a fault of the system](#faults-of-the-system).
Eight clusters ran at once, and rounds of 12 rows took up to 14 s. The suite now runs one cluster for every three cores. With three clusters on only six cores and the
same competition, it passed twice in 81 s each, against 68 and 87 s before, and no round took over 8.6 s.

`TestFalseComplaintsSkipNoHonestOperator` still failed in about one of 15 runs under overload. We guessed at priority inversion again, and ran five copies
on two cores beside two busy loops, which is five times the suite's own load. Each variant ran for about three minutes. Only the first shared a scheduler
autogroup with the loops, which gave it more CPU time. So the table does not show that the others are worse.

| Variant | Failures | Pauses of an event loop above 1 s, for each finished run |
|---|---|---|
| Unchanged (kept) | 0 of 39 | 3 |
| Nine times the Go processors, as nine processes would have | 1 of 17 | 10 |
| No nice values | 1 of 22 | 9 |
| `GOGC=800` | 1 of 16 | 8 |

No variant prevented the failure. We logged seven accusations between honest operators. In each, nothing had arrived from the accused for the detector's whole timeout, 1.5 to 3.0 s, and
its charge was at most 6% of the budget. Beside four malicious operators, that silence is a fifth fault. Only a longer timeout or a weaker assertion would
accept it, so we changed neither the system nor the test, which can still fail under such a load.

## Backfill on busy cores

With two busy loops on the two cores, `TestCatchUpAfterManyRounds` and `TestReplacedDataDirectories` each waited 180 s for a transcript, while rounds were still published.
Backfill verified transcripts on threads with nice value 19. Their `schedstat` files showed that most waited for a core over 100 times as long as they ran.
A transcript of about 27 rows took 7 to 16 s. Peers also suspected the operators that were backfilling, probably because a waiting thread keeps its Go processor
and delays the collector's pauses.

| Nice value | `TestReplacedDataDirectories` | `TestCatchUpAfterManyRounds` |
|---|---|---|
| 19 (4f5db4d) | Failed once, and passed once in 291 s | Passed in 140 and 158 s |
| 9 | Passed in 84 s, with about 0.2 s for a transcript | Not run |
| 9 below 2,048 inputs, and otherwise 19 (44999c8, kept) | Passed in 118, 98 and 83 s | Passed in 184 and 148 s |

That comparison had a flaw. Only the first row shared a scheduler autogroup with the busy loops, and nice values apply within such a group.
We repeated the last row with autogroups off, and the two tests passed in 75 and 123 s.

We did not reproduce the failure of `TestCatchUpAfterManyRounds`, and infer its cause from the same error in the same wait. The fix has no test of its own, because the fault needs saturated cores.

The verification of a large transcript can last far into a round, where nice value 9 would take CPU time from the proofs. So it keeps 19, and is still slow
if other programs fill the cores. We did not build a pause inside the verification: a round could then wait for a lock that the paused thread holds.

## Faults of the system

| Fault | Cause | Fix |
|---|---|---|
| `TestLargeRoundLeavesOutATaggingShuffler` skipped an honest operator, which had logged one damaged file on an intact disk. | Before it blames a peer, the mixer checks its files, while the cascade may be removing that peer's files. A disk read that overlaps a removal failed with `os.ErrClosed`, which counted as damage. We inferred this from the log, and reproduced the error in `bulk` alone. | Such a read or write returns `ErrRemoved`, as it does for a file in memory. |
| `/readyz` answered 200 one sync before admission opened. | Readiness used the replica's newest state, but admission gets its window only after that step is synced. | The operator reports `catching_up` until that step's jobs have started. |
| A returning operator reported `job_failed`. | Its publication job found no peer to download the lists from. | That error gives `catching_up`, unless an operation on a local file failed. Peers do not count the operator in either case. |

## `TestRestoreFromBackupUnderLoad`

A submission can miss its receipt and still be published. `petrel submit --wait` then exits with 0 and prints no receipt, and `submitPayload` parsed
the empty output. We found this from the log and the code, and did not reproduce it. That function now sends another payload, as it did after an expiry proof.

## The two heap tests

`TestSustainedOverload` failed in 2 of 6 runs (18 to 43 MB, and 32 to 41 MB, with a limit of 4 MB). With the race detector, `TestResourcesStayLevel`
failed too (13 to 20 MB, with a limit of 1 MB). We suspected the pools that a process keeps for good. The profiles of the first test showed the scratch
memory of the running round and of response compression instead. Under load, samples ranged from 13 to 46 MB, and a busy cluster has no instant between rounds.
So a low first sample failed the test, and a high one would have hidden a leak of 30 MB.

| Option | Result |
|---|---|
| Leave the samples of `sync.Pool`, compression and arithmetic out. | The rest still ranged from 9 to 17 MB. |
| Measure between two loads, with the same limit. | The first sample is 10.6 to 11.7 MB. The heap settles 0.4 MB higher after 11 rounds, and 1.1 MB after 52. This misses a backlog that drains. |
| The same, and a bound under load that adds 35 MB for one round (kept). | It covers both, but sees only a large backlog. |

After the change, `TestSustainedOverload` passed 3 of 3 runs, and `TestResourcesStayLevel` 7 of 7, on one to eight cores and once with the race detector.

That left both tests weaker under load than in 0.2.0, so we added two checks. The **retained heap** takes each allocation site's lowest value over several
samples, and sums those. The buffers of a round are missing from some sample even when rounds overlap, whereas a backlog is in every sample.

| Option | Result |
|---|---|
| `TestResourcesStayLevel` applies the old 1 MiB to the retained heap under load (kept). | On an overloaded machine, it went from 14.7 to 9.3 MB. Its baseline is never above the one that 0.2.0 would take from the same five samples. |
| `TestSustainedOverload` applies the old 4 MiB to the retained heap, against the idle one. | It failed: 10.5 to 17.7 MB after 180 s. Under overload, some requests and their compressors are always running. 0.2.0 hid them in its baseline, which was one sample under load. |
| `TestOverloadLeavesNoBacklogInTheOpenRound` measures between requests, in a full round that stays open (kept). | 3,000 refused submissions add 2 to 50 kB, with a limit of 256 KiB. An operator that we changed to keep 128 bytes of each fails it. The old 4 MiB over 5,000 submissions allowed 800 bytes each. |

## `make test-race-quick`

Its last command ran three instrumented clusters in one process. Beside other tests, a round took 57 s or more, and honest operators suspected each other.
With `-parallel 1`, rounds took 6 to 21 s, with no such suspicion in 19 repetitions.

One of those 19 failed for another reason. `TestUnsignedListCausesRedoWithFreshSecrets` expects operator 6 to shuffle twice, but that operator rejected
the tagged list before it had written a column. Its malicious predecessor now withholds its stage record until then. It then passed 57 of 57 runs, and 7 of 7 with the race detector.

`TestBusyClientLeavesAFaultyEntry` once crashed the Go 1.26.8 runtime in `timer.maybeRunChan`. With the race detector, all timers of a `synctest` bubble share one detector context,
and a `select` on a timer that is already due fires it on the calling thread. Every request of the client begins with such a timer, so two threads can use that context at once.
The test now sets `GOMAXPROCS` to 1. It runs in virtual time, with the same load and limits. A second model checked this against the runtime's source.

## `TestFourStragglers/at_a_tenth_of_the_speed`

The test waits until `petrel_shuffle_turn_seconds_total` is positive for each straggler. In the one run with the race detector, it stayed 0 for one of them.
Stragglers were being skipped in that run, and an operator that is skipped in every round has no turn to measure. Without the race detector, 18 of 18 runs passed.
Accepting the skip metric instead would weaken the test. The metric itself was wrong, and [failover.md](../failover.md) has the fix.

## The time of `.ci/run`

- `-p 1` also made the compiler work on one package at a time. The Makefile now compiles first, in parallel. From an empty cache, the race build of
  `faulttest` went from about 282 s to 148 s (one run each; the second at low priority beside a cluster). A warm cache gains less.
- `faulttest` took 351, 510, 779 and 396 s on one machine within 45 minutes, so we did not bisect a suspected slowdown. Its profile is flat: 13% page faults,
  12% the event loop and 10% the check of plaintext slices. A cluster that falls behind its 2 s rounds gets more rounds, which multiplies any loss of CPU time.
- The cascade's planning pass is 60% of `TestSeeds`, spread over many map lookups. We left it unchanged.

The serial script took 23 minutes and 104 core-minutes on eight cores, with the small packages cached and the rolling upgrade skipped. We then made these changes together.

| Change | Observation |
|---|---|
| Tests that need no real time run at idle priority beside the others. | The cores were 93% busy, against 56%. `byzantinetest` needed fewer clusters, as described above. |
| The small packages run three at a time. | They took 56 s with their compilation, and the quick race tests 174 s, against over 256 s. |
| The simulation has `GOGC=400`. | Its stress and failure tests took 59 core-seconds, against 74 (one run each, on a busy machine). |
| All builds use `-trimpath`, and all tests one timeout. | They can share cached packages and results. We did not time this alone. |
| The rolling upgrade from 0.2.0 runs in `faulttest`. | That package took 467 s with it. |

One run without cached test results then took 17 minutes and 127 core-minutes. It lacked TypeScript (2 minutes), `staticcheck`, the second Go version and the tests that need other programs.
So CPU time now bounds the script, and no schedule reaches 15 minutes on eight cores. The simulation and `faulttest` are the largest parts.

A complete run on 574801b took 24 minutes and 140 core-minutes, on eight cores that other work shared. Its only failure was the crash of the runtime described above.
We then checked whether the job at idle priority can make the script fail:

| Risk | Finding |
|---|---|
| A starved test times out. | No test of its packages sleeps or sets a deadline. The slowest package, the simulation, took 22 minutes of its limit of 120. |
| The job ends late. | It ended 64 s after the last foreground target. It has every core from then on, and the TypeScript tests wait for it. |
| The linters read `node_modules` while `npm ci` writes it. | `go.mod` ignores that directory. |
| It slows the clusters. | It can, because idle priority still has a small share of the CPU time. `faulttest` took 635 s and `byzantinetest` 107 s, and both passed. |

On two cores, 140 core-minutes would take at least 70 minutes. We did not run the script there.

## The race detector before 0.5.0

We ran these on four cores, often two suites at once, although one instrumented cluster fills eight.

| Tests | Result |
|---|---|
| The 44 service packages outside `make test-race-quick` | [One race](../bugs/upload-retry-race.md), which is fixed |
| `cmd/petrel` and `client/payout`, with `-short` | Passed |
| 14 of the 31 tests of `workertest` | Passed |
| Eight tests of rosters and keys in `faulttest` | No race. Seven passed, and `TestReplacementsUnderLoadAndFaults` waited 180 s for a new roster, in 3 of 3 runs. |

In the logs of one such failure, each round of 1 s took about 3 s, and publication stayed 5 to 56 s behind. A proposed roster starts no key generation while the open round is more than four ahead of the published one,
so it made no attempt, and logged no reason. That rule is deliberate, and the test is unchanged. It can thus fail on a machine that cannot keep up with its rounds.

Without the detector, 25 repetitions each of 61 packages that take under 2.5 s gave no failure.
