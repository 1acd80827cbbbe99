# The waits at the end of a small round

## Problem

With [encrypted shares](encrypted-shares.md), a round of 60,000 rows still needed about 0.65 s from the median gate to its certified header. The limit is about 0.3 s:
three message delays of 40 ms, 125 ms for the plaintexts on each link, and 40 ms to combine. Traces of nine machines showed four causes.

| Seen in a trace | Cause | Change |
|---|---|---|
| Gates opened from 2.06 s on, and no slice was combined before 2.3 s. | Each slice has five or six default sharers, so some slice waits for the eighth gate. | Extra shares, below |
| A proof arrived 0.5 s after it was made, and its operator's samples had gaps of 0.1 to 0.25 s. | Our reading: six or nine share jobs with eight threads each took all 32 of GOMAXPROCS, so no goroutine could send. | Shares are written one at a time. |
| A late combiner took 0.15 to 0.2 s in place of 0.05. | Its verification or its check rows ran at the same priority. | Combining and late shares come first, and both checks last. |
| Most healthy rounds moved 12 MB of padding. | The fastest verifier had no event while it waited, and started a diagnosis. | A peer's gate counts as progress. |

The last three changes were not timed by themselves. Neither was starting a check row from the announced hash, except together with the small parts below.

## Attempts

Variants alternated on the same machines, with nine shuffles and checked payloads. Compare only inside a row, because other work made the rounds faster meanwhile.
Totals are medians until a client has seen five operators. A phase is at the median operator, and is the mean without the slowest round unless the row says otherwise.

| Change | Rounds each | Without and with | Verdict |
|---|---|---|---|
| The five fastest processors share all slices | 5 | 2.94, 2.97 | Lost. The speed measured during intake does not predict the gate. |
| The same, with the priorities above and verification before the last list has arrived | 5 | 2.97, 3.10; last stage to gate 1.12, 1.14 | No gain. The list nearly always arrives during the own proof. |
| The first six of the ring share all slices | 5 | 2.69, 2.66; gate to header 0.62, 0.61 | A tie |
| The first five provers share all slices (26aab93, removed in df65e82), with no preparation | 5 | 3.14, 3.23; gate 2.17, 2.43 | Lost. On similar hosts, eight took themselves for one of the five. |
| Combining and checking in small parts (b85ea29, removed in e491233) | 5 | 3.03, 3.14; gate to header 0.77, 0.76 | No gain. The cores are busy while the plaintexts travel. |
| No background decoding beside the verifier | 4 | 2.97, 2.93; all proofs to gate 0.55, 0.56 | No gain |
| Twice the GOMAXPROCS, and all arithmetic eight nice values lower | 4 | 2.97, 2.98; that phase 0.55, 0.61 | No gain |
| The first five gates make all remaining shares (7e85e43) | 4 | 2.97, 2.81; gate to header 0.70, 0.57 | Replaced by the last row |
| The same again | 5 | 2.69, 2.72; gate to header 0.62, 0.61 | The shares were made in any order, and the missing one often came last. |
| Each open gate makes one extra share at a time, for the slice with the fewest (172bc27) | 7 | 2.88, 2.64; median from gate to header 0.73, 0.59 | Kept |

The fourth and fifth rows ran with the false diagnoses and the concurrent share jobs, so they show only that no large gain was there. In the last row, slow list hops
account for part of the difference between the totals. Extra shares cost about 0.5 core-seconds and 3 MB at the median operator. We took the shorter round.

A combiner that lacks shares also asks everybody, once five gates have been open for a stall timeout. Before, it waited 1.6 s. At 2,000,000 rows that request made all
operators compute shares that arrived too late to be used, so a large round waits half a step.

## What remains

The seven rounds of the last row took 2.53, 2.56, 2.60, 2.64, 2.70, 2.78 and 4.35 s, against a goal of 2.3 s and at worst 2.6.

- In the round of 4.35 s, and in one of 3.73 s without extra shares, one hop between regions ran at 30 to 40 MB/s from its first byte, with idle cores. In the latter,
  the sender had handed the whole list to its sockets after 0.53 s, and it arrived at 1.61 s. Both rounds used the same two machines, 8 s apart, so we suspect that path. We did not confirm it.
- From the last stage to the header, the cores are the limit. The whole machine was 80% to 90% busy during the proofs and their verification, with about two cores in the kernel.
- Sorting takes 45 ms after the last slice. Syncing and signing take about 10 ms, and certifying one message delay, so the publisher was left as it was.
- The totals include the offset of the client's clock. It saw each operator's round a constant time after that operator's own timestamp: 35, 95 and 96 ms in its own region, in every round.
  So the operators' clocks differed by 60 ms, and the client's was probably ahead of most.
