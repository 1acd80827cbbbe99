# The client, the commands and the load generator

## An expiry proof from the wrong network

An ID names no network, and labels restart at 1 in a successor. `submit` follows a handover, but `lookup` with the same
network file proved the new ID absent from the old network and said `expired`. A wallet would have refunded a published
withdrawal.

| Option | Verdict |
|---|---|
| Put the network ID into the submission ID's text | Only reasoned about. The form `LABEL-HEX` is a fixed interface. |
| Refuse every lookup on a closed network | Only reasoned about. The last rounds' submissions could never be refunded. |
| Let the successor's verdict replace `expired` | Built. |

The absence proof of an early label predates the closing amendment, so the client must fetch the amendments, and one lying
operator could hide them. `expired` therefore needs answers from a quorum, or one header so recent that no later amendment
can be in force. The price is one more round trip for each expiry. An old ID whose label the successor has open also reads
`pending` again for a few rounds, which errs on the safe side.

## Time and memory of the commands

`scripts/time-commands.sh`, one run, three operators on the same shared 8-core AMD EPYC. The load average exceeded 100
for most of the larger run, so its wall times are left out.

| Command | 1 item, wall | 60,000 items, CPU | Peak RSS |
|---|---|---|---|
| `encrypt` | 0.03 s | 4.4 s | 174 MiB |
| `issuer authorize` | 0.03 s | 3.6 s | 207 MiB |
| `submit` | 0.09 s | 10.5 s | 296 MiB |
| `submit`, rerun | 0.03 s | 2.4 s | 265 MiB |
| `receipt verify` | 0.02 s | 2.0 s | 109 MiB |
| `lookup` | 0.04 s | 0.6 s | 57 MiB |
| `outputs` | 0.03 s | 0.9 s | 105 MiB |
| `export` | 0.13 s | 1.4 s | 28 MiB |
| `verify --transcript` | 0.11 s | 10.8 s | 399 MiB |

`submit` holds every submission and receipt, because it syncs all ciphertexts before it sends any and prints in input
order. After this run, the receipts of one batch were made to share their acks. That gain was not measured.

## `submit` at 600,000

Release 0.1.0 took 49 s and 2.3 GiB on the reference cluster. It held the ciphertexts four times while it wrote the state file, kept them
beside the receipts, and had 8,192 submissions in flight, which at 0.4 s a batch is 20,000 a second.

The state file is now streamed, a batch's acks are saved once, finished submissions are freed, and a large input lowers `GOGC` to 25.
One run each, three 0.1.0 operators on the same 8-core machine, `GOMAXPROCS=2`. The load average was 45 to 120, so the wall times say nothing:

| Client | Peak RSS | State file | CPU | Wall |
|---|---|---|---|---|
| 0.1.0 | 1,880 MiB | 741 MiB | 94 s | 151 s |
| Now | 746 MiB | 528 MiB | 96 s | 181 s |

The changes were not measured one by one. The guess that fewer copies would also save CPU time was wrong. A profile at 120,000 shows 39% in
encryption, 19% in Ed25519 signing, 15% in parsing responses and 6% in printing. On eight cores that is a floor of about 12 s.

| Option for the rest | Outcome |
|---|---|
| A larger fixed window | Only reasoned about. It would queue for many seconds at slow operators. |
| A window of 16 to 54 batches that follows latency | Built. |
| Send while later chunks are encrypted | Only reasoned about. A truncated state file would look like an unfinished one, and sent payloads would be encrypted anew. |

## The hedging budget

200 concurrent calls to nine operators that do not answer made 1,800 requests. With at most eight requests hedging at a time they make 264. A
token bucket was only reasoned about: with four frozen operators its tokens go to different requests, and none reaches the fifth operator.
Leaving an operator that has failed and answers nothing needs no slot, so the first successful hedge frees all other calls.

## Leaving a faulty entry

With a frozen entry, the receipt p99 was 821 ms. The budget of eight hedges was the suspect, but the delay mattered too: no request left before
400 ms or three average latencies, and new requests kept going to that entry until a hedge had won. Three changes were measured together:

- The delay is 1.25 times the upper quartile of that entry's latencies over 16 s. A moving average would follow a growing queue and never fire.
- Receipts earn credit for hedges beyond the eight, which remain, so four frozen operators are still passed. In virtual time, with every operator slow, hedges add 10%.
- An entry that many hedges overtake is suspended for 30 s, because a throttled one passes every probe.

Receipt p99 on nine machines at 3,000 a second for 20 s, with over 40% at the faulty entry, one round each. Only the last row's builds ran on the same hosts.

| Entry | 0.2.0 | Now |
|---|---|---|
| Healthy | Not run | 176 ms |
| Killed 8 s before the cutoff | Not run | 226 ms |
| Frozen 8 s before the cutoff | 821 ms | 280 ms |
| A tenth of the CPU from the start | 1,973 ms | 597 ms |

The last row misses 450 ms, and a stall of the cluster's links may have disturbed it. A new client has neither latencies nor credit, and each late
answer brought the load back. A denied hedge now suspends the entry for one hedge delay. That was measured only in virtual time, where it took the p99 from
2,040 to 976 ms. The rest are the requests of the first 400 ms.

## Commands at 600,000 in release 0.3.0

Of the 111 core-seconds of `submit`, encryption takes 42, signing 22 and parsing responses 15, and the operators limit the sending. Two serial steps were changed,
both timed on a busy machine. Doubling the payload buffer took reading the input from 2.5, 2.1 and 2.6 s to 1.7, 1.6 and 2.2 s. Decoding saved
receipts on all cores took one rerun from 17.4 to 14.9 s. Neither shows beside the differences between hosts: `submit` took 34 s on the reference cluster.

A timeline on the reference cluster then showed that one core worked alone for a third of that time. Fresh pages cost about 4 ms a megabyte there.
One run before and two after, in seconds. They did not alternate, and the last was on other hosts.

| Step of `submit` | Before | After | Change |
|---|---|---|---|
| Reading payloads | 3.8 | 0.6, 0.8 | The buffer is sized from the file, and lines are split with `IndexByte`. |
| Encrypting, signing and saving | 10.2 | 8.8, 9.4 | The state file is written during encryption, and its header again at the end. |
| Sending | 11.7 | 11.0, 10.6 | None. An operator uses six cores at this rate, 40% of them to prepare the round. |
| Printing 1.1 GB of receipts | 5.8 | 5.2, 5.6 | Formatting takes 1.2 core-seconds in place of 7.5 and overlaps the writes, but those alone take over 4 s. |
| All of `submit` | 31.5 | 25.6, 26.4 | |
| `submit`, run again | 9.8 | 9.0, 8.3 | |
| `receipt verify` | 7.6 | 5.4, 5.3 | It reads one chunk while it checks another. |

Sending during encryption could save up to 8 s more. It was not built, because a job is safe to repeat only while all its ciphertexts are synced before any is sent.
Parsing a receipt takes 32 µs with `encoding/json`, 16 with the coming version 2, and 8 or 9 with two libraries that rely on `unsafe`. That gain was not worth a new parser of
untrusted input in every wallet.

## The load generator

- **Repeated violations.** Each generator records the same responses, so merged histories counted one fork once for each
  generator. Equal observations are now merged, and the earliest time counts.
- **Memory.** The first version downloaded and checked all rounds at the end, so that downloads would not compete with the
  load. Its memory grew with the run. It now downloads each round when a quorum serves it, and past 100,000 inputs it
  replaces old rounds by their findings. Eight bytes for each receipt remain, for exact percentiles. With that limit
  lowered to 100, a run of six rounds against pruning operators gave the same report, byte for byte, as the offline check
  of its history file. The offline check still holds all records.
- **A failed measurement.** Six runs at 30,000 a second left 14 s to encrypt 600,000 submissions. With the portable kernel, that
  took about twice as long or more, so the runs measured the generator: a p99 of 35 s, and 4.5 GB for the requests in flight. They also
  ended before the next round was published, and reported every receipt in it as lost. The generator now says when it
  encrypted too late, bounds the submissions in flight, and reports such receipts as unconfirmed. Whether those runs'
  receipts were honoured is unknown.
