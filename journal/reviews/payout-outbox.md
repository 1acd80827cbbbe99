# Review of the payout outbox

A model that wrote none of [the outbox](../payout-outbox.md) tried to get a double payment, a lost payment, or a payment with a refund, in both SDKs.
Staging, the commit, expiry and the payer gave none. Two faults lay in the handling of a charge's account.

| Finding | State |
|---|---|
| [Go ignored a refusal under an unknown key](../bugs/unmatched-refusal-skips-debit.md), and so confirmed a charge without a debit | Fixed |
| [A SQLite file in UTF-16 changed every account](../bugs/utf16-sqlite-changes-accounts.md), so refunds went to other names | Refused at the start |
| A wallet that changes back to a callback pays nothing of what is left in the outbox | The manual says so. No error or metric of that worker does. |

## What ran

All runs used real SQLite and PostgreSQL, and compared the ledger's entries with the submissions that were sent.

**`TestBooksBalanceUnderContention`** is new. Two workers with an outbox, one with a callback, two payers, a purge without retention and lookups share a store, and are cancelled at random moments.
The payers refuse a third of their batches after writing them. Two back ends receive each charge, together with a rival that has the same withdrawal key. The network hands over to a successor.
Uncharged inputs are allowed, so only the checkpoint prevents a second payment. It passed over 15 times on each database, and twice with the race detector.
Without the comparison of `sequence`, it finds 165 payments in place of 90.

**Mixed releases and languages,** in a temporary variant with twelve rounds, two of them of two ranges. A Go worker built from 0.4.0 started alone. Two Node.js workers with the native verifier,
which also paid and purged, and a new Go worker joined it. The three processes were killed every 0.7 to 4.2 s. Eleven runs balanced, with 65 kills. The old worker stopped
at the checkpoint's version in six of its starts. The old worker settled most rounds, and the Node.js ones settled 29 rounds and paid 35 batches.

The authors' Go tests passed too. They crash the worker and the database at each step, and cover a false transcript, a fork after staging, lost ranges and the stores of earlier releases.

## What was only read

| Suspicion | Why it fails |
|---|---|
| An operator replaces the lists between the check of their roots and their staging | No range of a downloaded file is written twice, and another offer gets a new file. |
| Rows of a false transcript stay after a valid one arrives | Both match the header's roots, so they have the same bytes. |
| A range is paid again after a commit whose answer was lost | The split deletes it by its key, which waits for that commit. |
| A charge expires between its staging and the commit | Only an abandonment can do that, and it changes `sequence`. |
| A round repeats an input of the previous one while that is still `pending` | Every worker records the previous inputs before it stages. |
| A purge frees a withdrawal key during a repeat | Both lock the key's row, and the purge moves the key and deletes the charge in one transaction. |
| An abandonment by 0.3.0 or 0.4.0 refunds unrecorded inputs | Both releases check the version there, in both languages. |
| A huge label breaks the cast in the query for expiry | A parsed label is below 2^53. |

Not tried: a failover to a standby during a settlement, a back end of 0.4.0 beside the new workers, and rounds of over 2,001 rows.

## Second review

Another model, which had written none of the store, tried again with restores, failovers and stale workers.

| Finding | State |
|---|---|
| [After a restore, another worker's ranges hid a lost charge](../bugs/other-workers-ranges-hide-lost-charge.md). Run: two payments and the outcome `expired`, on both databases. | Fixed in both SDKs |
| The Go loop dropped an error of the staging, finished the verification, and staged again. A lasting fault showed only then, and a short one never. | Fixed: it ends the loop at once, as in TypeScript |
| The rollback guard stops the loop, but not `RunPayments`, which pays a restored outbox again. That is right for balances in the same database. Another system needs its idempotency keys. Read only. | The procedure now says so |

`TestBooksBalanceAfterACrashAtEachStep/primary` is new. At each step it stops the synchronous standby, waits until a commit of the primary waits for it, deletes the primary, promotes the standby and copies a new one.
The books balanced after 66 failovers during 1,979 charges. With 20,001 payments and 10,500 refunds, each of the three victims failed 71 times during about 15,000 charges, and they balanced too.

| Suspicion, only read | Why it fails |
|---|---|
| A device repeats a purged charge | Its row is inserted, but the label is closed, so it is refused and deleted before the debit. |
| A refused charge takes over a withdrawal key and then frees it | It takes only the key of an expired charge. |
| A charge is added between the staging and the commit of an allowed uncharged input | The commit's upsert waits for it, and marks it published. |
| After a restore, an abandonment gives the checkpoint a stale worker's `sequence` | The guard compares the consumed round as well. |

The review also suspected [a restore together with a fork and `AllowUnchargedInputs`](../bugs/restore-to-other-branch.md). That was later reproduced and fixed.
