# Intake and the input list on a pool

## Problem

With the mixer on workers, every submission still entered, stayed on and left the coordinator. For 6,000,000 rows on four machines with 2 Gbit/s each, by calculation:

| Work at the coordinator | Bytes a row | Cost |
|---|---|---|
| Sending the input list after the cutoff | 240, and 24 for the keys of the weights | 6.3 s of its link, during the cascade |
| An entry's eight copies of its clients' batches | 4,400 for each of its rows | Its whole link at 56,000 a second, before receipts |
| Bodies in its memory, and the submissions file on its disk | 550 each | 3.3 GB each |

## The input list: an ID predicts its owner

| Option | Link time after the cutoff |
|---|---|
| The coordinator sends each range its rows | 6.3 s at the coordinator |
| Each batch's holder sends its rows to their owners | 1.4 s at each worker for the columns, and 1 s more for the rest |
| Each submission goes to its predicted owner during intake (built) | 0.15 s at the coordinator, for 8 bytes a row |

Rows are sorted by ID, and a range is the same fraction of each eighth of the list. So the top bits of an ID's hash name its owner, whatever the size of the round. `TestIDsPredictMostOwners` measures the rest, for 100,000 rows on four workers:

| Late rows of the previous label | Rows that move after the cutoff |
|---|---|
| None | 2.8%, which falls with the square root of the size |
| 1% | 14.5% |
| 50% | 75%, as without a prediction |

Late rows come first and shift all others by an amount that depends on the final size. Guessing that size was not built. Moved rows arrive whole before the first column is written, so the last case delays the cascade by about 2.5 s.

Workers were to share the seed of the weighted sum. That is unnecessary: the hint check uses a row's weight only in the row's own range. Each worker draws its own seed, and no secret crosses the LAN. Copies of a
submission have one ID and so one worker, which therefore still uses each weight once.

The cache is keyed by body hash, and opening a list asks each worker what it lacks. A first draft numbered the batches at the coordinator and tracked each eviction there, which allowed only one sender.

## Where bodies are durable

| Option | LAN bytes a row at the coordinator | A lost worker |
|---|---|---|
| Only on the coordinator, with workers as a cache and as relays | About 600, before the cutoff | Affects no receipt |
| On two workers (built) | 87, measured | Needs a copy, and an abstention if both are lost |

The first would have carried 100,000 a second by calculation, and was the first plan, for its simplicity. It caps a pool at one machine's link and disk, however many workers it has. It remains as the fallback of every
failure: what reaches the coordinator is stored there, as in a single process.

The 87 bytes, [since lowered](#the-coordinators-bytes-across-a-cutoff), are sent plus received, from `TestCoordinatorMovesUnder100BytesARow`: 24,000 rows on three operators with two workers, from the first submission to publication. A peer's row costs its ID of 40 bytes and its
location of 8. An own row's ID crosses twice, and own rows are a third there. The rest does not grow with the rows. The digests that let a copy skip verification would have cost 32 more, so a copy of a worker's submission is verified again.

Making the predicted owner the second holder would save 550 LAN bytes a row among the workers. A batch would then survive the loss of its first holder only while all other workers do, so it was not built.

### No record names the holders

The design had them in each header record, to be checked when a worker connects. Every copy would then rewrite a record, and an old disk needs the listing anyway. So a header only says that its body is elsewhere.

It also had the operator record a loss of data, and forget the header, once both holders lack a body. Keeping the header is simpler and promises more. The operator abstains exactly as after a loss, but only until a worker returns, a peer supplies
the body, or the label's rounds are published. A worker that is merely slow to start never causes a recorded loss, which at five operators would halt the network.

An operator abstains in every gap between two layouts too, because it cannot know yet what the next one has. A failure that is not yet detected is like a crash just after an ack.

### Clients at workers

A worker handles only the usual case, a new submission, in four calls for each batch. It forwards a copy whole, and the coordinator's `Submit` answers it. The rules for copies, which include asking for acks again and moving a submission
into another lane, therefore exist once. One call for each request was rejected, because receipts would cross the coordinator's link at 800 bytes each.

At first the coordinator and its workers shared only the queues and the verification. Each had its own pass from submissions to batches, because a single process keeps one sync for header
and body. The two drifted apart: only a worker refused a full label before verifying, and only the coordinator cut a batch to the room in transit.

There is now one pass, in `batcher.go`, and one function that signs. A process says where a body is synced by returning its holders. With none, the body stays attached to the request for its
header, and the machine stores both in one commit. So the records are as before, and old data directories need no migration. A batch that no longer fits its screening returns to the queue, which
replaced forwarding it to the coordinator. A separate file for the in-process worker's bodies was rejected: it would add a sync to every receipt of the default operator.

Three operators without workers and the load generator shared four cores, for 4 s each, with the two builds in turn. An earlier series beside a compiler was discarded.

| Submissions a second | Build | Median, ms | p99, ms |
|---|---|---|---|
| 40 | Two passes (9907aaf) | 9, 10, 9 | 29, 29, 30 |
| | One pass (4401363) | 9, 11, 10 | 29, 27, 25 |
| 2,000 | Two passes | 43, 37, 34 | 82, 120, 78 |
| | One pass | 33, 32, 38 | 89, 71, 93 |

A worker stores a peer's batch before the machine applies the quotas. Asking first would cost a round trip and state at the coordinator. Instead each worker takes at most twice its share of a source's quota, and only from that source itself.

## Between operators

Each batch is one HTTP/2 request to the next of the peer's workers. A sender reads the peer's announcement once a second while it has batches, and uses a layout only after an empty request to each endpoint has succeeded. Until then, and after
any failure, frames go to the peer's coordinator. So a batch after an idle period waits for no handshake with a worker, and a firewall that blocks the workers costs only the offloading.

## The coordinator's bytes across a cutoff

With a load that crossed a cutoff, the coordinator moved 106 to 186 LAN bytes a row, against 76 within one round. We guessed that late submissions were evicted from the workers' caches.
A temporary log line for each call showed that to be wrong. These are bytes for each of 24,000 rows, on three operators with two workers:

| Cause | Before | Change |
|---|---|---|
| After 3 s without a batch, or a refused one, a sender had no route to the peer's workers for up to a second. The coordinator took those batches and distributed them, at 9 bytes a row for each. | 20 to 39 | Workers maintain their routes while idle, and a broken one is tried again after 50 ms. |
| On one core, a batch waited so long for its verification that a peer fetched it. The reply crossed both coordinators. | 35 for sending | The holder sends the reply to the peer's workers. |
| Each report of a worker, 20 a second during a round, repeated all peers' addresses and its field names. | 8 on four cores, and 22 to 26 on one | Only changes, and an array: about half |
| The workers' traces in JSON | 2, and 8 to 11 on one core | Compressed: under half |
| Each ID repeated its label. | 51.5 | Runs with one label: 43 |

The test has its rounds of 20 s again. It now also waits with the second half of its load until 0.3 s before the cutoff, since a fast machine did not cross it.
It then measured 73.0 and 74.5 bytes on two cores, and 77.4 on four saturated ones. It was not repeated on one core, where it had given 137 and 174.

A batch beyond its source's quota is stored only after its child, so replies that overtake each other could slow a fetch from a flooded label. The requester therefore says whether it allows any order.
A worker now takes a batch from any peer, and charges the sender's quota and not the source's. The old rule refused relayed batches to protect the source's quota; the replaced test checks that protection directly.

Rows that no cache has, as after the loss of a worker, went from their holder through the coordinator to their owner: 1,100 bytes a row by calculation, or 26 s of its link for 6,000,000 rows.
The holder now gets one byte for each row's owner, and sends them itself.

## Time to a receipt

Three operators and the load generator shared three cores and one disk, with single submissions for 8 s. Other programs loaded the machine, so these are single runs that show only the order of magnitude.

| Submissions a second | Operators | Median | p99 |
|---|---|---|---|
| 40 | Single processes | 10 ms | 52 ms |
| | Two workers each, with clients at the workers | 20 ms | 41 ms |
| 1,000 | Release 0.4.0 | 28 ms | 90 ms |
| | Single processes | 28 ms | 69 ms |
| | Two workers each, with clients at the coordinators | 87 ms | 186 ms |
| | With clients at the workers, two runs | 142 and 176 ms | 420 and 557 ms |

A receipt from a pool takes twice the syncs, and its nine processes nearly filled the three cores. At first each worker made a batch every 4 ms, as a single process does, which multiplies the lane's batches and can exhaust its quota.
The interval now grows with the pool, and the four streams that write to a worker's disk share their syncs. Neither change was measured by itself.

## The default operator

`petrel demo --submissions 10000` on three loaded cores took 9.2, 8.9 and 8.5 s from the cutoff, alternating with 8.5, 7.7 and 9.4 s for release 0.4.0. The first of ours had six shuffles, and the others nine.
That build also has every other change since the release, and the noise exceeds the difference.

## Not done

- Nothing here has run on separate machines, so the link times above are calculated, and 100,000 submissions a second are not measured.
- In a label with a flood, replies to fetches and uncached batches pass through the coordinator.
- A flood of copies at the workers still reaches the coordinator, which [no longer verifies them](pool-scaling.md#retries).
- The link scheduler does not see the backlog of batches that go to workers. Only the lane's wait for acks then makes an entry refuse.
- If a worker fails between a header's sync and its broadcast, peers fetch that batch, which stalls the lane for up to a second. The second holder does not send it.
- Workers serve no TLS.
