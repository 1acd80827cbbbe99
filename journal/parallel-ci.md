# Running the test suites side by side

## The problem

`.ci/run` took 25 minutes on 32 cores, no less than on eight, and `make test` 23 minutes on eight. The packages that start clusters ran one at a time, because
[clusters fail on overloaded cores](reviews/test-reliability.md). But a cluster mostly waits for its cutoffs, and a few tests in each package run alone.

## Measurements

Each suite ran once on four cores of a 32-core virtual machine whose other cores were busy. Compilations and small tests often shared those four, so the times are high.

| Suite | Seconds | CPU seconds |
|---|---|---|
| `faulttest`; its sample | 858; 86 | 1,822; 192 |
| TypeScript, in two halves | 169 and 196 | 280 and 473 |
| One half of `byzantinetest` | 139 | 319 |
| `opstest` | 186 | 553 |
| `cmd/petrel` | 108 | |
| The services, in two halves | 75 and 43 | 126 and 54 |
| `client/payout`; `examples/wallet` | 50; 31 | 93; 61 |
| The services under the race detector | 240 | 694 |
| Two attacks under the race detector | 297 | 1,083 |
| `simulation`; a quarter of `simulator` | 336; 37 | 1,310; 114 |
| The sample of the simulation | 77 | 261 |

## Options

| Option | Result |
|---|---|
| `go test -p N` on all cores | Not tried again. Each package sizes its parallelism by the cores that it sees, so together they overload the machine, which made tests fail before. |
| A fixed list of suites for each set of cores | It needs a layout for each machine size, and goes stale with every new test. |
| One queue, from which each set of four cores takes the next suite (kept) | `taskset` also lowers `GOMAXPROCS`, so every package sizes itself to its set. With two cores there is one set, and the same code runs in sequence. |
| A shell script around `xargs -P` | Shorter, but `make test` must also run on macOS, and the schedule deserves a test. `tools/runsuites` is Go. |
| Shards by measured time | Needs a file of times. Every nth test is less even, but the queue hides most of that. |

We first gave the attacks under the race detector four cores like any other suite. They passed, but took 270 s. At about that pace, honest operators had suspected each other in earlier runs.
They now get eight cores without idle work, as do the TypeScript tests.

`make test` first sampled only `faulttest` and the simulation. By the table, that would have taken over ten minutes on eight cores, so it also samples the other clusters in `internal/testing`.
The sample is a hash of the seed and the test's name, so a new test changes no other test's selection.

## The first whole run

It took 758 s on a machine that other work held at a load average of 240, and three suites failed. Two were real defects: a warning printed a path that looked
like a key, and the sort's sample put a small round's coordinator at 101.5 LAN bytes a row. In the third, `TestRollingRestartUnderLoad` fell ever further behind its
rounds of 4 s, in a shard that ran several networks on four cores. Alone on four cores it takes 29 s.

On two cores beside four busy loops, the test passes with both builds, but a round there takes about as long as its 4 s. The slowest round took 7.9, 13.1 and 15.0 s,
against 4.8, 4.9, 6.9 and 7.4 s with 0.4.0. Rounds without a restart take the same time in both, so we suspected the rebuilt schedule's waits after one. [The simulator does not confirm that](#restarts-on-starved-cores).
`opstest` now has four shards in place of two, and the test is unchanged.

## A failure beside other clusters

On an otherwise idle machine, the whole run takes about 480 s. `TestResourcesStayLevel` passed in two whole runs, and failed in a third, during which other networks
ran at idle priority and raised the load average to 540. Its empty rounds of 0.5 s then stayed about eight rounds behind, and their state kept the heap 1.4 MB above the
baseline, with a limit of 1 MiB. The retained heap had not grown, so this was no leak. We suspect the shared disk, since idle priority does not apply to syncs, but did not
measure it. The test is unchanged.

## Restarts on starved cores

**The simulator shows no difference.** Both schedules ran six rounds of 4 s with 60 rows. From the second round on, one operator crashed in each, 0.2 to 2.2 s after the cutoff.
The table has the slowest round of each run. With 0.004 cores, the rounds fall behind even without a restart.

| Cores per operator | Downtime | Seeds | 0.4.0 | This schedule |
|---|---|---|---|---|
| 0.02 | No restart | 3 | 0.91 to 0.95 s | 0.91 to 0.95 s |
| 0.02 | 0.5 s | 3 | 0.93 to 1.59 s | 0.93 to 1.57 s |
| 0.02 | 3 s | 3 | 0.91 to 2.51 s | 0.93 to 2.52 s |
| 0.004 | No restart | 8 | 9.8 to 11.6 s | The same |
| 0.004 | 0.5 s | 8 | 10.0 to 19.9 s | The same, within 0.02 s for each seed |
| 0.004 | 3 s | 8 | 11.4 to 26.4 s | The same, within 0.14 s for each seed |

The last rows also show that the slowest round is a noisy measure near saturation. Each delay carries into the later rounds, and the seed alone changes the result by a factor of two.
The model has no shared cores, no graceful shutdown and no cost of starting a process, and it ran with the default message delay in place of 250 ms.

**Real processes do differ when starved.** Each pair below ran the test with both builds at the same time, at idle priority.

| Cores | Pairs | Measure | 0.4.0 | This build |
|---|---|---|---|---|
| Enough | 3 | Slowest round | 1.4, 2.4, 1.4 s | 1.4, 1.7, 1.4 s |
| Enough | 3 | CPU seconds, with linking the binary | 79.0, 59.0, 56.6 | 83.7, 60.5, 55.6 |
| Two for both networks | 6 | Round 8, from its cutoff | 26, 30, 38, 29, 51, 59 s | 58, 55, 45, 71, 84, 75 s |
| Two for both networks | 6 | Rounds published when we stopped them, after 2.5 minutes | 12, 13, 11, 11, 12, 12 | 11, 12, 10, 9, 9, 12 |

The last two rows are far past saturation, and began beside a whole CI run. They were the other networks of the previous section. Both builds fell ever further behind,
but this one published about a tenth fewer rounds.

**An operator's fixed CPU cost has grown.** Nine operators with rounds of 4 s ran on four busy cores, alternately with each build. The figures are for all nine.

| Measure | 0.4.0 | This build |
|---|---|---|
| CPU seconds in 12 s without load | 9.0, 11.8, 10.4 | 12.6, 13.1, 13.1 |
| Voluntary context switches in that time, in thousands | 146, 221, 202 | 215, 255, 304 |
| CPU seconds in the first 6 s, one run | 5.7 | 7.7 |
| CPU seconds for five rounds of the test's load, one run | 41.7 | 49.3 |

Idle operators thus take a whole core together, and a quarter more than before. On two cores that leaves less for the rounds, and a restart costs a third more. That fits the tenth fewer rounds,
but no experiment has removed the cost to confirm it. Profiles of one operator had equal arithmetic. The growth was in the Go scheduler, 0.33 to 0.51 s of 20 s, and in system calls, 0.64 to 0.99 s, with no single
caller above 0.2 s. The new tickers for usage samples, request load and downloads are the suspects. No code has changed.

On 7f1d84b9, `make test` took **578 s** on eight cores, with compiled packages and no cached results, while other work used the other cores. The goal is 480 s. `test-compute` took 248 s of it, and the TypeScript tests 183 s.

## Shortening `make test`

That run used 3,250 CPU seconds, so no schedule could have taken less than 406 s on eight cores. Its timed suites took 390 s on two sets, and the TypeScript tests 183 s afterwards.

We looked for cheaper forms first, and found none worth a change:

| Guess | Measurement |
|---|---|
| The verifier's vectors repeat a costly setup. | The profile is flat: share proofs 18%, signatures 13%, shuffle proofs 13%, JSON 13%. Each case runs in three modes on purpose. |
| Each S3 test waits for SeaweedFS to start. | The start takes 2.5 s of a test's 17. |
| Node's compile cache speeds up the starts of `petrel-verify`. | 0.24 s became 0.21 s. |
| `TestDamageIsRepairedAndNeverServed` is slow by itself. | It took 30 s in its package on a busy machine, and 6 s alone. |

So the gain comes from the sample and the order. The later column is a fresh clone on four cores, where nothing is sharded, so only its CPU seconds compare well. Each is one run.

| Change | CPU seconds before | After | Seconds before | After |
|---|---|---|---|---|
| A sixth of the portable build's packages, the fresh vectors and the emulated CPUs | 684 | 129 | Idle | Idle |
| One of the six slowest TypeScript files, and the vectors at idle priority | 915 | 350 and 71 | 183 on eight cores | 166 on four |
| The sample also in `cmd/petrel`, with three more slow tests | 198 | 107 | 137 | 65 |
| A sample of the crashes of `client/payout` | 178 | 84 | 79 | 44 |
| A sample of `tools/walletbench` | 20 | 2 | 24 | 1 |
| All suites | 3,250 | 1,900 | 578 on eight cores | 743 on four |

Node sorts its test files, so the two slowest, `verify-parity` and `verify-vectors`, had started last. The services had also come last in CI, and ended it alone. They now precede the short cluster packages.
The default seed selects none of the three crash tests of `client/payout`, and one of the eight tests of `cmd/petrel` that call `StartCluster`. `.ci/run` has them all.

On 95d94749, a fresh clone passed `make test` in **412 s** on eight cores, with `GOFLAGS=-count=1`, while other work used the other cores.
