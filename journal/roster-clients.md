# Clients across roster changes

A client had one roster for the life of a network: its keys, indexes, threshold, URLs and the health of each operator. [The specification](../docs/spec-rosters.md) now lets all of them change.
The Go side reuses package `protocol`. The TypeScript side was written from the specification, and agreed with all cases of `vectors/roster-changes` on its first run.

## Whom a request asks

| Option | Result |
|---|---|
| One list of operators that changes in place | A request in progress would count refusals against two thresholds, and an index in an error could name either of two operators. |
| The roster of the round, always | After some years, the operators of an old round are gone, and their addresses can belong to anybody. |
| The present roster, always | Between the cutoff and the publication of a roster's last round, two rosters are present. And a joiner copies the archive slowly. |
| An immutable group for each roster, and an order of groups for each request | Chosen. |

A submission goes to the roster of its label. A read goes to the roster after the highest verified header, then to the round's own, then to that of the open round. A batch is split between rosters.
We landed this first with one roster, so the existing tests checked the restructuring alone.

## How a client learns of a change

| Case | What happens |
|---|---|
| An answer names an unknown roster, or a receipt fails for a label that no header determines | The client asks the same operator for its chain, and checks the answer again. So a single request without failover works too, as the monitor's and the load generator's do. |
| Only operators that have left answer | They refuse with a retry hint, or hold a long poll. So a request for an undetermined label also fetches the amendments, after a second or after its failure, and moves on if the roster differs. |
| Every operator of the network file is gone | Only a stored chain or shipped amendments help. |

The second rule applies in every network, because a file does not show that key epochs were turned on later. It costs one refresh in 16 rounds, and only beside a slow or failed request.

## What retired keys could still do

The design asked only to keep the longest chain. That protects the rounds from the change on. But a retired roster can still sign a valid header for one of its own rounds, and clients took three things from any valid header.

| Forgery for an old round | Effect on a client that knows the change | Rule |
|---|---|---|
| A longer list of amendments, with a final round and a successor | The Go client kept the longest list, and would have moved to the thief's network. | A header that is older than the newest change's proof, or than the roster of another verified header, proves no configuration. |
| A next key with a high first label | The Go client appended it to its schedule, and would have encrypted to the thief. | The same |
| An expiry proof by that final round | It is valid for every later label. Only the comparison with other operators stood against a refund. | The same |

With that rule disabled, `TestRetiredRosterCannotRewindClient` fails for all three.

A follower first stored the adopting header as the proof, which left the retired roster 16 rounds to sign. It now replaces that by the roster's last header.

A header that the retired roster signs for a later round is only an invalid answer. If it were a fork, a stale server with old keys could stop every payout worker with one response. It is a fork if the client had
accepted it before it learned of the change. `petrel verify --evidence` accepts that pair, and two conflicting changes, although their rounds are not adjacent.

## Storage

| Option | Result |
|---|---|
| In the payout checkpoint | It changes a stored format, and helps no device. The checkpoint's header already names its roster, so a worker that is shown another history reports a fork. |
| A new storage interface in TypeScript | A device already has a durable store. Its records are never replaced, so the first writer of a change wins, and a second chain shows as a conflict. |
| A directory in Go, the submission store in TypeScript | Chosen. Commands use the state directory by default, and write nothing in a network without changes. |

## Faults that the tests found

- `GetLatestRound` returned the last round of a roster that had been replaced whole. That header names the next roster, which the client had not fetched.
- A TypeScript client with a stored chain and no configuration asked the first roster for the latest round, and took the thief's answer. It now counts the chain's headers as verified.

## Runs with real operators

Five operators with rounds of 2 s rotate their key, replace two operators, rotate again, and then become six with a threshold of four. Only one of the first five stays.
Every 0.3 to 0.5 s a new process sends one payload. Half of the `submit` processes, and all devices, have only the network file. The monitor, a mirror, `outputs` and both verifiers follow throughout.

| | At first | After the changes below |
|---|---|---|
| Failed `submit --wait` | 9 of 589 | 0 of 472 |
| Failed withdrawals of the example wallet | 11 of 775 | 0 of 775 |
| Payloads printed twice, or refused and published | 0 | 0 |

In the last run, the ledger ended with 776 charged, 775 paid and 1 refunded, after a kill of the payout worker. The load generator saw no violation across a change, and a p99 of 1.4 s to a receipt in the roster's first round.

The fake networks had hidden the restart of all operators at once:

| Fault | Change | Rejected |
|---|---|---|
| Every operator refused connections, and a new client treats that as final. | The listening socket stays open across the exec. | Retrying refused connections: it delays every real outage, and each SDK would need it. |
| Then every operator was `recovering`, and a refresh asked only once. | It asks again for 5 s. | The whole retry timeout: one operator of a retired roster could delay each call by a minute. |
| Open requests held the restart for up to 4 s, so the first label expired. | They get 250 ms. | |
| Retired operators answered a late submission with `recovering`, which took 60 s to fail. | They answer `expired`. | |

By mistake we also ran two such networks on three cores. Hundreds of submissions expired. The ledger still ended with 1,209 charged, 690 paid and 519 refunded, and no recipient was paid twice.
