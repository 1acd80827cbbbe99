# The payout worker in TypeScript

Release 0.4.0 took 231 s to settle 60,000 outputs in TypeScript. Nearly all of it was the verifier, which needs 10.7 ms of CPU for a row where Go needs about 0.2 ms.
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

## Differences from the Go store

- A debit function must resolve to nothing or to a `Map` whose keys are accounts of its group. `(query) => query("UPDATE … RETURNING account")` is natural in JavaScript, and a lenient reader
  would take its rows for "no refusal" and release signatures without a debit. The same holds for a numeric key from an integer column.
- Each payload is a copy, not a view of its range. The callback of 0.4.0 got copies, and `new DataView(payload.buffer)` on a view would pay the range's first recipient 1,000 times.
- The metrics are text for a `/metrics` page. A client library would be a dependency of every browser build, for six series.
- A lock is a statement of its own, which costs one round trip more than in Go. As a second argument of `runTransaction`, a wallet's wrapper around that method could drop it unnoticed.

## What failed

- The first child did not log the header that it was asked for. A transcript of another signed header was then an outage, and was retried for ever, where both other verifiers report a fork.
- A worker that inherited `PETREL_EXIT_WITH_PARENT` hung: that variable makes `petrel` discard its standard input, and with it the request.
