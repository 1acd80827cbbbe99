# The calls and the membership of a pool

An operator that runs on several machines needs calls between them, a list of who belongs, and one answer to "which workers are
we now". The calls carry permutation seeds, the key share and up to 200 MB of exchanged rows. A message from an earlier layout must
never be accepted, because a paused worker can resume at any time.

Commit 8616e94 is the first on which `petrel demo --workers 1,2,4` runs a round on worker processes.

## Calls

The plan was gRPC with a CBOR codec. It was not built or measured: a unary call holds the whole encoded message in one buffer at each end, which is two more
copies of a large slice, and its channels reconnect by themselves, which is what a layout must not do. The measured candidates were `net/http`
over TLS, with bare bodies and no CBOR, and package `pool/lan`. Both ends ran in one process on three cores of a busy virtual machine, over
loopback, alternately, three times each:

| | `pool/lan` | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| A call of 100 bytes, µs | 78, 79, 82 | 115, 88, 108 | 147, 107, 90 |
| The same beside calls of 200 MB, µs | 73, 75, 59 | 118, 121, 87 | 1,897, 519, 3,260 |
| Calls of 1 MB, MB/s | 364, 589, 909 | 418, 370, 579 | 346, 425, 531 |
| Calls of 200 MB, MB/s | 256, 207, 761 | 360, 682, 718 | 381, 543, 428 |
| Connections for 5,000 blocked calls | 2 | 5,000 | 20, by its default limit |

HTTP/2 makes small calls wait behind large ones. HTTP/1.1 does not, but needs a connection for each blocked call, and closes one for each cancellation.
Both would need a separate heartbeat, and a rule that turns any failed request into the end of the layout. So `pool/lan` has its own
frames, although that is more code than a client and a handler of `net/http`.

**A wrong guess.** It writes 256 kB of TLS records with one system call, which was expected to make large calls clearly faster than `net/http`. On
loopback it did not: the three are within the noise, and `pool/lan` had the two worst runs. A profile of the 200 MB call has 25% in clearing the
receiver's fresh memory, 24% in system calls, 16% in copies and 15% in AES. The buffer was not measured on a real link.

- A **link** is two connections, one for messages up to 32 kB and one for the rest, which take turns in chunks of 252 kB.
- A byte slice of 4 kB or more is left out of the CBOR value, sent from the caller's memory, and read into its final slice. A call of 200,000,000
  bytes allocates 200,210,000 in both ends together.
- A cancelled call returns only once its handler has, as a call within one process does. So `RunTasks` can promise that nothing of a failed job still runs.
- There is no flow control. A member is trusted, and its callers bound what they send.

## Layouts

**Connections belong to a layout.** The first design put the layout ID into every call, over long-lived connections. Naming it once in the greeting is
stricter and needs less: a link serves one `Mux` and never reconnects, so a stale call has no connection to arrive on. Any member ends a
layout everywhere by closing its sockets. The price is two handshakes for each pair of members. In the tests' logs, a layout of four workers took about 50 ms.

A worker also keeps one **session** with the coordinator, over which a layout is formed in three steps:

1. **Probe.** Each candidate dials the earlier ones. Without this step, a new worker behind a firewall would end a working layout at every attempt.
   The worker in the most broken pairs is left out.
2. **Prepare.** Each worker gets the plan and the key share, and registers its handlers. Then the coordinator registers its own.
3. **Connect.** Only now do connections open, so no call can precede a handler.

**The key share comes with each layout,** and is overwritten when that ends. Sending it once for each session would save 288 bytes, and add a second lifetime
to reason about. The wipe covers the decoded share and its encodings, but not the buffers of TLS or copies on stacks, so workers must also run without swap and core dumps.

**Silence** is 5 s without a byte on a connection that pings every 250 ms. It is counted in ticks, so a starved reader does not blame the other end. The failure
detector adapts between 1.5 s and 6 s, but its suspicion is reversible, whereas an ended layout costs the operator its shuffle.
The cost showed with a paused worker in a small round: peers waited 3.5 s for its operator before they skipped it.

**The member list is a file,** which `add-worker` edits under a lock and the coordinator reads every second. The alternative was a request to the admin
listener, which has no authentication, and works only while the operator runs.

**The first worker needs one restart,** to set `pool_listen`. Opening the port by itself when the list appears would put a listener outside `config.toml`.

## What the tests with real processes found

- A lost worker cost its operator **two** shuffles. The interrupted jobs made it `job_failed`, which only a successful job or a storage test after 10 s cleared, and
  peers had skipped it again by then. The publication of the interrupted round now clears that fault.
- A coordinator reported only its own CPU time and bytes to the cascade, so a diagnosis would have seen an idle operator with no traffic. This was found by reading,
  not by a failure. Workers now report every 50 ms during a round, and a round's `usage` includes them.
- One of the first seven mixed rounds of 41,001 rows skipped an operator without a fault. Its 11 processes shared three cores of a machine with a load average
  above 200, and that run kept no events, so the cause is unknown.
- The directories of `cluster init --hosts` are copies, so every operator found its data lost. A marker that excuses one copy would also excuse a second,
  and so the first start takes `--trust-data`.

## Cost on one small machine

`petrel demo` ran with nine operators on three cores, which other jobs also used (load average 50 to 190). The variants alternated, three times each. The
CPU time is that of the whole command, with all its processes.

| Rows | Variant | Cutoff to publication, s | CPU, s | Shuffles |
|---|---|---|---|---|
| 2,000 | 0.4.0 | 3.5, 3.5, 3.8 | 25, 25, 28 | 9, 9, 9 |
| 2,000 | In-process worker | 4.1, 4.2, 4.2 | 28, 29, 27 | 9, 9, 9 |
| 2,000 | `--workers 2` | 10.0, 9.0, 6.9 | 51, 49, 36 | 9, 9, 9 |
| 21,000 | 0.4.0 | 11.5, 18.0, 20.3 | 83, 105, 115 | 9, 9, 9 |
| 21,000 | In-process worker | 12.0, 15.7, 16.3 | 80, 105, 98 | 9, 6, 9 |
| 21,000 | `--workers 2` | 41.4, 41.0, 44.1 | 183, 191, 202 | 7, 9, 9 |

This measures overhead only, since 27 processes gain no core. A coordinator used about 0.1 of a core for as long as it ran, and a worker without a range 0.02,
spread over the scheduler, ticks, samples and pings. Mixing has a lower priority, so it got what was left. In one round of 21,000 rows among four operators,
which is the least size for two ranges, each pool of two used 6.4 and 6.5 CPU seconds, and each single process 4.4 and 4.0. The in-process worker was slower than 0.4.0 in every small
run. That was not profiled, and the build had many other changes.

Four operators with 3, 2, 2 and 0 workers then ran eight rounds of 32,000 rows. In each, a random worker was killed or paused for 7 s, from 2 s before the
cutoff to 6 s after. All 256,000 receipts were honoured, and the transcripts that each pool served verified. Seven rounds lacked that worker's operator, and none lacked
another. They took 7.0 to 16.0 s.

## The verifiers of 0.4.0

`TestEveryVerifierAcceptsARoundOfMixedPools` ran once on commit 07e42d0 with both verifiers of commit 0de9c9d, the TypeScript one built outside the repository. The round had
41,001 rows and four shufflers: pools of 1, 2 and 4 workers, and a single process. Both accepted the transcript of the pool of four. The TypeScript verifier took 300 s and the Go verifier
4.6 s, on three cores of a machine with a load average above 300.

## One machine against a pool

`TestCapacityFollowsTheMemoryOfAllMachines` reads the capacity of real processes. One with 400 MiB is admitted 43,690 rows, and so are two workers with 200 MiB each. A coordinator with 75 MiB
lowers that to 32,768. With large limits the single process is ahead by calculation, because it sets aside 400 MiB only once.

For the limit on time, three idle operators ran on three cores, with one process of two cores each or two workers of one core. The variants alternated, at load averages of 85 to 290:

| Variant | Capacity, in thousands of rows |
|---|---|
| One process | 627, 602, 417, 652, 828, 892 |
| Two workers | 718, 621, 1,002, 881, 881, 781 |

The pool was ahead in five of the six pairs, and by 30% in the median. Both use the same self-test, which other programs disturbed, so this does not show equality. It needs a run on idle machines.

The self-test has since got more rows. `TestOneMachineAcceptsRoundsAsLargeAsAnEqualPool` runs both variants side by side, and requires the single process to reach 0.9 of the pool.
Its first run gave 641,107 and 639,604 rows. Its second, on saturated cores, **failed** its upper bound of 1.25, with 920,753 and 683,698: each figure is the luckiest sample.
The test then needed a flag for idle cores, which no script passed. On two idle cores it still failed, with 521,966 against 1,059,135 rows: self-tests begin with the first quorum, so the
three operators ran theirs at the same moments. The test now restarts two operators in turn, and has no flag. Its ratio was 1.10 and 1.25 on two idle cores, and 1.18 twice beside loops of the idle scheduling class, which CI has.
Beside two loops of normal priority it had not passed after 75 s. A first attempt, with one operator of each network, passed with no self-test at all, so the test now requires a measured figure.

Every run also has the deterministic scenario "one large machine mixes 6,000,000 rows like an equal pool", which takes 44.5 s with nine shuffles. Admission and withdrawal use only that measured time and the memory. The number of workers still divides the rows for each link, which only shortens waits.

After a loss, the kept self-test was scaled by the number of workers. A pool of 32 and 2 cores that lost the larger worker would have claimed 17 cores for up to 30 minutes. It is now scaled by the cores.

## Not built

- A removed worker's endpoint certificate stays valid, as does its knowledge of the key share. Only a new network or a new key ends either.
- Two builds without a recorded commit count as one release.
- Forming a layout tests only [the free space](worker-loss.md#a-full-disk-stopped-its-operator) of a worker's disk. One that can store batches but no work files fails its operator's jobs.
- Weights follow cores, not measured speed.
