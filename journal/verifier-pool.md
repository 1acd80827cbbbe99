# Verifying a round on several machines

A transcript of 6,000,000 rows has 13.2 GB, which one link of 1 Gbit/s carries in 106 s, and its checks take about 115 µs of CPU time a row. The goal is a settlement in 60 s on four 8-core machines with 2 GiB each.
One process also held the input IDs five times, which is over 1.4 GB at that size by calculation.

## Options

| Option | Verdict |
|---|---|
| Give each machine whole stages | Rejected on paper. The first and last lists are a third of the bytes and half of the arithmetic, and each projection would be downloaded twice. |
| Run an operator's pool: membership, layouts and the mixer's tasks | Rejected. It needs directories, tokens and a running coordinator, and `petrel verify` is a short process. The mixer also verifies in another order, and names no failure class. |
| Each machine takes a range, and the caller takes one too | Rejected by calculation. The caller needs all outputs and IDs, 420 bytes a row, and would download 5.1 GB where a worker downloads 2.6. |
| **The caller checks the lists, and each worker one range of the rows** | Chosen. With three workers the caller downloads 2.5 GB and a worker 3.7 GB. A worker on the caller's machine gives the previous option. |

`verify.Transcript` is the two halves in one process, with `partition.NewWhole`. So there is one code path, and the proofs' ranges are those of [an operator's pool](pool-proofs.md).
The calls use `pool/lan`. The caller relays the exchanges through one `pool.Mailbox` for each worker, so that workers need not reach each other. The largest message is a file's chunk hashes, 32 bytes for 184 kB.

## What ties the machines to one transcript

- **Each machine hashes its own copy of every byte that it reads.** A server can send different bytes to each. A range also reads beyond its rows: the head of each proof, two entries of the next range,
  whole blocks of submissions, and the end of a decryption segment. `partition.HashChunks` hashes each byte in one range only, so those copies would be unchecked. A worker therefore downloads whole chunks of the content hash.
  The ranges gather all chunk hashes, and each combines them with its own last. A reader refuses any byte outside those chunks, so a mistake in the list of extents gives an error and no false verdict.
- Every machine checks the header and the records against the caller's manifest.
- The outputs are compared with the plaintexts by the keyed multiset hash of 0.4.0. It is a sum, so each worker returns 32 bytes.

The caller takes only "valid" from the workers. After anything else it verifies alone, because the first failure in the specification's order is needed, and so is the search for another operator's transcript.
One operator that sends a false piece can force that in each round. [Verified chunks](verified-chunks.md) would name it, but operators offer them only to each other.

## Memory

| What grew | Bytes a row | Now |
|---|---|---|
| Candidates, previous inputs, their encodings and the sort | About 280, computed | Passes over `batches.bin`, each for an interval of 2,100,000 IDs. A sample of one ID in 1,024 gives the bounds. |
| The two claims of each stage | 72 for nine stages, computed | Freed when their list is checked, in operators too |
| One stage's proof vectors, and the generators | A few tens | Still held, for the rows of the range |

The input-set rule is now a filter and a count, so that the operators and the passes share it. Only the reserve of release 0.2.0 needs all IDs at once, and such a round takes one pass.
The first version compared the file before the root, and so gave another message for four vectors. The order is that of 0.4.0 again.

## Measurements

A transcript of 300,000 rows and nine shuffles came from nginx on loopback, on three cores of a loaded machine with AVX-512. One run each:

| | Seconds | CPU seconds | Largest memory (MiB) | Downloaded (MB) |
|---|---|---|---|---|
| One process, before | 12.6 | 34.8 | 414 | 662 |
| One process, now | 13.3 | 36.8 | 347 | 662 |
| Three workers with one core each; their caller | 13.6 | 35.9; 2.3 | 222; 108 | 832 |

Whole chunks cost 158 MB here, at the edges of about 290 intervals for each worker. That does not grow with the round.

## Tests

Every transcript vector also runs in three unequal ranges, and with two IDs in a pass. Both must agree with `verify.Transcript`. Another test gives one range a false byte that belongs to its neighbour's rows.
`client.TestPoolVerifiesARoundAndOutlivesItsWorkers` uses real connections, and stops one worker during the download and then the other.

## At size

`tools/walletbench` settled 750,000 rows of nine shuffles on an idle machine with 32 virtual cores and AVX2. The caller, PostgreSQL and a delay of 1.4 ms had eight of them. The operators served over loopback from the other 24, which the workers shared.

| Seconds, in three runs | The caller alone | With three workers of eight cores |
|---|---|---|
| Download and verification alone | 25.7, 25.7, 27.2 | 11.1, 11.7, 11.0 |
| Payable | 26.0, 26.1, 27.6 | 11.0, 11.4, 11.4 |
| All paid | 28.5, 28.7, 30.3 | 13.6, 14.2, 14.0 |
| Every outcome recorded | 30.7, 31.0, 32.9 | 15.7, 16.4, 16.3 |
| Largest memory of the caller; of a worker (MiB) | 588 | 243; 443 |

So one machine misses the goal of 20 s with AVX2. Staging is hidden, and the verifier is the limit: 277 µs of a virtual core for each row. Sixteen cores took 17.3 to 19.4 s. The loaded machine above, with AVX-512, needed 120 µs.

On separate machines with AVX-512, `petrel verify` with three 8-core workers took 38.1 s for 3,858,720 rows and eight shuffles (8.0 GB), once. The hosts were busy, two regions were 80 ms away, and the operators were mixing the next round.
Each worker took 37.7 s and 430 to 492 MB, about as much memory as for a fifth of those rows. The caller used 21 CPU seconds. Whether cores, links or disks limited the workers was not measured.
At that rate 6,000,000 rows take 59 s before any settlement, and a fourth worker on the caller's idle cores should shorten that. Neither that size nor a settlement has run on separate machines.

## Staging at 6,000,000 rows

On four machines with 1 Gbit/s each, verification took 54.7 s, and the commit came after 79.7 s. Staging began only once the caller had both lists, 1.8 GB, over a link that it shared with a worker.
That is about 30 s by calculation. The run logged neither time, so this cause is inferred.

On three cores with a local PostgreSQL, four transactions at a time staged 600,000 rows in 2.5 s. The inputs alone, with the search for their charges, took 1.7 s, and the outputs alone 0.9 to 1.3 s.
A larger table and a round trip of 1.6 ms add to the resulting 25 s for 6,000,000.

| Option | Verdict |
|---|---|
| Staging each range as it arrives | Rejected. Only a whole list can be checked against the header, and a stored range is never replaced, so a liar's payloads could be paid. |
| **One pass for each list** | The inputs are 240 MB and arrive first, so their pass runs during the download of the outputs. The stored rows are the same. |
| **Eight transactions for each pass in place of four** | They mostly wait for round trips and syncs. |

With both (bbb3c5db), the same four machines verified 6,000,006 rows in 50.2 s, and settled them in **48.3 s.** All were paid after 64.7 s, and their outcomes recorded after 97.8 s. The caller's own verification worker had four threads in place of five,
so the two runs also differ in that. Each is one run. The caller's link was full for the first 33 s, and its cores were 34% to 87% busy. The wallet's process peaked at 571 MiB. The TypeScript worker still reads both lists in one stream.
