# Leads on wallets and payouts

Model testers left these suspicions about release 0.3.0. "Ran" means that a test or a reproduction showed the result, and "read" that only the code was examined.

| Lead | Result | How |
|---|---|---|
| `wallet keygen` cannot be rerun after a kill | [Fixed](../bugs/example-wallet-reruns.md) | Ran |
| `wallet recover` with one `-id` and two amounts | [Fixed](../bugs/example-wallet-reruns.md). Both tokens are debited and paid; the guide no longer says that the second is refused. | Ran |
| A successor without a pending charge cannot be abandoned | [Fixed](../bugs/unused-successor-cannot-be-abandoned.md) | Ran |
| A false file from a quorum ends followers | [Fixed](../bugs/damaged-download-ends-follower.md) for unsigned bytes. Signed invalid transcripts from a quorum still end them, which needs five faults. | Ran |
| A SOCKS handshake has no timeout | [Fixed](../bugs/socks-handshake-never-ends.md) | Ran, with a mock proxy |
| `pg` has no keepalive | [Fixed](../bugs/deadlock-ends-worker.md) | Ran, without a failed host |
| `Commit` does not retry a deadlock | [Fixed](../bugs/deadlock-ends-worker.md) | Ran |
| In Go on PostgreSQL, an ignored encoding error does not fail the transaction | True, as in 0.3.0: the statement never reaches the server, and `*sql.Tx` offers no way to see it. The transaction stays atomic, and the guide now says so. | Read |
| The payout loop ignores `SignaturesOnly` | Intended: the issuers are proved by the transcript, so it checks more, never less. `payout.Options` now says so. | Ran |
| `encrypt` signs with a revoked key that the network file lists | Intended and documented: the command is offline. The operators refuse the submission, and `issuer authorize` and `submit` ask for amendments. | Read |
| `outputs --trusted-issuer` passes an empty round that accepts another issuer | Harmless: it prints nothing, and fails at the first round with outputs. | Read |
| Labels 1 and 2 are authorized before a successor opens | Bounded to those two labels. The store refuses the charge until a handover names the network, and then settles it there. | Read |
| One false successor file ends the wait for honest ones | Fixed earlier: only a quorum of equal files ends it. | Read |
| `outputs --state --round N --follow` does not wait | [Fixed earlier](../bugs/outputs-state-fails-after-handover.md) | Read |
| A kill leaves an empty file in `TMPDIR` | [Fixed earlier](../bugs/small-wrong-reports.md) on Linux | Read |
| A paused PostgreSQL worker, and asynchronous commits, in both SDKs | Fixed earlier: [worker](../bugs/postgres-lost-worker-blocks-wallet.md), [commits](../bugs/postgres-asynchronous-commit-loses-charges.md) | Ran |
| `expired` can become `pending` on PostgreSQL | [Fixed earlier](../bugs/postgres-expired-then-charged.md) | Ran |
| A charge for a listed successor that no amendment names | [Fixed earlier](../bugs/unnamed-successor-charge-never-settles.md) | Ran |
| A lone surrogate in an account | [Fixed earlier](../bugs/refund-names-another-account.md) | Ran |
| A client never returns to the URLs of its file | [Fixed earlier](../bugs/client-never-retries-file-urls.md) | Read |
| `lookup` with the old file calls an ID of a never-approved successor expired | [Open](../bugs/lookup-misses-unapproved-successor.md): nothing links the two, and `--successor` finds the ID. A successor of 0.4.0 takes no submission without the handover. | Ran, with operators of 0.3.0 |
| A resumed `submit` does not fetch amendments | Fixed earlier: it does before it sends | Read |
| A receipt with two IDs; `NO_PROXY` suffixes that match an address | Fixed earlier: [receipts](../bugs/receipt-with-two-ids.md), [proxies](../bugs/no-proxy-suffix-matches-address.md) | Read |
| `--state` as a symbolic link, `--again` over another file, and `--encrypted` with the old network file | Fixed earlier: [links](../bugs/state-symlink-publishes-twice.md), [other files](../bugs/again-overwrites-other-file.md), [successors](../bugs/encrypted-submit-ignores-successor.md) | Read |
| A bad line refuses a whole batch | Fixed earlier: [base64](../bugs/http-limit-deviations.md), [NUL bytes](../bugs/nul-line-refuses-batch.md) | Read |

## Moves and handovers

The commands that use a network, `petrel-verify`, and the calls and payout loops of both SDKs ran against 21 chains of one to three networks, with each network's file. The operators were the real HTTP server over test rounds.
In eleven chains, two of each network's three operators had moved. The old operators were running, gone, or replaced by successor files, a mirror or reused URLs.
That found two bugs, in [Go](../bugs/lookup-needs-old-operators.md) and in [TypeScript](../bugs/predecessor-lost-after-move.md). After the fixes, all 1,902 cases passed. `TestCommandsFollowMovesAndHandovers` keeps the hardest chain for the commands.

A new store whose `After` is in a successor needs that successor's file, and says so. The example wallet has no flag for a mirror or a successor, so it needs the new file once the old operators are gone.

## Failed statements

The tests of the stores failed each statement of one charge, one round and one abandonment, and on SQLite in Go only without the commit hook. They now also cover that hook, opening a store, withdrawal keys, repeated charges,
outcomes, uncharged inputs and a network's end, in both SDKs and on both databases. In Go a commit fails too, and both ledger examples get faults in `charge` and `abandon`.
None of those stored anything. A [full SQLite database in a round of `SetAsideRounds`](../bugs/full-sqlite-sets-output-aside.md) did.
