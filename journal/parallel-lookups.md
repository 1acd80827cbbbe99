# Lookups in parallel, from a stored index

An operator of 0.4.0 answered 2,565 lookups a second, and the goal is 15,000 at each of two, while a round of 6,000,000 runs. Each lookup held one global lock, parsed the
round's record, read some 20 IDs one by one, and hashed a subtree of 256. A round that was not among the 32 MiB of cached indexes cost a checked pass over its IDs, and
another for the content hash. At five years of rounds nearly every old round misses, and a miss admits three rounds of 350,000 a second.

## Options

| Option | Verdict |
|---|---|
| Only remove the lock | 500 µs a lookup would take 7.5 cores from the round. |
| The whole tree in memory | 384 MB for a round of 6,000,000, and no help for old rounds |
| Subtrees of 16 in memory | 24 MB a round, so old rounds miss even more often |
| **A B-tree of every fourth level, in a file** | 4.8 bytes a row on disk, and a header in memory. The page cache does the caching. |

Only the last was built. A node has its Merkle hash and its first ID, so the descent that finds the ID also yields the path: for 6,000,000 rows, six reads of about 1 kB and some 100 hashes.

Each tier is checked against the hash above it, up to the signed root, and the leaves of an absent ID must surround it. So neither file is trusted, and neither is hashed when it is opened. The index needs no sync, version,
record entry or repair protocol: a lookup that fails rebuilds it and answers. Only if the rebuilt root is wrong are the IDs read with the archive's check, which starts their repair.
Rounds of earlier releases get their index at their first lookup. A full disk leaves the nodes in the memory cache.

The file is in the round's directory, and outlasts pruning. A separate cache directory would have grown by 440 GB in five years on the small disk of an operator that keeps its rounds on a second one.
Rounds of up to 4,096 rows get no file.

The index is built at publication, from unchecked parallel reads. My first plan kept the checked reader, whose one chunk buffer serializes the cores.
For 6,000,000 rows the build took 0.58 s on four busy threads, file included. Lookups that arrive meanwhile wait for it and share it, and those in other rounds do not wait.
Building it from the input set, before publication, would remove that wait, and is not done.

## Results

One operator process ran on two threads of a shared machine, at a load average of 100 to 290. A closed-loop client with 64 connections asked for random IDs of a real round of 60,000.

| | Lookups a second | CPU time a lookup |
|---|---|---|
| 0.4.0 | 2,481; 2,549; 2,344 | 494; 484; 534 µs |
| The B-tree, in parallel | 17,150; 17,520; 18,095 | 115; 113; 109 µs |
| 0.4.0, in a busier series | 3,226; 1,863; 1,652 | 380; 634; 659 µs |
| The B-tree | 19,175; 11,804; 14,014 | 103; 146; 130 µs |
| And JSON without reflection | 14,331; 14,394; 14,376 | 127; 120; 127 µs |

The noise hides the last change. `BenchmarkLookup`, which has no sockets, shows it: 72, 66 and 75 µs became 52, 62 and 56 µs. That benchmark took 83 µs with 60,000 rows and 86 µs with 6,000,000.

## What is missed

- **30,000 a second at a p99 of 0.2 s during a round is not measured.** With three operators mixing on the same two threads, `petrel loadgen --lookup-rate 5000` saw 1 ms at the median,
  12 ms at p90 and 0.99 s at p99. All 273,412 proofs were valid. With the two threads to itself, one operator answered 3,000 a second across two rounds of 20,000 at a p99 of 7 ms, and 54 ms at worst.
  Its peers were slower, so it often waited for them. Each is a single run.
- **A round that is at most 5% slower is unlikely** if the coordinator shares its machine with a worker. 15,000 lookups a second take 1.6 of these threads, and about half of that is
  HTTP. With equal ranges, the round waits for that machine. The remedies are a smaller range for that worker, or lookups on every worker, which would need a copy of the IDs and the index.
- Reads from a cold disk are not measured. The upper tiers stay cached, so a lookup should need two.

## On a pool

Workers proxied each lookup to the coordinator's API, which cost the coordinator as much as a direct one.

| Option | Verdict |
|---|---|
| Each worker has the IDs and the index | 1 GB over the coordinator's link just after a round of 6,000,000, and the rules for pending and expired IDs in two places. Not built. |
| The coordinator returns finished JSON | 42 MB/s on its link at 15,000 a second, mostly one header again and again. Not built. |
| **One call for the lookups of 8 ms, with each header once** | The coordinator opens a round's files once for each call, and only reads proofs. |

One slow lookup would delay its whole call. So a call covers only the last 16 rounds, and only if their index exists. The rest is proxied as before, under the coordinator's fair locks.

Three operators with two workers each shared two threads of a machine at a load average of 140 to 190. One operator got 4,000 lookups a second in a round of 8,000.
CPU times include the processes' idle work, and are for each lookup of the operator.

| Path | Coordinator | Each of two workers | p99 with a proof |
|---|---|---|---|
| Directly at the coordinator | 245, 244 µs | 9 µs | 11, 28 ms |
| Proxied by workers, as before | Saturated | | 5.5 s; a second run failed at its start |
| Calls every 2 ms | 113, 109 µs | 114 to 125 µs | 53, 29 ms |
| Calls every 8 ms (kept) | 88 µs | 109 to 114 µs | 56 ms |

The sum is higher than for direct lookups, but the machine that the coordinator shares does less: with four workers, 88 + 56 µs in place of 245. The direct figure is twice that of the closed loop above,
so all of these are inflated by the low rate and the busy machine.

## On 36 machines

All of 30,000 lookups a second were answered, at about 45 µs of a coordinator's time each. During a round, the median was 23 ms and **the p99 447 ms, against a goal of 200 ms**. During a burst of 80,000 submissions a second,
the p99 was 1.2 to 4.7 s. So the lookups waited, and did not lack cores. The code shows two queues:

| Queue | Change |
|---|---|
| A response over 32 KiB waits behind the round's exchanges on the pool's LAN. | A call has at most 20 lookups in place of 256, and 64 calls may be in progress in place of 4. |
| Every lookup took intake's lock, which a burst keeps busy. | Only an ID without a proof takes it. |

Neither cause was confirmed by a measurement, and the changes were not timed at that size.
