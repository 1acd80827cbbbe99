# Can anybody create a coin, spend a token twice, or link one to its account?

A language model that had not written the code made this review. It covers the token packages of both SDKs, the example wallet, the issuers' shares, and the payout commits 2604b0ba, f1745a15 and d7501e9d.
The tests use SQLite, PostgreSQL and mock operators. No attempt forged a token. Two paid one twice, two got a device to link one, and one both paid and refunded a charge.

## Defects

Each had a failing test before its fix.

| | Result | How | Fix | Test |
|---|---|---|---|---|
| 1 | A token of 10 was paid twice, in TypeScript. | A driver that returns `bigint`, such as `node:sqlite` with `readBigInts`, made `is_retired !== 0` true. `retireEpoch` then purged the spent tokens of an epoch that stayed valid. | It converts the column. | `token.test.js`, "a driver that returns bigint values" |
| 2 | The example paid 200 coins of 110. | The new back end started while a worker of release 0.4.0 was running. The migration deleted the records in which that worker looks for spent tokens, and it checks the ledger's keys only at its start. | A trigger refuses that release's writes. | `TestWallet/TokensOfRelease040`, and once with the old program itself |
| 3 | The back end got two ciphertexts of one token, in Go. It can sign both, and the repeated output shows the account. | Two calls, such as a resumed withdrawal and a recovery, each loaded the empty storage while the back end said `pending`. TypeScript's `encryptOnce` prevents that. | A device spends a token in one call at a time. | `TestTokenMisuse/*/ConcurrentCallsShareAnAttempt` |
| 4 | A device with intact storage encrypted a paid token again, in both SDKs. That works for an account's whole history. | The app got another network file, and the back end listed old backups as unfinished. An attempt in an unreachable network counted as expired. | The device records each publication. | `FinishedTokenIsNotSentAgain`, and `token.test.js` |
| 5 | Debited withdrawals were neither paid nor refunded. | A wallet with one denomination changed to tokens while charges were pending. Their outputs counted as invalid, and their refunds as expired tokens. | Before its first sale, a token store refuses to open until they are done. | `EarlierWithdrawalsAreNotDropped`, and `token.test.js` |
| 6 | A charge was refunded and then paid, in both SDKs, without tokens. | [A third form](../bugs/restore-to-other-branch.md) of the restore under a running worker: a closed network has no header to compare. | The commit also compares the closed networks. | `TestRolledBackStore/*/Abandonment`, and `payout-recovery.test.js` |

## Promises that the manual overstated

The manual now says what the code does.

- **"Other values make a new withdrawal."** Under one name and two recipients, a withdrawal of 101 after one of 110 debited 1. Both have the same token of 100. The books balance, and a new token would debit a user twice who only corrects the other recipient.
- **A share needs honest entries.** With a `max_round_size` of 80, one issuer sent 70 submissions, and a malicious entry batched 30 more of them. The other issuer's first got `round_full`. This is not fixed.
- **The procedure for stolen keys** could not add an epoch that starts now to a file with future epochs. Found by reading.

## What held

| Attempt | Why it failed | Evidence |
|---|---|---|
| Change each of a payload's 256 bytes | The key fixes the amount, and the input covers serial number and recipient. The 92 copies with other padding have one ID, so one is paid. | `ChangedPaddingAndOtherWallet` |
| The same serial number and recipient under another wallet's key | Another function value | The same |
| Another epoch or denomination; one key for two of them | Each has its own key, and the key files refuse a repeat. | The author's tests |
| One bad member in a batch | There is no combined equation. Each of 315 positions, in three denominations, gave exactly its own verdict, and so did batches of 0 to 139. | Run once |
| Replays by two workers during the purge of their epoch | The retirement commits first, and waits for each reader of the epochs. | `ReplayDuringRetirement` |
| A lost checkpoint, and the token on both branches of a fork | The spent tokens do not depend on a round. | `BothBranchesOfAFork` |
| A worker that stops before its commit | Payment, spent token and totals are one transaction. | `InterruptedPayment` |
| Let a signed submission expire, then spend its token | The wallet's function gets a count, and no refund. | `SpendingAfterExpiry` |
| Repeat a purchase with a higher amount, in a later epoch, or in another encoding | The stored row decides, and an element has one encoding. | The author's tests |
| A back end that answers with another key, epoch or denomination | The proof is checked against the built-in key, and the epoch is sealed in the backup. | The author's tests |
| Use up another issuer's share by naming it, or by repeating its submissions | A named issuer's signature is verified with open admission too, and an ID counts once. | Reading |
| Two debits or a free signature through overlapping groups of charges (f1745a15) | A group takes its accounts and submissions under the mutex, and the primary key decides between processes. | Reading |
| Two payments through eight concurrent ranges (d7501e9d) | A range is deleted in the transaction that pays it, and spent tokens are inserted in one order. | Reading, and the author's tests |

The blinding, the proof and the bulk evaluation follow RFC 9497, whose vectors both SDKs' tests check. Side channels were not measured.

## Limits that remain

- A back end can refuse a purchase, keep its backup, and answer the user's retry in a later epoch with the old key. That is the delay which the manual lists.
- A recovery on empty storage believes the back end, also about tokens that were paid long ago. So does a device about an unfinished token of a network that it can no longer reach.
- Two Go processes that share one storage can still make two ciphertexts. `Storage` has no conditional write, and its comment forbids that use.
- With stolen keys, each concurrent batch can pay an epoch's outstanding amount once. Commit d7501e9d raised that from four to eight ranges for each worker.
- A serial number comes from the text `recipient/name`. So `a/b` with the name `c`, and `a` with `b/c`, share one, which links those two outputs. The tokens of release 0.4.0 need this derivation.

## The changed tests

None became weaker, with one change of behaviour.

| Commit | Change |
|---|---|
| 2604b0ba | One case in each SDK became a function with the same assertions, and has a second caller. |
| f1745a15, d7501e9d, a424b352, 624ff8c6 | No existing test changed. |
| 9da62270, 90a1eddd | A new field in a literal; the package's installation moved to a shared function. |
| cd82b0aa | Only white space and punctuation differ. |
| 7fb0b1ac | The example's tests use the new calls, with the same faults and books. `testNoUnpayableTokenIsSold` no longer expects a worker with wrong keys to be refused before the first sale. It requires that worker to stop at the first round, and the right one to pay the token. |
