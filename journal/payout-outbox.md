# The payout outbox

Release 0.4.0 settles a round in one transaction, after its verification. The guide's callback sends one statement for each output: 89 s for 60,000 rows with
PostgreSQL 1.4 ms away. With a bulk insert, the store's own bookkeeping still took 13 s for 600,000 rows, and held every pending charge and every output in memory.

## Options

| Option | Verdict |
|---|---|
| Mark the charges `published` while verifying, and let readers compare `round` with the checkpoint | Rejected on paper. A fork or an abandonment must undo the marks, two workers on different branches must fence each other, and a back end of 0.4.0 would report `published` too early. |
| New, insert-only tables with binary keys, and outcomes read from each round's packed inputs | The least work for the database. Rejected: every store needs a migration of all rows, and the `status` column that the guide shows would stop being true. |
| Stage inert ranges while verifying, flip a flag with the checkpoint, and update the charges afterwards in small transactions | Chosen. Staging changes no charge, so nothing is ever undone. `pending` is never a wrong outcome, so the updates can lag. The four tables of 0.4.0 keep their meaning. |
| One outbox row for each output | Kept only for refunds and refused outputs. A range of 1,000 payloads is one row, one index entry and one deletion. |

## Schema

The same text works in SQLite and PostgreSQL. `Open` creates all of it in either mode. Hashes are hexadecimal, and times are milliseconds since the Unix epoch, by the program's clock.

```sql
CREATE TABLE petrel_staged_inputs (round BIGINT NOT NULL, header_hash TEXT NOT NULL, first_index BIGINT NOT NULL, is_committed INTEGER NOT NULL,
  submission_ids TEXT NOT NULL, PRIMARY KEY (round, header_hash, first_index));         -- a JSON array of IDs in their text form
CREATE TABLE petrel_outbox_ranges (round BIGINT NOT NULL, header_hash TEXT NOT NULL, first_index BIGINT NOT NULL, is_committed INTEGER NOT NULL,
  network_id TEXT NOT NULL, output_count BIGINT NOT NULL, created_at BIGINT NOT NULL,
  payloads BYTEA NOT NULL, PRIMARY KEY (round, header_hash, first_index));              -- output_count times 256 bytes
CREATE TABLE petrel_outbox (id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL, round BIGINT NOT NULL, header_hash TEXT NOT NULL,
  output_index BIGINT NOT NULL, payload TEXT NOT NULL, created_at BIGINT NOT NULL, due_at BIGINT NOT NULL, attempt_count BIGINT NOT NULL, error TEXT NOT NULL);
CREATE INDEX petrel_outbox_order ON petrel_outbox (attempt_count, due_at);
CREATE TABLE petrel_decided_labels (network_id TEXT NOT NULL, label BIGINT NOT NULL, decided_at BIGINT NOT NULL, PRIMARY KEY (network_id, label));
CREATE TABLE petrel_purged_labels (network_id TEXT PRIMARY KEY, label BIGINT NOT NULL);
```

PostgreSQL also gets `ALTER TABLE … ALTER submission_ids` (and `payloads`) `SET STORAGE EXTERNAL` in the transaction that creates the table, so that it compresses nothing.

A row of `petrel_outbox` is a refund (`id` is the submission ID, `round` is 0, and `header_hash` and `payload` are empty) or one output (`id` is `HEADER_HASH:INDEX`, `account` is empty, and `payload` is hexadecimal).
A range has exactly 1,000 rows of the round, except the last. That number is part of the format, because workers of both SDKs can stage the same round at once.

Lists travel as one JSON parameter, so that a statement's text does not depend on their length and no driver needs arrays:

| Fragment | PostgreSQL | SQLite |
|---|---|---|
| `LISTED` | `= ANY(ARRAY(SELECT json_array_elements_text($1::text::json)))` | `IN (SELECT value FROM json_each($1))` |
| `ROWS`, with the columns `value->>0`, `value->>1` and so on | `jsonb_array_elements($1::text::jsonb)` | `json_each($1)` |
| An account or a withdrawal key, which is hexadecimal in the list so that JSON cannot change it | `convert_from(decode(value->>2, 'hex'), 'UTF8') COLLATE "default"` | `CAST(unhex(value->>2) AS TEXT)` |
| `SKIP` | `FOR UPDATE SKIP LOCKED` | Empty |

`UNDECIDED` below is `status <> 'published' AND status <> 'expired'`. With `status = 'pending'`, a planner with stale statistics scans the whole index of pending charges for each range.
The transactions of steps 1, 3 and 4 and of a purge also turn off sequential scans, sorts, hash joins and merge joins. No statement of the wallet runs in them.

## A settlement

1. **Stage,** while the proofs are being verified, once the earlier rounds' step 3 has ended. The input IDs and payloads must first have matched the two Merkle roots of the header, so all workers write the same bytes.
   For each range, in one transaction: insert into both range tables with `is_committed = 0` and `ON CONFLICT DO NOTHING`, and run
   `SELECT count(*) FROM petrel_charges WHERE submission_id LISTED AND UNDECIDED`. If the count is short, select the IDs, and remember the others as uncharged.
2. **Commit,** once the proofs are valid, under the checkpoint's lock and with the usual comparison of `sequence`. The settlement is computed as before, from no pending charge and only the uncharged inputs, which it records as before.
   For each range table: `UPDATE … SET is_committed = 1 WHERE round = $1 AND header_hash = $2 AND is_committed = 0`, which must change exactly ceil(inputs / 1,000) rows, or else the transaction fails and the worker stages again.
   Then `DELETE … WHERE is_committed = 0`. A skipped round only deletes. The checkpoint gets version 2, and keeps it. The outputs are now payable.
3. **Record the inputs.** For each committed row of `petrel_staged_inputs`, in one transaction: `DELETE … WHERE` its key `AND is_committed = 1 RETURNING submission_ids`, and if a row came back,
   `UPDATE petrel_charges SET status = 'published', round = $2 WHERE submission_id LISTED AND UNDECIDED`.
4. **Expire,** in commits of at most 10,000 charges that keep the checkpoint and its `sequence`, until one finds fewer. The charges are
   `status = 'pending' AND network_id = $1 AND CAST(substr(submission_id, 1, length(submission_id) - 65) AS BIGINT) < $2`, for the checkpoint's network and round.
   Each becomes `expired` and gets its refund row in the same transaction. The checks for unread and unrecorded rounds apply as in any settlement.

A worker also runs steps 3 and 4 when it starts. Three kinds of round take the path of 0.4.0, with all pending charges, and the store then writes their outputs as committed ranges and their refunds as rows:
one that closes a network, the first after `After`, and the first after a round of release 0.3.0. They must see every charge before anything is paid. An abandonment takes that path too.

## Invariants

- **Only the transaction that moves the checkpoint past a header makes that header's ranges payable.** A slow worker can stage a range again after the wallet has paid and deleted it. That row stays inert, and the next commit deletes it.
  A table of committed rounds, joined to the ranges, would have paid it twice.
- **Every commit, in either mode, first finishes step 3 inside its own transaction,** waiting for the ranges that others hold. So no charge expires while a committed round that published it is unrecorded.
- **Uncharged inputs are recorded in step 2,** not later. So a submission without a row is never wrongly called expired, even by a back end of 0.4.0.
- **A worker of 0.4.0 refuses a checkpoint of version 2.** It would refund the charges that step 3 has not reached. A store that only ever had a callback stays at version 1.
- **An outcome is `pending` while its refund is in the outbox.** A device that hears `expired` asks for a new charge at once, and its account must have the coins by then. The first design missed this.
- **A payment leaves the outbox in the transaction of the wallet's function.**
- Staged ranges that a failover has lost make the count of step 2 fail, [even if another worker has staged them again](bugs/other-workers-ranges-hide-lost-charge.md): step 1 also adds an empty
  row to `petrel_staged_inputs`, whose `header_hash` ends in a random ID of that pass over the round, and step 2 counts those.

## Paying

A range: `DELETE FROM petrel_outbox_ranges WHERE (round, header_hash, first_index) = (SELECT round, header_hash, first_index FROM petrel_outbox_ranges WHERE is_committed = 1 ORDER BY 1, 2, 3 LIMIT 1 SKIP) RETURNING …`, then the wallet's function, then the commit.
Single payments: the same with up to 1,000 rows of `petrel_outbox` that have `due_at <= now`, ordered by `attempt_count, due_at`.

Any failure of the function or of the commit is a refusal. The first version retried the database's own faults instead, as the callback's search does. But a lock timeout on one recipient's row
then failed the first range again and again, and held up all later ones.

| Refused | Next step, in a new transaction |
|---|---|
| A range | Delete it by its key, if it is still there and committed, and insert its outputs into `petrel_outbox`, due at once. |
| Several single payments | Take each half by its IDs. |
| One payment | Add 1 to `attempt_count`, store the error, and set `due_at` to 2^attempt_count seconds from now, but at most ten minutes. |

Nothing is ever dropped, so the store need not tell a bad payload from an outage. That was the obstacle in [the bug](bugs/bad-payload-stops-payouts.md).

## Grouped charges

A callback for each charge costs a round trip for each charge, and a savepoint two more. So the grouped call has one debit function for the whole group, which returns a refusal for each charge that it did not debit.
A group has at most 1,000 charges, and at most one for each account and each submission, also across the process's open groups (eight in PostgreSQL, one in SQLite). So the plain bulk `UPDATE … WHERE account = ANY(…)` is a correct debit.

1. Take the shared lock. Insert the charges in the order of their IDs, `ON CONFLICT DO NOTHING RETURNING account`. Read the rows of the others, and make the write that waits for a standby.
2. Read the checkpoint, after the insertion as before.
3. Upsert the withdrawal keys in the order of their accounts, `RETURNING account, submission_id`. Read the status of the other holders, and take over the keys of expired or missing ones.
4. Call the debit function with the new, accepted charges.
5. Delete the rows and keys of the refused ones, and commit. Only then does any caller get its result.

If the transaction fails with a deadlock, or with no fault of the database, each half is tried alone. `AddCharge` and `AddChargeTx` run the same statements for one charge.

## Purging

`PurgeCharges(retention)` needs no network file. It notes each network's highest decided label with the present time in `petrel_decided_labels`: the last consumed round minus 1, or plus 1 for a closed network.
For each note that is older than `retention`, it takes the labels from that of `petrel_purged_labels` (again, in case of a crash) up to the note's, and then deletes the note. For each label, in transactions of 1,000 charges:

1. Raise the network's row of `petrel_purged_labels` to the label.
2. Delete the settled charges with `submission_id > 'L-' AND submission_id < 'L-z' AND submission_id LIKE 'L-%'`.
3. Delete the withdrawal keys that expired charges held. Point those of published ones at the permanent row `('0-' + 64 zeros, '', '', 'published', 0)` of `petrel_charges`, so that the existing check still refuses a repeat.

A call that finds no row for a closed label reads `petrel_purged_labels` last, and fails with `ErrPurged` (`purged`) up to that label. A back end of 0.4.0 would say `expired`, so nothing is purged unless the wallet asks.

## Interface

| Go | Purpose |
|---|---|
| `sqlstore.OpenOutbox(ctx, db, dialect)` | A store without a callback, for `payout.Run` and `payout.AbandonNetwork` |
| `outbox.RunPayments(ctx, pay, onError)`, `outbox.PayDue(ctx, pay)` | Call `pay(ctx, tx, Payments{Outputs, Refunds})` for each batch: for ever, or until nothing is due |
| `store.NewCharger(debit)`, `charger.AddCharge(ctx, charge)` | `debit(ctx, tx, charges)` returns a map from account to refusal |
| `store.PurgeCharges(ctx, retention)` | |
| A `payout.Metrics` in `Options.Metrics` | `petrel_payout_rounds_behind` (rounds past their cutoff and not consumed), `petrel_payout_cutoff_to_settlement_seconds` (of the last round) |
| The store as a Prometheus collector | `petrel_payout_charge_duration_seconds` (a histogram); from an outbox also `petrel_payout_outbox_payments`, `petrel_payout_outbox_refused_payments` and `petrel_payout_outbox_oldest_seconds` (of those not refused) |

## Measurements

`tools/walletbench` ran everything on four virtual cores with AVX-512: nine operators, PostgreSQL 15 with synchronous commits, a delay proxy and the wallet. The other cores of the machine were fully loaded,
which changed the time of the same verification from 1.9 to 3.5 s. The idle operators took 0.7 of a core. The measured round trip to the database was 1.7 ms. The workers of 0.4.0 were built from that release's code.
Each time counts from the start of the worker's process, and the programs ran in turn.

| Seconds, in three runs | 60,000 rows | 750,000 rows |
|---|---|---|
| Download and verification alone | 2.35, 2.55, 2.78 | 32.3, 33.3, 31.2 |
| Outbox: payable | 2.48, 3.48, 3.11 | 37.3, 34.3, 33.5 |
| To the verification before it | 1.06, 1.36, 1.12 | 1.15, 1.03, 1.08 |
| Outbox: all paid | 2.85, 4.09, 3.56 | 42.8, 40.0, 39.2 |
| Outbox: every outcome recorded | 2.98, 4.14, 3.70 | 45.3, 42.2, 41.4 |
| 0.4.0 with the wallet's own bulk insert | 3.25, 4.78, 5.02 | 52.6, 48.6, 53.7 |
| 0.4.0 as its guide showed | 127, 105, 106 | Not run; 22 minutes at that rate |
| Largest memory of the worker: outbox; 0.4.0 | 315; 330 MiB | 491; 1,831 MiB |

So batching the wallet's statements gains the most, 100 s of 106. Staging gains the rest: a third of the time to the commit, and three quarters of the memory. At 60,000 rows, other runs under changing load gave ratios from 0.75 to 1.5.
Five last runs of the finished code gave 1.97, 1.08, 1.07, 0.92 and 1.27. The first came just after the round was published, and its cause was not found.
The verifier is the limit. While it runs, it has 3 of the 4 cores, the operators 0.8 and PostgreSQL 0.3. Recording the outcomes then costs PostgreSQL about 16 µs a row.

| Charges a second, with proof, signature, withdrawal key and debit | Runs |
|---|---|
| A `Charger` with 4,000 callers | 17,617, 20,768, 20,178; the best other run had 23,602 |
| 0.4.0 with 80 callers and connections | 1,044, 1,406, 973 |
| A `Charger` at a fixed 5,000; 10,000, once each | Median 27 and 39 ms, p99 67 and 142 ms |

A charge costs the back end 73 µs of CPU time (28 to sign, 20 for the proof and 11 for the store's statements) and PostgreSQL 50 µs. At 30,000 a second that is 2.2 and 1.5 cores.
The goal's rate and its p99 of 50 ms were not reached on four shared cores, and were not run on its sixteen. Eight round trips are 14 ms of each charge's latency.

| Step | Result |
|---|---|
| Concurrent calls of `Authorize` share a batch of proofs | Not timed alone on a quiet machine. Before it, 7,200 to 9,000 a second at 1,000 callers; after it, 9,000 to 18,600. |
| Eight open groups in place of four | No gain by itself. The first seven calls of each burst took one connection each, and the other 290 waited for one. |
| A group forms after its `BEGIN`, and one transaction begins at a time | The median fell from 48 to 34 ms at 7,500 a second, and from 118 to 86 ms at 15,000. One run each. |
| `Open` finds all tables with one query | 60 round trips fewer at each start; computed |

A settled withdrawal with a key takes 826 bytes, 526 after a full vacuum, and 215 after a purge. Without a key, a purge leaves nothing.

## Wrong guesses

- **The delay proxy causes the charges' latency,** because its sleeps hold the scheduler's processors. A process of its own changed nothing measurable. It stays there, so that it cannot.
- **`enable_seqscan = off` keeps a statement on its index.** The first purge of 750,000 charges took 236 s. `convert_from` gives its result the collation `C`, which matches no index, so each batch scanned all
  withdrawal keys. So did each refused charge. A generic plan also sorted the whole label for each batch. It now takes 30 s (`TestPostgreSQL/KeyIndex`).
- **Callers that each wait for their answer show the latency.** They travel through the proofs, the signatures and the database as one convoy. `--rate` schedules the requests instead.

## Tests

`TestBooksBalanceAfterACrashAtEachStep` settles 2,001 outputs and 30 refunds, with one refused payload, under a load of charges. It stops the worker before each distinct statement and after each distinct commit, 65 times in one run.
There it kills the worker, or in a second run crashes PostgreSQL. The loop's older tests run a second time with an outbox, beside callback workers on the same database.

## Left

- The outputs are the last file of a download, and are staged only once their root matches. On a link that limits the verifier, their staging is not hidden. That was not measured.
- A mirror in a local directory is staged after its verification, not during it.
- Closing a network expires all of its pending charges in one transaction.
- With an external payment system, the wallet can pay from a commit that a standby lacks, if the primary restarted while that commit waited. The new primary settles the round again with the same IDs, unless the network forks or is abandoned first.

## Charges at a fixed 30,000 a second

`walletbench --rows 300000 --rate 30000` ran on 16 virtual cores of an idle machine with AVX2, for the back end, PostgreSQL and the delay of 1.5 ms together. Every run kept the rate, and no warm-up is left out.

| Go | Median (ms) | p99 (ms) | CPU seconds of a whole run |
|---|---|---|---|
| One batch of proofs at a time | 48.7, 43.3, 38.0 | 175, 96, 87 | 124, 125, 117 |
| One batch for each four cores (kept) | 31.4, 27.2, 28.0 | 76, 80, 71 | 164, 148, 152 |
| The same with 16 open groups in place of 8, one run | 29.0 | 72 | |

A single batch grew until it filled several cores, and each call waited for two of them. Smaller batches cost more CPU time for each proof. In two runs on a host that withheld much of the CPU time, the kept form had
medians of 64 and 124 ms, and the old one 72 ms under less contention. So the gain needs idle cores.

The goal of a p99 of 50 ms is missed. The guess that the cold start causes the tail was wrong: runs of 30 s in place of 10 gave 87, 97 and 131 ms, with one batch at a time. Six Node.js processes have the same tail,
which points to PostgreSQL, and [a later trace](charge-latency.md) found several causes.
