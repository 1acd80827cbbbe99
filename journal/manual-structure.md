# The manual's structure, and what is still written twice

## Problem

The manual was to become a short guide for each kind of user, and a reference. It had been divided so, but pools, key epochs, roster changes, tokens and buckets had made it longer than in release 0.4.0.

| Words in the Markdown files of `docs/`, by `wc -w` | 0.4.0 | Before (e355d0df) | After |
|---|---|---|---|
| The guides for wallets, operators and auditors | 7,341; 3,640; 2,129 | 2,342; 1,173; 632 | 1,094; 1,164; 632 |
| All pages except the design and the specification | 38,259 | 46,582 | 44,426 |
| Design | 4,556 | 15,006 | 16,607 |
| All without the specification | 42,815 | 61,588 | 61,033 |
| All | 59,646 | 81,838 | 81,337 |

A wallet's developer also reads the page of one language, with 474 words for Go or 754 for TypeScript. The last column includes some sentences of other changes.

**The total has hardly fallen.** I expected to find thousands of repeated words, and was wrong. A script compared 2,656 sentences and table cells across pages, by the cosine of their weighted words.
Only 142 pairs exceeded 0.52. Of the closest 75, most were a glossary entry, a page's first line, or the same rule for Go and for TypeScript. The rest of the manual states each limit once,
and often too densely, so a real cut would have to drop facts or features.

## Changes

| Change | Effect |
|---|---|
| The steps in Go and in TypeScript have their own pages, and the guide says once what both share. | The guide is less than half as long. |
| `cli.md` maps tasks to commands, and keeps only the rules that `--help` lacks. The flags of `loadgen`, `mirror` and `promisecheck` went the same way. | `cli.md` fell from 3,423 to 2,503 words. This was most of the real cut. |
| Backfill, uploads, a settlement's transactions, the release rule and the waits of a majority moved to `docs/design/`. | About 1,500 words moved. |
| What holds only before the markers apply moved to `upgrading.md`. | Outside the specification, only that page and `performance.md` name an old release. |
| The longest paragraphs and table cells became steps or tables. | This added words. |

The tables of metrics stay, although `/metrics` has help texts: a person who writes an alert has no running operator at hand, and tests compare them with the code.

Reading every page found these faults:

- The step for a stolen issuer key said "do the same", about a row that no longer named `PayUnchargedRounds`.
- "Coordinator" named both the head of a pool and the operator that drafts a proposal. The second is now the organizer.
- The ceremony listed what can change later, without the threshold and key epochs. It now says what cannot.
- The new screenshot showed that the explorer wrapped the cutoff, because the key's age had taken the last row's full width.

A script also looked up every flag, identifier and path in backticks in the source, and found no stale one. No second reader has tested the new text.

## Code for older programs

A search for release numbers, "earlier", "older", "legacy" and the peer protocol's version found nothing left to delete:

| Match | Why it stays |
|---|---|
| Payout stores, state files of `submit`, the archive, the monitor's state, the schedule's record, histories of `loadgen` | They read stored data. |
| Input-set rules, markers, and a successor without a proof of its handover | They apply to networks that an old release created. |
| The versions in a checkpoint and in the example's ledger | They make an old worker stop, which could otherwise pay twice. |
| The check of the peer protocol in `transport/hello.go` | It refuses an old peer with a clear message. |
| `tagOriginsKey` is written outside a commit, so that 0.3.0 can go on after an interrupted upgrade. | The key is needed anyway, and this costs no line. |

## Duplicates

Without imports, constants, tests and generated files, `duplicates` lists 35 pairs in Go and TypeScript. All but one match only in shape. That one is a schema that transcript formats 1 and 2 share, and format 1 is frozen.
The duplicates that matter were too short for it:

| Logic | State |
|---|---|
| A sleep that a context ends | Three functions and eight inline copies are now `retry.Sleep`. Some inline copies remain in `operator`, `pool/membership` and `peer/link`. |
| A bounded HTTP request | Replication now reads a former operator through package `fetch`. A proxy's 5xx counts as a failure and no longer as a refusal, so it cannot help to declare a round lost. That path had no test of its own, and has one now. |
| The same, in `operator` | Four files still build their own requests to other operators: `successor.go`, `rosterchange/tracker.go`, `api/predecessorcopy.go` and `ceremony/apicheck.go`. `fetch` has no `PUT`, and accepts only 200 and 206. |
| Resumable downloads, and verifying rounds | [Already merged](shared-downloader.md). `peer/bulk` stays separate, because it reads files that are still being written. The monitor keeps its own polling, since it must go on after a failure. |
| Backoff | Loops use package `retry`. The outbox and `intake/fetch.go` compute a delay from a count in one line, and `promisecheck` shares no code on purpose. |
