# Control traffic that grows with the records

## Problem

A round of 100 rows cost each operator 0.4 MB with 9 operators, and 100 MB with 33 on shared cores. A round of `n` operators has about `n²` shares and check shares. Each status
repeated the IDs of all records and the hashes of all files, to every peer, ten times a second once the round was late.

## Statuses

| Option | Verdict |
|---|---|
| A streaming compressor on the control stream | No change to the protocol, but every status is still decoded whole, and it hides transfer keys beside text that peers choose. Not built. |
| Changes since the last status, with a request after a gap | A status that arrives before its round is known is dropped, so each round would begin with a gap. |
| **Changes only for peers that say they have lost nothing** | The first statuses are whole, and a loss costs one more whole one. |

After a gap, the receiver keeps what it knew and adds the changes. That is never worse than a lost status was. A first version answered a gap with a status at once. A liar could then have
made an operator broadcast in every planning pass, so the answer waits for the next regular status.

## Wrong guess: the statuses were the smaller part

With that change alone, 33 operators on four cores took 282 s for the round, and one of them received 164 MB. Counted by message kind at one operator:

| Kind | MB |
|---|---|
| Records | 96 to 120 |
| Confirmations of the release rule, for the 14 rounds that were then pending | 34 to 38 |
| Closes and updates of the agreement on those rounds | 26 to 38 |
| Statuses | 4 to 7 |

A starved operator's status lacks the records that wait in its own queue. All 32 peers answered each such status with those records, which made the queue longer.

A status now says how many record IDs its sender has received from each peer. A peer repeats only the records that the sender lacks although it has heard of them from that peer, so the replies follow
the speed at which the sender reads. Stages, proofs, ring orders and accusations still go out once without that wait, because the bound against liars counts on their relay within one interval.

`TestTrafficIsProportionalToTheRecords` has 17 operators and 289 records. One operator needs 254 kB for the records and for each peer's IDs of them. It receives 456 kB, and 442 kB if every message is a second late.

## Result

33 operators shared ten cores of a machine that other programs loaded too. The goal is growth below the cube of the operator count, which is about 21 MB here.

| Build | Round, s | Received, MB | With 9 operators, MB | Exponent |
|---|---|---|---|---|
| Statuses and relays as above | 39 | 21.0 | 0.41 | 3.03 |
| Also complete confirmations only to peers that lack some | 71 | 28.9 | 0.45 | 3.21 |
| The same, with a counter for each message kind | 58 | 20.9 | 0.43 | 2.99 |

**So those changes did not meet the goal reliably.** The last change lowered the rate from 0.54 MB a second to 0.36 to 0.40. What remains follows the round's duration, and so the machine's load. In the last run, over the life of a process:

| Kind | MB |
|---|---|
| Closes, updates and decisions of the agreement, also of the later rounds that came due | 11 to 12 |
| Tips of batches | 3.8 |
| Statuses | 3.3 |
| Records | 2.0 |
| Heartbeats; confirmations | 1.0; 0.8 |

The agreement sends each peer a quorum of closes twice a second, and every operator forwards each decision whole. Intake repeats all tips twice a second. They carry the promise of a receipt.

## Repeated messages

| Option | Verdict |
|---|---|
| Repeating less often | Every bound that counts on a repetition within half a second would need a new derivation. Not built. |
| Omitting what a peer has shown that it has | One rule for each of six messages, and a peer that restarts has lost it again. Not built. |
| **The connection replaces a repeated frame by a reference** | One rule, and the machines see exactly the same messages. |

The machines repeat because they cannot know what a broken connection has lost. A connection knows what it has carried, and a new one starts empty. Both ends keep its last 512 KiB of frames.
Only whole frames match, so the objection to a compressor does not apply. A liar could have 128 kB decoded for four bytes, so references yield at most 4 MiB a second.
At first a history stayed full for the life of its connection, and `TestSustainedOverload` found 2.7 MB of old frames in an idle operator. The sender now empties it every 10 s, so one repetition in twenty is sent whole.

| Operators and cores | Build | Round, s | Received, MB | With 9 operators, MB | Exponent |
|---|---|---|---|---|---|
| 21 on three | Without references | 19.0 | 4.4 | 0.45 | 2.69 |
| | With them | 13.3 | 2.9 | 0.42 | 2.25 |
| 33 on ten | With them | 16.1 | 6.2 | 0.38 | 2.15 |
| 33 on twelve | Also emptied every 10 s | 15.4 | 7.6 | 0.39 | 2.28 |

Each row is one run. In `TestRepeatedMessagesOfAPeerDoNotGrowWithTheRoster`, an idle peer sends 1,217 bytes a second among three operators and 1,301 among nine. Without references it sent 2,011 and 3,210.
A receiver still decodes and handles every repetition, so this saves bytes and little CPU time.

## An idle operator's CPU time

Nine idle operators on three cores took 52 to 126 ms a second each with 0.4.0, and 80 to 114 ms now. Half of that is the scheduler's wake-ups, whose cost follows the host, so only profiles tell the builds apart.
In one pair, the new build had 16,700 samples and the old 11,900:

| Cause | More samples | Change |
|---|---|---|
| The self-test now decodes for twice 16 ms on all cores every 5 s, since [admission](admission-capacity.md) needs its result. | 1,700 | None |
| The link meter read `/proc/stat` twenty times a second. | 700 | An idle link reads it once a second. |
| Wake-ups and the runtime's monitor | 1,600 | None. We did not find out which timers cause them. |
