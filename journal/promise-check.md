# Independent promise check

`petrel loadgen` checks its history with the same formats and client that the operators use, so a defect that they share would
pass. `tools/promisecheck` was written, by a model, from the README and `docs/` without reading the implementation. It uses only
the standard library, and runs the `petrel` binary for `encrypt` and `verify`. Its own submission IDs, receipts, headers, Merkle
trees, lookup proofs and shuffle records agreed with the operators on the first run, so `docs/spec.md` sufficed for those.

The checks for marker 2, for reply times and for receipts during recovery were added by models that had read parts of the implementation. Those for keys, rosters and payouts were written from the
specification and `examples/ledger`, by a model that had written none of Petrel. They too agreed with the operators on the first run.

P1 to P6 are [the promises](../docs/security.md#promises).

## Workload

For each label:

- An open-loop burst of single submissions that ends a second after the cutoff; up to release 0.2.0 it ended at the cutoff. Two entries, which rotate, get over 80% of the first attempts.
  Two payloads are equal, and recur in every round. The others are random.
- Up to 12 attempts with the same bytes, one operator after another. After a second of silence the next attempt starts while the
  earlier one stays open, so a paused operator finds old requests when it resumes.
- For 1% of the submissions, four exact copies: at the same instant, later in the round, in the next round, and in the one after.
- Another 0.5% that are first sent after the cutoff, most densely while the intake closes. The last of them must expire.
- Two lookups for each of those 1.5%, at random operators and times.

`-submissions` is a cycle of label sizes. A label of at most twice `min_round_size` has no late submissions, so that its size is exact.
With a minimum of 100, the size 2 between large labels must join a neighbour, 99 and 1 must expire without a receipt, and 100 must get
receipts and be published whole. From marker 2 on, the neighbours 99 and 1 can be published together instead.

An output does not name its submission, so P1 is checked in two steps: each ID is in at most one input list, and a
round's outputs are, as a multiset, the payloads of its input IDs. Both lists must have the roots of the signed header.

## Promises that are checked

| Promise | Check |
|---|---|
| P1: a receipt means exactly one output, in the label's round or the next | Every receipt's ID, Merkle path and quorum of signatures is verified, also one given to a copy. Its ID must be in exactly one of the two input lists. |
| P1: a replay adds nothing; a refused or unanswered submission appears at most once | No input list repeats an ID, has one of the previous list, or has one with another label than its round or the one before. |
| Equal payloads are separate outputs | The multiset comparison, with the two equal payloads |
| P2: outputs are the decryption of the inputs | The multiset comparison. Every input ID must be one that was sent. |
| P2: the transcript proves it to anyone | `petrel verify --transcript` on the download from a random operator, for each sampled round |
| P3: the same rounds everywhere | Every header from every operator, also inside lookup proofs, must be valid and have one hash for its round. Inputs and outputs come from every operator, a third of the outputs in hexadecimal. |
| P3: in order | Each header continues the previous one. A ready operator that serves a round must serve the one before. |
| P4: within 180 s | The time from the cutoff until a quorum serves the header. Above 180 s is a violation if one quorum answered every `/readyz` probe with 200 during the first 178 s, or if the faults in `-faults` left a quorum. |
| P4: refusals have a retry hint | Every refusal of a valid submission has `Retry-After`, except 410 after its cutoff. An operator that answers `/readyz` with 503 may not let a submission time out. |
| P4: a delayed round is published after the outage | Every round must be served by the end. |
| P5: five shuffles by distinct operators | In each operator's `records.json`: signed stages by a quorum, linked and bound to the header's inputs, signed and linked proof records, and slices that tile the last list, each with a quorum's check shares. The proofs are left to `petrel verify`. |
| P6, preconditions only | Outputs are sorted. No point occurs twice in the submissions, projections and last list of a sampled transcript. No round appears before its cutoff. No round has from 1 to `min_round_size` - 1 inputs. |
| Operators write format 2 | The manifest has version 2, and exactly the files that the records name, with their hashes. The payloads in the plaintext files have the header's output root. |
| One decision for each round | The decision and the previous decision in each operator's `records.json` have a quorum's seals, and a quorum's commits or everybody's early commits. All have one digest for their round. |
| The input set | Each input list is recomputed from the decisions and `batches.bin`, with the reserve for a label before marker 2. The marker's round comes from the headers' configuration hashes. |
| On time means this round | From marker 2 on, an ID whose receipt arrived before its cutoff is in that round's list. |
| No receipt below the minimum | No receipt arrives before `min_round_size` distinct submissions of its label were sent. From marker 2 on, those of one neighbouring label count too, unless an earlier round published them. |
| A reply within 3 s | No submit request takes longer, apart from the time in which its operator also failed to answer `/readyz` within 0.5 s. |
| An unready operator takes no submission | From marker 2 on, no request gets a receipt if all probes from just before it to just after it say `recovering`. |
| `awaiting_submissions` | It is a 429 `overloaded` with `Retry-After`, the network's minimum, and a count that is below it and at most the number sent. A small label gets at least one while all operators are ready. |
| Lookups | Every proof is verified. `expired` is never said of a published or receipted ID, and `published` names the actual round. At the end every operator must give a final status for two IDs of each label. |
| An operator with an old or empty disk recovers, and is ready only when caught up | A ready operator may not lack the newest round that it has served. After the last round, each must be ready and serve all headers, inputs and outputs again. |
| Headers, input IDs and outputs outlast `retention` | The same second download |
| No evidence exists against honest operators | `/v1/evidence` is empty everywhere at the end. |

## Promises that are not checked

| Promise | Why not |
|---|---|
| P5: no share is released for any other list, or before the proofs are verified | Shares travel between operators. A client sees only those in transcripts. |
| P6 itself: secret, uniform permutations, erased afterwards; the release delay; constant-time arithmetic | No response depends on them. |
| Any promise against lying operators; halting on a fork | The operators are honest binaries. `internal/testing/byzantinetest` covers these. |
| No receipt without a quorum that is up | A client sees five signatures, not when they were made. P1 still binds every receipt. |
| No client address is logged beside a submission | Logs are not served. |
| The README's speeds; readiness reasons and the failure margin; the upgrade from 0.1.0 | The tool prints delays and receipt latencies, but faults are meant to raise them. The others need the fault schedule or an old network. |
| An unready operator refuses at once | The tool reports only a receipt during recovery, a timeout, or a reply after 3 s. The times below come from its request log. |
| Load never makes an operator unready; a slow or frozen operator is left out of the shuffles | These need the fault schedule. |
| An operator answers within 3 s of *receiving* a submission | A client cannot see that instant. The tool checks the stricter time from sending. |
| A restored operator gets every transcript back; the monitor raises no false alarm | The tool samples one transcript of each round. We read `petrel_transcripts_missing` afterwards, and ran the monitor beside it. |
| A client uses its proxy or fails | That is client code, which the tool does not use. |
| Refusal of invalid submissions, request limits, fairness; amendments of settings, successors, mirrors, key generation; reruns of `submit` | Observable, but outside this workload. `docs/testing.md` names the tests. |

## Promises that are new in 0.5.0

P1 to P6 are unchanged, and now also hold on pools, across keys and across rosters. So every check above runs on such a network. `keys_test.go` and `ledger_test.go` break each new check of the tool.

| Source | Promise | Check |
|---|---|---|
| Pools | A worker that crashes, hangs, is cut off or loses its disk loses no receipt, even one at every operator. | P1, with all submissions sent to workers |
| | Workers take submissions under the rules of the API. | The checks of receipts, retry hints and reply times. A worker's reply time is not judged during a fault of its operator. |
| | A pool restores lost parts, and serves whole files. | The second download of all outputs, and `petrel status` at the end |
| Key epochs | A key changes only to the announced one, at its announced label, 16 or more rounds after its adoption. No round is skipped. | Each header's key members are derived from the previous header. The tool encrypts with the keys that `/v1/amendments` serves, after it has checked their IDs. |
| | A key needs all operators, and is new. | The adopting round's decision has the amendment with all approvals. No key ID returns. |
| | The last label of a key has one round, and loses no receipt. | The first round of a key has no earlier label, and P1 holds for that label. The input set is recomputed with this rule. |
| | A blocked rotation or a lost share stops no round, and the share is replaced. | P4; a header with `key_lost` is invalid; the operator must be ready at the end. |
| | Old shares and the first `share.key` are erased, also from `share_copy_directory`. | The fault script lists those files at the end. |
| Rosters | The chain of rosters is valid, complete and the same everywhere. | Every operator's `/v1/amendments` is verified after each round, with the approvals and each header's `configuration_hash`. |
| | Every signature belongs to the roster of its round or label. | Receipts, headers, decisions and mix records are verified under that roster alone. Only its operators count towards P4. |
| | The operator that leaves need not run, and afterwards serves its rounds and the change. | It is down while the new key is made. At the end it must serve both. |
| | A newcomer fetches the earlier rounds. | At the end it must serve all headers, inputs, outputs and lookups. |
| | Wallets and auditors follow with the first network file. | `encrypt`, `verify`, the monitor and the ledger get only that file. The ledger keeps no roster across its restarts. |
| Thresholds | A supermajority's receipts and headers have its quorum. | The same checks, on a change from 3 of 4 to 4 of 5 |
| Payouts | Each published withdrawal is paid once, each other charge is refunded once, and none is both. Equal payloads are separate payments. | The ledger's entries must equal those that follow from the tool's own record. Two workers share one SQLite store, and each is killed after 0 to 3 rounds. |
| | A signature implies a charge, and a repeated request debits nothing. | The back end is killed once in each label, and gets the last request again. Each signed submission has one debit. |
| | The loop retries through outages. | A worker that exits by itself is a violation. |

| Not checked | Why not |
|---|---|
| A leaked share opens only its epoch; workers store no secret; erasure reaches the disk's blocks | No response depends on them. |
| A submission under a stale key is refused | `petrel encrypt` refuses to make one, and the tool has no group arithmetic. |
| Five lost shares; a supermajority against malicious operators; a retired roster that signs another history | They need an administrator, or lying operators. |
| Admission by capacity; 6,000,000 rows within 180 s | The tool holds its record in memory, and these runs are far below the capacity. [Performance](../docs/performance.md) has rounds of that size, which `petrel loadgen` checks. |
| Removing a worker; full disks | [An earlier check](reviews/pool-promises.md) and [the soak test](worker-loss.md) inject them. |
| Buckets, tokens, issuers' shares of a round, verifier pools, PostgreSQL, purging and the TypeScript worker | They are outside this workload. |

## Mistakes in the recorder

- Attempts were sequential, with a 6 s timeout. With two operators killed and one paused, 266 of a label's 310 submissions got a
  receipt, because the intake closed first. With the hedge after one second it was 306, as without faults.
- At the limit of 1,500 requests for each operator, a submission used up its attempts without waiting. On a saturated machine
  52,175 of 60,300 got a receipt. With a backoff, on a less busy machine, it was 60,157.
- The check for a ready operator that is behind compared round numbers from `/v1/rounds/latest`, and so would have missed a 404
  from an empty disk. It now requests the round that the operator served earlier.
- After the change to format 2, the check for repeated points still looked for files named `*-list.bin`. It matched none, and compared
  the submissions only with each other.
- A paused operator could be reported for slow replies, because one loop sent the `/readyz` probes and the requests that check for lost rounds. That explains three pauses in the runs of 0.3.0.
  The probes [now have their own loop](bugs/promise-checker-gaps.md). A test covers that.
- A label that the back end had signed only in part, and just before its cutoff, was reported for lacking `awaiting_submissions`. Its 49 submissions went out after the cutoff, and were refused. That check now needs a whole label.
- **Not fixed:** the check for a 410 before the cutoff allows no difference between clocks. That was harmless while every label expired a round later, but the last label of a key expires at its cutoff. That label needs a tolerance, such as 50 ms.

## Results

On one shared 8-core machine, to test the recorder:

| Run | Faults | Result |
|---|---|---|
| 9 operators, 9 rounds of 10 s with 310 submissions, `retention` 40 s | Two killed and one paused; three killed and two paused; one old and one empty disk | Pass: 2,204 receipts, 2,298 outputs |
| The same, with the race detector in the recorder | The same, and one operator left dead | Fails as it must, naming only that operator |
| Release 0.2.0: 5 operators, minimum 100, labels of 400, 2, 6,000, 99, 1, 100, 101, 199 and 400 | One paused for 14 s | Pass: 7,233 receipts, 7,235 outputs, 260 `awaiting_submissions`. The smallest non-empty round had 101. |
| 3 operators, 2 rounds of 45 s with 60,300 submissions at 3,000/s | One busy entry paused for 25 s across a cutoff | Pass: 120,381 receipts and outputs. The recorder used 40 CPU-seconds and 610 MiB, without `encrypt` and `verify`. |

On nine separate machines in three regions, with 60 s rounds of 60,300 submissions at 3,000/s and `retention` 180 s:

| Run | Faults | Result |
|---|---|---|
| 30 loaded rounds, before the last fixes | Seeded kills, pauses, power losses, old and empty disks, and two-way and one-way partitions. For about 19 minutes they hit up to four operators, and then up to six, with a three-way split and a power loss of all nine. One machine was replaced on purpose, and one after it was lost for a reason that we could not see. | Pass: 1,706,579 receipts and 1,707,972 outputs; 31 transcripts verified. Five operators stayed ready in 25 rounds, of which the slowest took 23.5 s. No round took over 70 s. |
| 16 loaded rounds, on c4f92ac, the last change to the system | The same kinds, with a 4/5 split and without replacing a machine | Pass: 933,920 receipts and 938,157 outputs; 17 transcripts verified. Five operators stayed ready in 14 rounds, of which the slowest took 16.5 s. |

In neither run did an operator exit by itself or record evidence. Sampled every 30 s, resident memory peaked at 1.0-1.2 GiB
throughout, and at 1.5 GiB in the period that had a round of 118,000. Descriptors followed the clients' connections, up to 1,900.
After the second run, operators were back at 150-350 MiB and 180-350 descriptors.

A first attempt stopped after five rounds through our own mistake: we had copied `config.toml` without syncing it, so each power loss
emptied it. Operators refused to start, and named the file.

The same machines showed that one `petrel demo` in four failed to bind a port, because their ephemeral ports overlapped the range that it
reserved. After c4f92ac, 48 of 48 ran.

## Release 0.2.0 on nine machines

On 40c0a09, with a minimum of 100, 60 loaded rounds of 30 s had 60,300 submissions at 3,000/s, or 1 to 101. For about 28 minutes, operators
were killed, paused, slowed in link or disk, cut off in one or both directions, split three ways, and restarted with old and empty disks.

There were 2,408,415 receipts and 2,408,438 outputs, and 53 transcripts were verified. The smallest non-empty round had 101 inputs. A quorum stayed
ready in 60 of 62 rounds, of which the slowest took 11.6 s.

**The run fails, with three reports of one kind:** operator 4 answered `/readyz` with 503, but let a submission time out without a retry hint. They
concern labels 47 to 49. It had just been given an empty disk, and was fetching old transcripts when we limited its link to 30 Mbit/s with 2% loss.
We suspected that backfill had filled the link, which was only part of the cause. Every other check passed.

## Early builds of 0.3.0 on nine machines

**Both runs fail, on reply times of throttled operators. No other check failed:** no receipt was lost or repeated, and every round was out within 27 s.

The machines had 8 cores and 1 Gbit/s, in three regions 80 ms apart: operators 1-3, 4-6 and 7-9. Each network was made by release 0.2.0, with a minimum of 100 and rounds
of 30 s. Operators 3, 6 and 9 had a `retention` of 300 s. Labels had 60,300 submissions at 3,000/s, of which 3,300 came after the cutoff. The exceptions were labels 4, 7, 27
and 48 with 2 each; 15-18 with 3, 40, 99 and 1; 38-41 with 3, 1, 100 and 101; and 55-56 with 5 and 99.

The model that ran the checks had written none of Petrel before the first run. It wrote the fixes between the runs, so for those it is not independent.

| | First run | Second run |
|---|---|---|
| Commit | 5e17b46 | 5ed04ad |
| Loaded rounds | 22 | 60 |
| Receipts, and outputs | 963,139 and 963,178 | 2,750,327 and 2,753,276 |
| Receipts before the cutoff under marker 2, all in their own round | 617,544 | 2,292,489 |
| Non-empty transcripts verified | 21 | 57 |
| Smallest non-empty round | 131 | 100 |
| Slowest round with a ready quorum, and without | 14.7 s and 23.0 s | 22.8 s and 26.7 s |
| Peak resident memory of an operator | 1.3 GiB | 1.4 GiB |
| Distinct reports: P4's retry hint, and a reply within 3 s | 6 and 141 | 2 and 320 |
| Operator 4, empty disk on a throttled link: requests over 3 s, and timeouts among them | 7,348 and 4,401 | 17 and 2, of about 61,700 |
| Operators 2 and 8, slowed from 545 s: the same | 591 and 101 | 0 |
| Operator 7, throttled while ready and backfilling: the same | Not run | 2,941 and 1,069 |

In both runs, round 4 adopted marker 2, no operator exited by itself or served evidence, and all nine served every round at the end. Beside the second run,
`petrel monitor` verified every round and reported only the amendment. No operator lacked a transcript afterwards.

### Fault schedule

Times are seconds since genesis, so cutoffs are at multiples of 30. The first run had the faults before 660 s.

| Fault | Operators, start time and (duration) |
|---|---|
| Upgrade from 0.2.0 | 1 to 9 in turn, every 8 s from 35 |
| `SIGKILL` | 2 at 121 (12); 3, 7 at 180.5 (14); 9 at 330.3 (15); 1, 7 at 601 (35); 5 at 690.8 (10); 6 at 750.2 (0); 2, 8 at 781.5 (20); 3 at 1021 (10); 1, 2, 5, 8, 9 at 1255 (25); all at 1320.5 (3); 4 at 1530.4 (60); 5 at 1561 (20); 1, 9 at 1741 (10) |
| Power loss | 6 at 648 (7); 3 at 1203 (12); 9 at 1205 (12) |
| `SIGSTOP` | 6 at 145 (15); 1, 9 at 225 (25); 2 at 271.5 (12); 3, 4 at 719.5 (8); 9 at 808 (70); 1 at 842 (5); 4, 5, 6 at 1079 (35); 2, 3, 7, 8 at 1471 (20); 7 at 1710 (4) |
| Killed, and restarted with an empty disk | 4 at 295 (3); 2 at 601 (20); 7 at 925 (3); 9 at 1410.5 (5); 6, 8 at 1620.3 (5) |
| Killed to copy its data, and later restarted on that copy | 8 at 198 and 365 (5); 1 at 740 and 895 (5) |
| The same in place, with `--restored` | 5 at 204 and 601 (20); 2 at 1065 and 1410.5 (5) |
| Cut off from all other operators | 3 at 256 (25); 2, 7 at 420 (25); 1 at 787 (20); 1, 3, 5, 7 at 1135 (35); 7, 8, 9 at 1337 (22); 3, 8 at 1670 (25), also from the client |
| Other partitions | Three regions apart at 476 (25); 1 from 4, 5, 6 at 1500 (45) |
| One-way partition | 5, 9 cannot send at 511 (32); 4 cannot receive at 835 (25); 2 cannot send at 1585 (25) |
| 30 Mbit/s, and 2% of sent packets lost | 4 at 289 (125); 7 at 940 (120) |
| Other slow links | 8 at 549 (40), with 50 Mbit/s and 200 ms more delay; 5, 8 at 1430 (32), with 100 Mbit/s |
| A disk of 100 operations and 10 MiB a second | 3 at 551 (40); 5 at 873 (40) |
| A tenth of the CPU | 2 at 545 (35); 1, 6 at 1365 (35) |

### Fixed between the runs

- The failure of 0.2.0 recurred although backfill was paced. The peers together overflowed the operator's incoming link, so its clients' requests were dropped.
  [The link scheduler's journal](link-scheduler.md#a-receiver-that-is-far-slower-than-its-peers) has the cause and the attempts.
- An operator refused a submission with late acks after 2.5 s. With a tenth of the CPU, or 280 ms away, that reached the client after more than 3 s. It now refuses after 2.1 s.
  We tried 2 s, but the backlog limit admits waits of 2.04 s.

### Open after these runs

- **A ready entry whose link drops to 30 Mbit/s during a burst breaks the 3 s limit for the rest of that burst.** Operator 7 was offered 1,300 submissions a second, and sending
  those to eight peers takes 44 Mbit/s. It stayed ready for 27 s. Once it was unready, one of 31,930 refusals took over 3 s, and none timed out. We suspect its outgoing link, but did not measure that.
- **An unready operator on that link still lost two requests.** The slow requests came just after its own restart, and just after a peer returned from one. We infer that they
  fall in the 1.5 s of loss that a sender needs to notice a slow link.
- On that link, neither operator caught up under this load, which is twenty times the average of the design. They were ready 12 and 20 s after the link was restored.
  Before the limit for slow links, operator 4 took 9 s.
- After the pause of 70 s, operator 9 reported `job_failed` for 4 s, because its first download found no connected peer. That is [now fixed](reviews/test-reliability.md#faults-of-the-system).
- One operator with a slow disk stays ready, and rounds took 10 to 15 s meanwhile, against the usual 3 to 5 s under this load. That is within P4.

## Release 0.3.0 on nine machines

**Both runs fail on the 3 s limit for a reply, at entries that have a slow link. No other check failed:** no receipt was lost or repeated, and every round was out within 29 s.

The machines, the network's parameters and the bursts were as in the previous section. Operators 2, 6 and 7 had a `retention` of 300 s, and 3 and 9 of 900 s. The small labels were
3, 8 and 33 with 2 submissions each; 23-26 with 3, 40, 99 and 1; 45-48 with 1, 3, 100 and 101; 53 with 1; and 56-57 with 5 and 99.
The model that ran the checks wrote none of the system. It fixed the schedule before the first run, and added one check to the tool.

A rehearsal on fbf63f9 tested the fault scripts, and had no report in the seven rounds that we read. We stopped the first run after 46 rounds because the system had changed, so it lacks the final check of catch-up.

| | First run | Second run |
|---|---|---|
| Commit | 4f5db4d | f6c25dd |
| Loaded rounds | 46 | 60 |
| Receipts, and outputs | 2,191,117 and 2,204,197 | 2,732,406 and 2,746,745 |
| Receipts before the cutoff under marker 2 | 1,707,084 | 2,213,545 |
| Non-empty transcripts verified | 43 | 57 |
| Smallest non-empty round | 138 | 100 |
| Slowest round with a ready quorum, and without | 23.6 s and 28.8 s | 26.8 s and 28.9 s |
| Peak resident memory of an operator | 1.5 GiB | 1.4 GiB |
| Distinct reports: P4's retry hint, and a reply within 3 s | 0 and 335 | 0 and 386 |

In both runs, round 5 adopted marker 2 and no operator exited by itself. After the second, all nine served every round, and none served evidence or lacked a transcript.
Beside it, `petrel monitor` verified every round and reported only the amendment. Every change to unready that we sampled, twice a second, followed an injected fault.

### Replies over 3 s

These counts come from the request log, and include requests that the tool excuses because a probe was late too. A **throttled** link has 30 Mbit/s and loses 2% of sent packets.

| Case | First run | Second run |
|---|---|---|
| Operator 5 recovers an empty disk on a throttled link | 0 | 0 |
| Operator 8, ready and busy, is throttled in mid-burst | 0 | 0 |
| Operator 4, ready, busy and backfilling, is throttled in mid-burst | 503, with 79 timeouts at 6 s | 0; the slowest took 2.9 s |
| Operator 9, ready and busy, is throttled 1.4 s before a cutoff | 280, of up to 5.3 s | 179, with 5 timeouts |
| Operator 4 has 50 Mbit/s and 200 ms more delay at a cutoff | 15, of up to 3.5 s | 249, of up to 4.7 s |
| Operator 7 has 100 Mbit/s at a cutoff, and four others are paused | Not reached | 89, of up to 5.8 s |
| Operator 9, 3 s after its throttle has ended, as the regions are split | 1, of 3.04 s | 2, of up to 3.3 s |
| A busy entry has a tenth of the CPU | 1, of 3.05 s | 8, of up to 3.1 s |

Other reports concern operators that could not reply. Three pauses were reported through [a mistake in the recorder](#mistakes-in-the-recorder): that of operator 8 at 842 s in the first run, and
those of 4 at 300.8 s and 7 at 659.6 s in the second. Two requests were in flight when we killed the throttled operator 5, and timed out, presumably because their resets were lost.

On the slow links, the excess is spent outside admission. In the second run we sampled each operator's `petrel_submit_request_seconds` every 2 s. It exceeded 2.5 s only across a pause, and for 36 requests
with a tenth of the CPU. The histogram has no bound at 3 s. We infer that requests and replies wait for TCP's retransmissions while the link overflows, but we captured no packets.

### The smaller backfill window

Between the runs, backfill was limited to 2 MiB in flight in place of 16 MiB. The third row above is its gain, and this table is its cost. Each figure is one measurement, from the restart until the last old transcript
was verified, under load and further faults. The commits also differ in other ways.

| Empty disk | First run | Second run |
|---|---|---|
| Operator 5: 10 rounds, throttled for the first 120 s | 163 s | 201 s |
| Operator 9: 20 rounds | 55 s | 92 s |
| Operator 4: 27 rounds, throttled for 120 s | 211 s | 398 s |
| Operator 1: 41 rounds | 99 s | 265 s |
| Operator 8: 53 rounds | Not reached | 243 s |

### Fault schedule of these runs

Times are seconds since genesis. The first run had the faults before 1,400 s.

| Fault | Operators, start time and (duration) |
|---|---|
| Upgrade from 0.2.0 | 7, 2, 5, 9, 1, 4, 8, 3, 6 at 38, 50, 60.4, 75, 90.6, 103, 114, 131, 140 |
| `SIGKILL` | 2 at 120.7 (6); 4, 9 at 210.6 (14); 1 at 360.3 (15); 3, 8 at 601 (35); 2 at 630.9 (0); 1, 6 at 811.4 (20); 5 at 870.2 (0); 2 at 991 (10); 1, 3, 4, 6, 7 at 1195 (25); all at 1261.2 (3); 4 at 1409.8 (10); 6 at 1500.4 (60); 2 at 1531 (20); 5, 7 at 1771.8 (10) |
| Power loss | 7 at 450 (8); 2, 3, 6, 7, 9 in turn from 1138, all restarted by 1159; 9 at 1318 (12) |
| `SIGSTOP` | 5 at 152 (15); 2, 6 at 238 (25); 4 at 300.8 (12); 5, 7 at 659.6 (8); 3 at 748 (70); 8 at 842 (5); 7, 8, 9 at 1019 (35); 1 at 1112 (6); 1, 4, 5, 9 at 1469 (20); 6 at 1740.3 (4) |
| Killed, and restarted with an empty disk | 5 at 314 (3); 9 at 601 (20); 4 at 835 (3); 1 at 1230.5 (5); 7, 8 at 1620.3 (5) |
| Killed to copy its data, and later restarted on that copy | 1 at 195 and 395 (5); 8 at 725 and 900.6 (5) |
| The same in place, with `--restored` | 4 at 245 and 601 (20); 3 at 965 and 1230.5 (9) |
| Cut off from all other operators | 3 at 262 (25); 1, 6 at 412 (25); 1 at 787 (20); 2, 4, 6, 9 at 1075 (35); 4, 5, 6 at 1283 (22); 3, 5 at 1640 (25), also from the client |
| Other partitions | Three regions apart at 508 (25); 8 from 1, 2, 3 at 1492 (45) |
| One-way partition | 6, 7 cannot send at 540 (32); 2 cannot receive at 826 (25); 3 cannot send at 1606 (25) |
| Throttled | 8 at 169 (120); 5 at 307 (130); 9 at 478.6 (25); 4 at 856 (120) |
| Other slow links | 4 at 550 (40), with 50 Mbit/s and 200 ms more delay; 1, 7 at 1455 (32), with 100 Mbit/s |
| A disk of 100 operations and 10 MiB a second | 3 at 549 (40); 6 at 912 (40) |
| A tenth of the CPU | 2 at 548 (35); 5, 9 at 1715 (35) |

### Still open

- **An entry with a slow link breaks the 3 s limit for about 4 s around a cutoff.** The manual promises the limit only from the arrival of a request, and says that a congested network adds to it.
- Round 19 took 13.1 s in the first run and 26.8 s in the second. Operators 2, 3 and 4 had a slow CPU, disk and link, and 6 and 7 returned from a partition 2 s after the cutoff. In the second run all nine shuffled,
  which took 22 s. That is within P4, but we did not find out why the final chain kept the slow operators.
- A throttled operator falls behind under this load, and does not catch up. Operators 8, 5 and 4 were ready 13 to 25 s after their links were restored.
- When it resumes from a pause, an operator can log a false `halted` at level `ERROR`, with the reason `storage_failed` or `wrong_clock`. The one that we timed lasted 7 ms.
- After the pause of 70 s in the first run, operator 3 was ready for 2 s while it lacked the two newest rounds. It had served neither before, so the tool has no report for that.

## Release 0.4.0 on one machine

**The run fails, on reply times. No other check failed.** On 229ef0f, after the last change to the operator, nine operators in network namespaces shared six cores with the tool.
Three labels had 60,300 submissions at 500 a second, and one had two, in rounds of 135 s. Of 180,902 submissions, 179,589 got a receipt, and each of those was published once.

| Round | Faults, with the operators | Outputs | Seconds from the cutoff |
|---|---|---|---|
| 1 | 2 killed during intake; 4 and 9 killed during the mix | 59,484 | 25.1 |
| 2 | 5 paused for 15 s; 1, 3, 6 and 7 cut off for 35 s across the cutoff | 60,147 | 26.7 |
| 3 | All killed during intake; 2 and 6 paused for 8 s across the cutoff | 58,750 | 53.4 |
| 4 | 8 restarted with an empty disk; five others killed for 15 s across the cutoff | 1,674 | 27.6 |

All four transcripts were verified, no operator exited by itself, and all nine served every round at the end.

The tool reported 10,724 replies after over 3 s, and three timeouts at one unready operator. After all nine had restarted, the retries raised the load to about 3,000 requests a second, and
replies were late until the backlog had drained, 90 s later. We count both kinds as [the lack of CPU time](bugs/replies-over-three-seconds.md), but did not measure that.
Two earlier runs, at 3,000 and 1,500 a second on eight cores, stalled the tool itself and gave no verdict. Release 0.3.0 saturated those cores at 1,500 too.

## Release 0.5.0 on one machine

**Three of seven runs pass. The others fail on reply times, and two of those have one more report each, from our own scripts. No receipt was lost or repeated, and every ledger was right.**

Each operator had a coordinator and two workers, in two network namespaces. All of them shared four cores with the tool, and runs 3 and 4 also with each other. The minimum was 100, and an epoch had 20 rounds.
Every run had a newcomer with a pool, two payout workers and the monitor. Faults were kills, pauses, old and empty disks, and partitions: in one or both directions, or between an operator's two nodes.
Runs 1 and 6 have nearly the same fixed schedule, and the others a seeded one. This kernel cannot delay packets, and a kill keeps unsynced writes, so there was no latency and no power loss.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Commit | 0bf8c9cc | 28636e79 | 5ee0f324 | 5ee0f324 | 6830b7a9 | 649ad5f0 | 3a38ca48 |
| Operators | 9 | 5 | 5 | 3 of 4, then 4 of 5 | 3, then 4 | 9 | 5 |
| Loaded rounds | 64 of 10 s | 64 of 10 s | 130 of 4 s | 130 of 4 s | 48 of 10 s | 62 of 10 s | 88 of 5 s |
| Usual and largest label | 300, 3,000 | 800, 25,000 | 250 | 250 | 500, 26,000 | 200, 1,500 | 250, 2,000 |
| Faults | 38 | 22 | 46 | 42 | 20 | 39 | 32 |
| New keys, of which one with a roster | 3 | 3 | 5 | 6 | 2 | 3 | 4 |
| Receipts | 28,541 | 103,716 | 19,334 | 11,137 | 98,397 | 17,387 | 33,955 |
| Outputs, and payments | 33,238 | 113,213 | 27,663 | 21,566 | 98,404 | 18,493 | 34,876 |
| Refunds | 1,179 | 31,234 | 4,532 | 7,075 | 1,099 | 774 | 2,916 |
| Kills of payout workers | 88 | 98 | 207 | 184 | 73 | 98 | 115 |
| Slowest round | 16.5 s | 22.9 s | 45.3 s | 69.5 s | 11.2 s | 15.3 s | 17.9 s |
| Distinct reports of a reply over 3 s | 160 | 127 | 9 | 15 | 0 | 0 | 0 |
| Other reports | | | Catch-up | `awaiting` | | | |

- **Reply times.** The printed ones took 3.0 to 4.4 s. Nine pools kept the four cores 97% busy in run 1, so we count them as [the known lack of CPU time](bugs/replies-over-three-seconds.md), without a measurement of each.
  Run 6 was a rehearsal of the scripts with less load than run 1, and is no evidence against those reports.
- **Catch-up in run 3.** Our script restarted a worker while the killed process still held its directory. The worker refused to start, as it should, and stayed down. It had the only copy of one round's outputs, published 5 s earlier.
  Its operator answered 503 for them during the remaining three minutes, since a pool waits [ten minutes for an absent worker](../docs/design/archive.md#a-pool). The script now waits for the old processes.
- **`awaiting` in run 4** was [a mistake in the recorder](#mistakes-in-the-recorder).
- **A waiting newcomer refused `petrel worker join`** in run 1, with a message that blamed `pool_listen`. So it began its first round without a pool. That is fixed in effe8682, and runs 5 and 6 show the workers joining at once.
- **An operator that lost only its share of the pending key** was `no_key_share` for 28 rounds in run 1, because the next key had to wait for that one. The manual said about 20, and now gives both cases.
- A new back end that reaches no operator does not know a rotated key. It refuses the submission, and charges nothing.
- `examples/ledger` charges one line at a time: 1,100 a second on this disk and 2,100 in memory. Three processes on one SQLite file reached only 1,800, so we dropped that. That rate is too low for a round of 10 s that uses two workers.
  From run 2 on, we built it with up to 500 concurrent calls of `AddCharge`, and kept its database in memory. Its payout worker is unchanged.

## Release 0.5.0 on separate machines

Nine operators and a newcomer had two nodes each, in three regions 80 ms apart. One node ran the coordinator and a worker, and the other a second worker. Rounds lasted 10 s, and epochs 20 rounds.
Labels had 1,500 submissions at 400 requests a second, or 26,000 in batches of seven. Labels 10 to 12, 30, 31 and 52 had 1 to 100. The nodes' traffic passes through tunnels that use their own cores.

### First run: one core for each node

**The run fails on P4, on reply times and on catch-up. Nothing that was published was wrong, and no receipt was lost in the 57 rounds that it recorded.** The commit was 3de53411.

| | |
|---|---|
| Submissions, receipts and outputs | 170,012, 13,135 and 75,035 |
| Rounds published when the run ended, of 2 to 65 | 2 to 58, with 27 non-empty transcripts verified |
| Rounds over 180 s | 14 to 36, and up to 253 s. From round 18 on, the loss of the quorum at 358 s excuses them. |
| Distinct reports | 42 of P4, which include timeouts at unready operators; 10,457 replies over 3 s; all ten operators behind at the end |
| Not checked | The ledger, the receipts of labels after 57, and the roster change, which was adopted for round 73 |

The network was overloaded from its first loaded round, which took 26 s for 824 rows. The coordinators' nodes were 87 to 100% busy at the end. We had sized the load from the rehearsal, where nine pools
fitted four cores, but at 60 requests a second and without tunnels. The tool also ignores `Retry-After`, and so sent about ten attempts for each submission. The manual asks for eight cores.

No process exited by itself. Once the backlog exceeded 16 rounds, the tool knew no key for its labels and sent nothing. The operators then caught up by round 54, and fell behind again when the load returned.

The run exposed one defect: operators [kept giving receipts during that backlog](bugs/slow-rounds-evade-capacity.md). It is open.

### Second run: three cores for each coordinator

**The run fails on 43 replies of just over 3 s, and on one report that we attribute to the tool. Every other check passed: no receipt was lost or repeated, every round was out within 31 s, and the ledger was right.**
The commit was 111a508a, with the product code of the first run. It is the last check of the release, and we had no machine time for another.

The tool, the load and the faults were the same. The coordinators' nodes and the client had three cores, and the second workers still one. To pay for that, the run had 47 loaded rounds in place of 62.
So it is weaker than the first in the ways that the last table shows, and it says nothing about saturated coordinators.

| | |
|---|---|
| Submissions, receipts and outputs | 162,105, 149,728 and 158,832 |
| Ledger | 162,105 debits, 158,832 payments and 3,273 refunds, under 69 kills of payout workers |
| New keys | From rounds 21 and 40. With the second, the newcomer replaced operator 3. |
| Rounds | 45 non-empty transcripts verified. Four rounds had 22,202 to 25,379 rows. |
| Slowest round with a ready quorum, and without | 16.8 s and 30.8 s |
| At the end | All ten operators served their rounds, and none served evidence. No process had exited by itself. The monitor had reported only the roster change, and the outage at 358 s. |

- **Replies.** Those that we kept took 3.0 to 3.3 s, and were 429s from the pool of operator 1. Its coordinator had just restarted, and the tool was retrying a label of 26,000 after the loss of the quorum.
  We count them as [the known issue](bugs/replies-over-three-seconds.md), but did not measure the cause.
- **"Operator 4 refused label 39 as expired before its cutoff."** That is the last label of its key, which an operator refuses once it has closed the round by its own clock. Operator 4 was a few milliseconds from the client,
  and `petrel status` showed its clock 7 to 8 ms ahead. So we expect that refusal, and count it as [a mistake in the recorder](#mistakes-in-the-recorder). We cannot prove it: our excerpt of the request log kept two such
  lines a second, and lacks this one. Round 39 had 1,513 inputs, about the usual number, and no receipt is affected.
- The results were fetched before the nodes had listed their key files. All nine first operators logged the destruction of `share.key`, and the erasure of a rotated share. We saw the files themselves only on one machine.

| Fault | Operators, start time in seconds since genesis, and (duration) |
|---|---|
| Coordinator killed | 1, 4 at 50.3 (8); 1 at 149.5 (6); 9 at 199.7 (2); 3 at 210.3 (55); 1, 4, 5, 6, 8 at 358 (12); 5 at 396 (25); 3 at 412 (4) |
| One worker killed | 2 at 12 (8); 5 at 28 (5); all nine at 70.8 (6); 1, 8 at 270.6 (8); 9 at 409.9 (6) |
| Paused | Coordinators: 6 at 88 (14); 8 at 398.5 (12). One worker: 7 at 89.8 (14); 4 at 208.5 (7); 5 at 268 (15) |
| Empty disk | Coordinator of 2 at 118, which loses its pending share; one worker of 4, 9 at 119, and of 1 at 319.5; all three processes of 6 at 446 |
| Old disk | Coordinator of 8 at 172; one worker of 5 at 174; coordinator of 7 at 318, with `--restored` |
| Power loss | Both nodes of 6 at 188 (6); one worker of 1 at 189 (6) |
| Partitions | 7, 8, 9 at 140 (18); 4, 6 cannot send at 292 (16); one worker each of 2, 5, 8 at 338 (14) |
| Only in the first run, and in run 6 on one machine | The newcomer's coordinator with an empty disk; three regions apart; a power loss of two operators; both workers of one operator with empty disks; all processes killed; further pauses and kills; and the time for a rotation within the new roster |
