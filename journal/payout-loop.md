# The payout loop

A trial wallet with its own SQLite ledger lost nothing with 0.2.0, but it had to write the code that decides payments and refunds. It also had no way to
release its customers' money from a dead network. The loop puts that code into both SDKs.

The invariant: a charge leaves `pending` once, in the transaction that moves the checkpoint past it, and the checkpoint only extends one chain of headers.

## The storage interface

| Option | Verdict |
|---|---|
| `Load`, `ListPending`, `Commit(settlement)` | Rejected on paper. Every store would have to write the compare-and-swap itself, and a charge added between the last two calls of a closing commit would stay pending for ever. |
| A back end that polls the worker's database, as in the 0.2.0 example | Removed. It needs a second cursor and a second download of the input IDs, and an abandonment could not refuse new charges atomically. |
| `Commit(settle)`, where `settle` is a pure function of the stored checkpoint and the pending charges | Chosen. The store supplies a lock and a transaction, and decides nothing. |

## Races

| Race | Answer | Subtest of `TestPayoutLoop` |
|---|---|---|
| A charge arrives after both of its rounds | It is refused. Label `L` is still accepted after round `L`, because `L+1` can publish it. | `ChargeLifecycle` |
| A charge commits while its last round commits | Its signature was not released, so it is in no round. Each settlement expires all older labels, so the next one refunds it. PostgreSQL therefore needs no lock here. | `ChargeLifecycle` has the case just before the commit. |
| A charge commits while the network closes | No later round exists, so this commit alone locks the table of charges. | `ChargeDuringAbandonment` |
| Two workers; a worker and `Abandon` | The checkpoint has a sequence number. The loser reloads it. | `ConcurrentWorkers`, `AbandonmentDuringARound` |
| A commit whose outcome is unknown | The loop returns the error, and the next run reads what was stored. | `FailedCommits` |
| Labels around a handover | A charge names its network. Closing expires all charges of that network, and no others. | `Handover` |
| A successor that is an earlier network, or the network itself | The checkpoint keeps every closed network. | `ClosedSuccessor` |

The first idea for PostgreSQL was `SELECT … FOR SHARE` on the checkpoint in every charge. That would stop authorizations during each round's payments, so it was not built.

## Wrong guesses

- **`FollowRounds` can decide where a network ends.** It believes the longest list of amendments under any signed header. A second chain with a closing amendment would have
  refunded the charges of the real one. Only the consumed header's configuration hash closes a network now (`HandoverOfAnotherChain`).
- **Checking the link of the next header finds a fork.** A forked network usually halts, so that header never comes. The loop compares its stored header at each start.
- **Pinned issuers suffice.** They do not stop a stolen issuer key, or a worker that starts on an empty database and pays every round again. An input without a charge
  stops the loop by default. Reporting it after the payment, as the 0.2.0 example did, was rejected.
- **`busy_timeout` covers every SQLite statement.** Of 180 processes that opened new files three at a time, 21 failed while switching to write-ahead logging. The example now takes a file lock.

## `outputs --state`

Printing and saving cannot be atomic. Saving first can lose a round, and printing first repeats it. If a fork follows the crash, the repeat could even carry other IDs.
So the command saves the header that it is about to print, prints, and then saves the checkpoint. A repeat has the same IDs, or fails as a fork.

## Measurements

These ran on a shared machine with eight cores under other load, so the times are upper bounds.

| Store, in Go, three runs each | Charges a second, 16 at a time | Settling 60,000 charges, without the wallet's own writes |
|---|---|---|
| SQLite with write-ahead logging | 1,952, 1,536, 1,559 | 0.9, 1.0, 1.1 s |
| PostgreSQL on a Unix socket | 7,032, 7,706, 8,395 | 1.6, 1.4, 1.3 s |

Each program then ran once with 10,000 withdrawals, by the commands in `docs/testing.md`. Every account ended with exactly the expected entries.

| Program | Operators | Paid | Refunded | Kills | Time |
|---|---|---|---|---|---|
| `examples/ledger` | The real API, with rounds published by the test | 6,400 | 3,600 | 56 | 18 s |
| `ledger.js`, installed from `npm pack` | The same, under the input-set rule of 0.2.0 | 6,400 | 3,600 | 116 | 172 s |
| `examples/wallet` with one denomination and one attempt | Three processes | 8,970 | 735; 295 more expired uncharged | 137, and 6,028 device crashes | 120 s |

Six guards of the Go loop and store were removed one at a time. The tests caught four. The shared lock of a new charge survived, because the test paused after the `INSERT`,
which takes the same lock; it now pauses before. The link check in `appendRound` survives, because the client's own log of headers finds the same fork.
