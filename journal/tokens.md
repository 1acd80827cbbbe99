# Blind tokens in both SDKs

## Problem

Amounts needed the tokens of the example wallet: Go only, SQLite only, one statement for each token, and keys that could never change. Without tokens, two wallets on one network both paid every output.
The limits were a payload of 256 bytes, and a third of the time that 750,000 outputs take to settle. That is about 90 µs of CPU time for each token with AVX2, the database included.

## The scheme

One core with AVX-512, on a machine under other load. Each figure is the range of three runs.

| Scheme and library | Bytes | The worker can create coins | Verification in Go | In JavaScript (`@noble/curves`) |
|---|---|---|---|---|
| Blind RSA-2048 (RFC 9474), `crypto/rsa` | 256, so no recipient fits | No | 37 to 40 µs | Not measured |
| Blind BLS12-381, `circl` 1.6.5 | 48 | No | 234 to 317 µs to hash and decode, before any pairing | 3,700 to 4,000 µs for the same |
| The same, `gnark-crypto` 0.19.0, one token | | | 920 to 1,020 µs | |
| The same, 1,000 in one equation | | | 179 to 185 µs | |
| VOPRF with ristretto255 (RFC 9497), `circl` | 64 | Yes | 69 to 71 µs | 1,460 to 1,560 µs |
| **The same, on the kernels of package `group`** | | | **11 µs;** 17 to 24 with AVX2; 79 to 85 with the portable kernel | 11 to 13 µs through the Go program |

BLS is the only one that fits and keeps the coining key from the worker. Even batched, it takes twice the whole budget, and one forged token in each batch forces a search. No RFC has vectors for its blind form.
The VOPRF also keeps the example's stored tokens valid. A worker that is taken over can credit any account in its database anyway, and [the totals](#the-tables) bound what stolen keys can take.

A token is a hash of `k·H(x)`, so no equation covers many of them. With the point itself in the payload, one multi-scalar multiplication would check a batch. That is no longer the RFC's scheme, needs the same search, and would save
at most the 8 µs of `MultiplyByKeys`. The vectors of the RFC cover the blinding, the proof and the bulk code, which a second test compares with `circl`.
The tests read the vectors from that module. They first read a file that only one machine had, and failed on a fresh checkout.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the worker find a token's key? | It tries each valid epoch, the latest first. | A key ID in the payload. It would show everybody which wallet an output belongs to, and so undo the larger anonymity set. A hint that the public key masks is public too. |
| How does a device learn new keys? | They are built into the app, with start times, and its own clock selects one. | From the back end, which could tag a user. Through the mix: the back end could publish several sets, and only a device that reads whole rounds would notice. |
| A repeated request in a later epoch | The blinded element is the same in all epochs, and names the purchase. The answer uses the epoch of the debit, and returns that request's backup, in which the device has sealed its choice. | An epoch number from the back end: it could claim an old epoch for one user. A blind for each epoch: a device without its storage would pay again. |
| When does an epoch end? | When the wallet retires it, and names the most coins that may be lost. | An expiry time, which destroys coins by default. A refund of purchases without a published submission: a user can send a token of 100 under the signature for a token of 1, and collect both. |
| What stays of a retired epoch? | Each purchase without its backup | Nothing. A device that resumed an old withdrawal would be debited and paid again. |
| Rare combinations | One recipient for each token, unless the app opts out | Random splits. One recipient still shows the sum. |
| One live submission for a purchase | The store's withdrawal keys, which already survive a purge | The example's own pointer to the last charge |
| The device's interface to the back end | One request type, with refusals as values | Four routes, and errors that each wallet must carry across HTTP |
| Where are tokens checked? | In a wrapper of the wallet's function, in the transaction that takes a range out of the outbox | While staging. It would hide the time on an idle machine, but needs verdicts in the staged rows, and a second way for the ranges that are not staged. |

**A false expiry is an attack that the example missed.** A back end says that a published submission has expired, the device encrypts the token again, and the only repeated token of the next round is that user's.
The back end can also sign the first ciphertext itself, while it says `unknown`. So a device replaces an attempt only with the operators' proof. After the loss of its storage it has no ID to ask about, and that gap stays.

## The tables

| Table | Row | Bytes in PostgreSQL |
|---|---|---|
| `petrel_token_epochs` | An epoch that has sold a token, with the hash of its public keys | |
| `petrel_token_totals` | One of 64 shards of an epoch's sold and paid coins. Each transaction adds to a random one, as its last statement. | |
| `petrel_token_purchases` | Blinded element, account, epoch, amount and backup | 755 |
| `petrel_spent_tokens` | Epoch, and the first 16 bytes of the token | 125 |

- **Only an epoch with a row is paid, and a worker that lacks its keys pays nothing.** Otherwise a worker with an old file would take new tokens for another wallet's, and drop them for good. The first sale writes the row, so a start with the wrong file leaves nothing to repair.
- **Such an error must not count as a refusal.** The outbox would split all ranges, and search each for the bad payment. `ErrPaymentsSuspended` keeps a batch whole.
- **Retirement takes an exclusive lock on the table of epochs,** which every sale, signature and payment reads first. So no payment that saw the epoch valid can insert a token after its purge.
- **An epoch stops before it pays more than it has sold.** The check reads the totals at the start of a batch, so each concurrent batch can pass once. An exact check would serialize all payments on one row.
- With `UsesTokens`, the store does not record other wallets' inputs. It did that in one transaction, which was meant for rare exceptions.

## Measurements

`walletbench --rows 750000 --round-duration 145s --tokens --spent-tokens 3000000 --worker go,typescript --repeat 3 --database-delay 1.1ms` ran on an idle machine with 32 virtual cores and AVX2, with nine operators and PostgreSQL 1.8 ms away.
All four workers settled the same round in turn, on copies of one database. The TypeScript ones ran on Node.js 20.

| Seconds, in three runs | Payable | All paid | Every outcome recorded | Tokens add, until all are paid | Until both have ended |
|---|---|---|---|---|---|
| Go | 14.2, 12.6, 12.3 | 15.7, 14.2, 13.8 | 19.6, 17.8, 17.2 | | |
| Go with tokens | 13.7, 13.0, 12.5 | 20.1, 19.1, 18.6 | 20.6, 19.7, 19.0 | 28, 35, 35% | 5, 11, 11% |
| TypeScript | 15.6, 16.2, 15.3 | 18.9, 19.2, 18.4 | 22.5, 22.5, 21.4 | | |
| TypeScript with tokens | 15.2, 15.4, 15.7 | 25.8, 26.2, 26.7 | 23.3, 23.4, 23.8 | 36, 36, 45% | 15, 16, 25% |

So the whole settlement stays within a third, but the time until the last payment does not. Verification spreads over all 32 cores, and the payments over eight connections. With four connections, Go took 11.6 s
from the commit to the last payment, in one run with five operators. With eight it takes 6.1 to 6.5 s. TypeScript takes 10.6 to 11.0 s, probably limited by its one thread. On another machine, its process used 11 to 14 µs a row with tokens and 5 to 6 without, and no function stood out.

On three cores with AVX-512, the payments alone cost 2.6 to 3.1 µs of CPU time a row without tokens, and 21 to 27 with them: 12 to 15 in the worker, and the rest in PostgreSQL. That is 14 to 18 core-seconds more for 750,000 outputs.

A purchase takes a transaction of its own and 310 µs for its proof. Three cores that also ran PostgreSQL sold 1,300 to 2,700 a second to 32 callers, in six runs. In Node.js the proof takes 6 ms, or 0.5 ms through the Go program.

## Wrong guesses

- **The statement for the spent tokens can be made much cheaper.** With 3,000,000 rows in the table it took 11.9 and 14.6 µs a row. Without `RETURNING` it took 12.7 and 14.6, with a key of one column 12.2 and 11.3, and with two integers 12.6 and 11.0.
  A plain `INSERT` took 9.7 and 10.4, but any user could force its fallback in each range. Parsing the JSON is 1 µs. Nothing was changed.
- **A purge can repeat `DELETE … LIMIT`.** Each batch passed the index entries of all earlier ones. A million tokens took 19 s, and take 5 s with a cursor.

## Tests

`token-wallets.test.js` runs the Go example and a TypeScript wallet, from a package outside the checkout, on three operators. Each wallet serves devices in Go, Node.js and Chromium, half of which lose a signature and stay away until it has expired.
The keys change while tokens are unspent, and a server is killed about every second. In one run, 24 withdrawals took 54 runs of devices, with 17 kills and 12 expiries, and both ledgers held exactly their own 27 payments.
The fixtures in `testdata` come from the example of release 0.4.0. [A review](reviews/tokens.md) found five defects of the tokens that these tests had missed, two of which paid a token twice.

## Left

- Purchases share no transactions, unlike charges. A wallet that sells over about 500 a second for each core needs that, and a debit function for groups.
- All epochs have the same denominations, because a resumed withdrawal must split into the same tokens.
- A recipient has at most 64 bytes.
