# The time of every command and call

## Problem

Only rounds and receipts had goals, so a slow command or call could go unnoticed. We timed them on a round of one row and one of 60,000. Three operators and the client
shared three cores of a busy Zen 5. Commands ran once, small calls 100 or 200 times, and large ones 3 to 10 times.

## Commands

`scripts/time-commands.sh` and GNU time gave these seconds. A limit counts the arithmetic that a command needs, at the rates of [pool-cpu.md](pool-cpu.md).

| Command | One row | 60,000 rows | CPU µs a row | Limit | Where the time goes |
|---|---|---|---|---|---|
| `encrypt` | 0.01 | 1.10 | 46 | 35 | Embedding 37%, fixed-base products 34% |
| `issuer authorize` | 0.02 | 0.92 | 39 | 31 | Signing 56%, proofs 30% |
| `submit` | 0.03 | 4.52 | 81 | 53 | Encrypting 47%, signing 25%, responses 13% |
| `submit`, run again | 0.01 | 0.83 | 13 | | Not profiled |
| `receipt verify` | 0.01 | 1.35 | 28 | 4 | JSON 72%, verification 11% |
| `lookup` | 0.02 | 0.19 | 5 | | |
| `outputs`; `verify --transcript`; `verify --round`; `monitor --once` | 0.03 to 0.04; not timed | 1.5 to 1.9 | 57 to 64 | | The verifier |
| `export` | 0.04 | 0.72 | 6 | | |
| `mirror`, both rounds | | 2.73 | 81 | | |

`status`, `trace`, `network inspect` and `version` took at most 0.03 s. The commands that set up an operator or change a pool were not timed.

## HTTP and TypeScript

Node.js 24 made the calls in turn. Times are milliseconds: the median, and the slowest 1%.

| Call | One row | 60,000 rows |
|---|---|---|
| The `GET` paths that name no round or submission | 0.3 to 0.7; 10 | |
| A round, its trace, its manifest; a lookup | 0.6 to 1.8; 6 | 0.7 to 1.6; 6 |
| `/inputs` (2.4 MB); `/outputs` (31 MB); `submissions.bin` (32 MB) | 0.8 to 1.1; 7 | 48; 647; 657 |
| `fetchOpenRound`, `getRound`, `getLatestRound`, `refreshConfiguration`, `lookup` | 1.0 to 2.2; 83 for the first call | 1.4 to 2.2; 21 |
| `encrypt`; `authorize`; `submit` | 15; 4.3; 16, and 39 at most | |
| `getInputIds`; `getOutputs` | 1.2 to 1.8 | 478; 731 |

The Go SDK was timed only through the commands. All three downloads ran at 48 MB/s, which we take for the link scheduler's pacing and did not isolate.

## The gap that was closed

`receipt verify` took seven times its limit. It now reads a line that `submit` printed with a scanner that checks no syntax, and accepts the result only if that encodes to the same bytes.
Any other text goes to package `json`, as before. In three alternating runs, 60,000 receipts took 0.80 to 0.94 CPU seconds in place of 1.94 to 2.09.

## Gaps that remain

- `getInputIds` hashes its tree in JavaScript, at 7 µs a leaf. Browsers have only an asynchronous SHA-256.
- `petrel-verify` takes 10.7 ms a row, over 100 times as long as the Go verifier. It uses `BigInt`, and is meant to share nothing with that one.
