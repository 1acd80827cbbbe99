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

## The second pass

The first pass concluded that a real cut would have to drop facts. That was wrong, because it compared the pages only with each other. Compared with `--help`, the error messages and the doc comments, they repeated a great deal. Most of the rest was exact rules that no user acts on, such as the cases in which a rerun of `submit --again` resumes.

So every user page was written again, with one question for each sentence: does a reader decide or do something because of it? A page now starts with what most of its readers need. For example, `payouts.md` begins with the outcomes and not with the loop's options, and `monitoring.md` ends with the metrics.

| Words, by `wc -w` | Before (0bf8c9cc) | After |
|---|---|---|
| Wallets: the guide, both languages, submissions, payouts, procedures, errors, tokens | 10,133 | 7,660 |
| The TypeScript package's README | 1,558 | 649 |
| Operators: the guide and nine reference pages | 15,333 | 10,393 |
| Auditors: the guide, its reference, mirrors, verifier pools | 3,230 | 2,143 |
| Commands, HTTP API, explorer, load tests, glossary, security | 9,463 | 6,766 |
| **The rewritten pages** | **39,717** | **27,611** |
| Performance, testing, upgrading and known issues, which this pass left alone | 6,537 | 6,537 |
| Design | 16,608 | 19,742 |
| Specification, unchanged | 20,304 | 20,304 |
| All of `docs/` | 83,166 | 73,545 |

The rewritten pages are 30% shorter, against an aim of a third. A quarter of the cut went into the design pages. The user pages of `docs/` now have 33,499 words, against 38,259 in 0.4.0, but the whole is still 23% longer than that release's, because the design and the specification have grown with pools, key epochs and rosters.

In the rewritten pages of `docs/`, paragraphs of over 70 words fell from 43 to 9, table cells of over 30 words from 50 to 14, and links from 418 to 312. `security.md` and the glossary hardly shrank: each sentence of the first is a promise or a limit of one.

| What moved | To |
|---|---|
| What each call of the SDKs verifies; the state of `submit`; lookups across networks; signals; the monitor's polling; reading a mirror; the work of a verifier's pool; the load generator's method | `design/clients.md`, which is new |
| Which amendments an operator refuses; the proofs of a handover | `design/amendments.md`, which is new |
| The rules of capacity; the API's limits on memory and lookups | `design/requests.md` |
| The store's settings in PostgreSQL; failures of the wallet's functions; a token's layout | `design/payouts.md` |
| Pruning on a full disk; how an old directory is noticed; copies of evidence | `design/archive.md` |
| Thresholds of readiness; the steps of a receipt; details of `trace` and the explorer | `design/observations.md` |
| Key epochs and roster changes for wallets | From the guide to `submissions.md` |
| A test network on separate machines | From `pools.md` to `load-tests.md` |
| The times of a five-year-old network | [age.md](age.md) |

Four kinds of text were deleted, because they stand elsewhere:

- Tables of flags, which `--help` has.
- Lists of refusals whose messages name the cause, such as those of `worker join`.
- Options and methods that few wallets use, such as `FollowOutputsAfter`, which have doc comments.
- The times of 9 of 13 and of a pool's catch-up, which are in [supermajority.md](supermajority.md) and [pool-catch-up.md](pool-catch-up.md).

Two sets of figures stood only in the user pages, without their commits. On the reference cluster with four workers each, operators reported a capacity of 6,800,000 to 8,100,000 submissions, or about 4,400,000 on its older processor. In a round of 6,000,000 there, a worker's peak memory was 5.0 GB and its archive 2.9 GB, and the coordinator's peak was 1.8 GB.

A script listed the terms in backticks that the old pages had and the new ones lacked. Reading that list brought back six names that a reader would search for, such as `ErrStillPublishing`. Another looked up each remaining term in the source, and found no stale one. The defaults, the API's and the proxy's limits and the alerts' thresholds were compared with `--help`, the constants and `deploy/`. That found one false sentence: `monitoring.md` said that every unready operator refuses submissions, but one without its key share takes them. Behaviour that needs a fault to show was not run again.

## The second reading

Another model compared each rewritten page with its text at 0bf8c9cc, and with the list of the promises of release 0.3.0. A fact counted as kept if it stood on a user page, in `--help`, in a doc comment of a public call, or, for an exact rule, on a design page.
It compared the texts by reading, and looked at the code and the help texts where they differed. It ran no procedure again.

The script of the second pass had looked only for names in backticks. Most of the losses were clauses without such a name, so it could not find them. Restoring them took about 600 words.

| Kind | What was restored |
|---|---|
| Promises that no page or help text held any more | The input formats; that three commands refuse a wrong issuer key; that `submit` saves nothing without a quorum; the limit of 16 MiB for a fork report; mode 0600 of keys, that only `key decrypt` writes one in the clear, and that a passphrase change can be rerun; the limit on the genesis time; `submission_id` in errors; the explorer's *Overdue*; that a slow mirror blocks no payout worker; when `createRoundVerifier` throws; that the monitor repeats a saved fork; that another network's directory and draft are refused, and its `share.key` is kept |
| Money | A deleted state file makes `submit` publish twice. A used withdrawal name buys nothing. A deleted charge frees its withdrawal key. A refused submission can still be published. A stolen issuer key works until its revocation applies. `payout.Abandon` is the way to leave a successor whose file the wallet lacks. A token's debit and payment run inside the store's transaction. |
| Privacy | A minimum of 1 hides nobody. `encrypt` does contact the operators about an unknown issuer key. `--signatures-only` also turns off the check of issuers. |
| Operation | After a passphrase change, the credential must change too. `move-archive` stores the bucket's credentials on disk. A certificate in a systemd credential needs a restart. `max_round_size` is at most 16,777,216. |

These sentences were false or misleading:

| Page | Fault | Since |
|---|---|---|
| `cli.md` | The row for `issuer authorize` could be read as: with a connection, it misses revocations. | The second pass |
| `monitoring.md` | Every unready operator but one was said to refuse submissions. One whose peers cannot reach each other takes them. | The second pass |
| `network-changes.md` | A client was said to learn new addresses from any operator. It needs an address that it knows. | The second pass |
| `cli.md` | The failure classes of `verify --json` lacked `fork`. | Earlier |
| `spec.md` | A hint's weights were said to index memory. They are summed in constant time, as `spec-shuffle.md` and the code say. | Earlier |
| `spec-key-epochs.md` | A stale key was said to cost only a refusal, but `security.md` describes how it can expose a payload. | Earlier |
| `design/simulation.md` | Three families had the limit "the same", below rows that were inserted later. So they seemed to allow 180 s, and not 45 s from the decision. | Earlier |
| `design/architecture.md` | The rule on imports did not hold for `client/wire`, which seven lower packages import. | Earlier |

The design pages were then rewritten, except those on the schedule, the delay bound and the link. The architecture lost its list of all packages, for which `go list` prints the doc comments. Tables whose cells had become paragraphs are now prose or lists. The client's lesser retry rules are left to the code, and the definition of a range to the specification.

| Words, by `wc -w` | Before (54dfeb17) | After |
|---|---|---|
| `design/architecture.md` | 1,802 | 1,103 |
| `design/requests.md` | 1,469 | 1,042 |
| `design/pools.md` | 1,590 | 1,287 |
| All 14 design pages of this pass | 13,369 | 11,665 |
| The user pages of `docs/`, without performance, testing, upgrading and known issues | 27,136 | 27,744 |
| Specification | 20,317 | 20,318 |
| All of `docs/`, with other changes of that hour | 73,894 | 72,901 |

**The whole is still 22% longer than in 0.4.0,** which had 59,646 words. The restored facts took back a third of the cut, and a rule with its reason is often longer than the table cell that it replaces. The specification repeats little, and its rules for the releases before 0.3.0 must stay for old transcripts.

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
