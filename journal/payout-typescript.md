# The payout worker in TypeScript

Release 0.4.0 took 231 s to settle 60,000 outputs in TypeScript. Nearly all of it was the verifier, which needs 10.7 ms of CPU for a row where Go needs under 0.2 ms.
The store is a port of [the Go outbox](payout-outbox.md), with the same tables and statements. This entry has what is particular to Node.js.

## How Node.js reaches the Go verifier

| Option | Verdict |
|---|---|
| Go compiled to WebAssembly | Rejected on paper. It has one thread and none of the vector kernels, and the portable kernel alone is five times as slow. |
| A Node.js addon | Rejected. It needs cgo, and a crash of the verifier would be one of the worker. |
| Run `petrel verify --json`, and download the lists again in TypeScript | Rejected. The worker would hash 296 bytes a row for the Merkle roots in JavaScript, and hold both lists in memory. |
| Let Go run the whole loop on the database | Rejected. The program would need a driver and the wallet's credentials, and a custom store could not use it. |
| One child process for each round, which streams the checked lists and then its verdict | Chosen. The pipe gives backpressure, and the child's memory ends with the round. |

The child is the hidden command `petrel stream-round`. It reads one JSON request with the network file, the proved amendments, the header and the mirror.
Each message has two sizes, a JSON text and the payloads of one range. The child makes a single attempt and names the class of its failure, so the retries, the wait for a holder of a pruned round
and the search for moved operators stay in one place, the TypeScript client. The header chain and the trusted issuers are checked there too.

**A round counts as verified only after all of its rows in order, a verdict that names the header's hash, and exit code 0.** Until then its ranges are inert in the store.
The child's standard input stays open, and its end stops the child, so a worker that is killed leaves no process.

The program travels in one npm package for each platform, which `scripts/build-npm-package` makes with `tar`. `petrel-sdk` does not list them as optional dependencies, as esbuild does:
they are in no registry, so npm would install whatever somebody else publishes under those names.

## Authorizing

With grouped charges, `ThreadedIssuer` hid the gain: libsodium in WebAssembly checks each proof alone. `NativeIssuer` sends the calls of one turn of the event loop to `petrel stream-signatures`, which checks them as one batch and signs.
At most two batches are sent at a time, so they grow with the load, and need no IDs because the answers come in order. Labels and issuers are still checked in TypeScript.
A signer in an HSM stays with `ThreadedIssuer`: its own round trips would dominate.

## Measurements

All are from `tools/walletbench`. The worker, PostgreSQL with synchronous commits and nine operators shared three cores of a machine with a load of about 100 on its other 29, so runs differ by up to 30%.
The round trip was 1.5 to 2.3 ms. Each time counts from the start of the worker's process. A figure is the median of three alternating runs, with the worst in brackets.

| 60,000 outputs | Payable (s) | Paid (s) | Node.js (MiB) |
|---|---|---|---|
| Release 0.4.0: its verifier, and one statement for each output (one run) | 468 | 468 | 426 |
| The same callback with the Go verifier (one run, on busier cores) | 152 | 152 | 378 |
| A callback with one bulk insert, and the Go verifier | 6.3 (6.8) | 6.3 (6.8) | 330 |
| The outbox | 5.1 (6.1) | 6.0 (7.1) | 202 |
| The Go worker | 4.9 (5.0) | 5.6 (5.6) | |
| Verification alone, which is the limit on these cores | 3.7 (3.9) | | |

An earlier series gave 4.9 s against 3.3 s, so the ratio is 1.36 to 1.51 and misses the goal of 1.3. With 300,000 outputs it is 1.23: 22.5 (25.1) s against 18.3 (18.8) s, with 257 MiB. Go took 20.9 (22.4) s.
The goal of 2.5 s cannot be shown on three cores, where verification alone takes longer.

| Where the time goes, for 60,000 outputs | Ends after (s) | CPU time of Node.js (s) |
|---|---|---|
| Starting Node.js and importing | 0.31 | 0.36 |
| `parseNetwork`, which decodes 405 points with BigInt | 0.47 | 0.20 |
| Opening the store, the first requests and the header's signatures | 0.77 | 0.36 |
| The lists are downloaded, and match their roots | 1.46 | 0.11 |
| The last range has arrived | 3.09 | 0.43 |
| The verdict | 5.58 | 0.10 |
| The commit | 5.62 | 0.01 |

A worker that is already running skips most of the first 0.77 s, which is more than its distance from the Go worker. Staging ends long before the verdict and the commit takes 40 ms, so the rest of the ratio is
the CPU time that staging, in Node.js and in PostgreSQL, takes from the verifier on shared cores. The profile of that phase is flat, with socket writes at its top.

| Back end, with 4,000 open calls | Charges a second | CPU of Node.js for each (µs) |
|---|---|---|
| `ThreadedIssuer` and the charger | 1,410 (1,320) | 1,250 |
| `NativeIssuer` and the charger (one run) | 8,600 | 93 |
| Accounts and keys as plain JSON strings in PostgreSQL (four runs) | 9,400 (7,600) | 72 to 95 |

The event loop limits one process to about 13,000 a second by that CPU time, so 30,000 need three processes, which was not run. Its profile is garbage collection, and the hexadecimal and SHA-256 of `getSubmissionId`.
At 3,000 a second, the median latency was 40 ms and p99 was 278 ms, in one run of 10 s that includes the warm-up.

## Differences from the Go store

- A debit function must resolve to nothing or to a `Map` whose keys are accounts of its group. `(query) => query("UPDATE … RETURNING account")` is natural in JavaScript, and a lenient reader
  would take its rows for "no refusal" and release signatures without a debit. The same holds for a numeric key from an integer column.
- Each payload is a copy, not a view of its range. The callback of 0.4.0 got copies, and `new DataView(payload.buffer)` on a view would pay the range's first recipient 1,000 times.
- Only SQLite gets accounts in hexadecimal. A JavaScript string without lone surrogates is valid UTF-8, and PostgreSQL refuses a null character in any form.
- The metrics are text for a `/metrics` page. A client library would be a dependency of every browser build, for six series.
- A lock is a statement of its own, which costs one round trip more than in Go. As a second argument of `runTransaction`, a wallet's wrapper around that method could drop it unnoticed.

## What failed

- The first child did not log the header that it was asked for. A transcript of another signed header was then an outage, and was retried for ever, where both other verifiers report a fork.
- A worker that inherited `PETREL_EXIT_WITH_PARENT` hung: that variable makes `petrel` discard its standard input, and with it the request.
- The first purge had the planner settings and the join of the first Go one. 30,000 charges of ten accounts took over 25 s, and now take 1.5 s; 120,000 of as many accounts took 10.2 s, and now 3.8 s.

## Crashes

`test/payout-crash.test.js` stops a worker before each statement and after each commit, 59 or 60 steps in all, and there kills either the worker or PostgreSQL. Eight callers add charges meanwhile.
Its round has three ranges, a refused payload and refunds. `test/payout-verifier.test.js` replays the child's real output, cut at each boundary, with a range missing or repeated, and with a kill after the verdict.

## On an idle machine

The first figure on 32 cores was 1.93 s against 1.12 s, from the start of the process. A worker awaits a publication with its code loaded, its network file parsed and its store open, so `walletbench` now reports that startup apart, for every program.
The worker itself did not get faster. Its first requests, the child's start and all connections still count.

| 60,000 outputs, three runs (s) | Startup | Then, on 32 cores | To verification alone | On 16 cores |
|---|---|---|---|---|
| Verification alone | 0.02 | 1.03, 1.05, 1.14 | | 1.50, 1.49, 1.40 |
| Go, payable | 0.04 to 0.05 | 1.08, 1.06, 1.12 | 1.05, 1.01, 0.98 | 1.54, 1.52, 1.41 |
| TypeScript, payable | 0.36 to 0.43 | 1.33, 1.37, 1.36 | 1.29, 1.30, 1.19 | 1.87, 1.67, 1.67 |

So a running worker is just at the goal of 1.3. With its startup, the ratio is 1.5 to 1.6.

A charge costs the event loop 60 µs or more, and the profile is flat: the submission's ID, the largest part, takes a fifth. One process therefore cannot serve 30,000 a second. Six processes of `node:cluster` on one store kept that rate,
with medians of 27.2, 26.3 and 27.5 ms and a p99 of 93, 91 and 103 ms, on 32 cores. Smaller groups raise the CPU time to 130 µs a charge.
