# Running a round on a pool

## Problem

Release 0.4.0 takes 25 µs a row after the cutoff, on a machine that computes for most of that time, and refuses rounds above
2,000,000 rows. The target is 6,000,000 rows in 45 s. No cheaper proof halves the work, so an operator has to use several machines,
with one uniformly permuted list, the same proofs and the same gate.

Commit bcc13a5 moved the mixer to ranges. Commit 8616e94 is the first on which `petrel demo --workers 1,2,4` runs a round on worker
processes. The [proofs](pool-proofs.md), [endpoints](pool-endpoints.md) and [membership](pool-membership.md) have their own entries.

## How to divide the work

These are calculated, for 2,000,000 rows and a fast LAN. Only the first was built.

| Division | 1 worker | 4 | 8 | 16 | Why not |
|---|---|---|---|---|---|
| Ranges of rows | 53 s | 17 s | 9 s | 5 s | |
| A worker for each column or job | 53 s | 28 s | 24 s | 21 s | Proving and sorting stay on one machine. |
| Stateless tasks over a blob store | 60 s | 22 s | 13 s | 9 s | 10,500 LAN bytes a row |
| Spark or Beam | | | | | The permutation reaches a disk, in sizes that depend on it. |

## Who runs the protocol

The design had workers return partial sums, and the coordinator add blinds and run Fiat-Shamir. That splits the prover into five
remote steps with state between them, and the verifier into three, each with a request and a response type. It also gives the public
verifier a second way to be called, or makes it drive an in-process worker.

We chose the form of MPI programs instead. Every range calls the same function with its own `partition.Part`, and the only primitive is
an all-to-all `Exchange`, named by a job and a step. With one range it returns its argument. So the cryptography reads as it did, with a
sum over the ranges after each multi-scalar multiplication, and `verify` calls it with `NewWhole`.

- The coordinator never learns the permutation, since range 0 draws its seed.
- Every range computes the same challenges and verdict, and the coordinator compares their results. A missing partial result
  cannot count as zero: the exchange does not return.
- The price is W² small messages a step in place of 2W, and one hazard: ranges that take different branches, or a mutex in different
  orders, wait for each other for ever. So no task exchanges while it holds a mutex that another job needs, a range that finds an
  error just returns it, and the coordinator then cancels the others. The hint is the one branch that depends on timing, and the ranges vote on it.

A sender waits until its message is taken. A mailbox that buffered would need a record of every ended job, or would keep secrets of jobs that never start.

## Who stores a byte

| Option | Result |
|---|---|
| The owner of the chunk's first row stores the whole chunk | Hashing and downloads are local. But arithmetic then reads and writes across the LAN at all 80 boundaries of a list, a chunk that spans two columns delays the first by a whole column, and at 60,000 rows a chunk is three times a range's interval. |
| The owner of each 64 KiB piece | Keeps `bulk`'s coverage as it was, and has both kinds of remote access. |
| The owner of the row (chosen) | Arithmetic is local. Hashing takes one exchange, of the heads of the extents. `bulk` needs general extents. |

Only segments of shares cross a boundary, by at most 1,280 rows, and the reader of a file fetches those bytes from their owner.
A slice is 8/9 of a vector, so each of four ranges has at most 0.28 of it, and 0.31 with five slices.

## Order without a queue

The cascade relies on the order of its jobs: a `DropFile` and then a `Fetch` of the same name mean a new file. Calls to workers arrive in
any order. One ordered stream for each worker would make small calls wait behind large ones. So the coordinator gives each opening of a name a
**version**, and tasks name versions. A worker serves its highest version under the name, and keeps a dropped one as a removed file, which fails
its late readers. Job IDs grow, and a worker refuses a shuffle that is older than its latest, which would otherwise replace the newer secrets.

## Losing a layout

A file remembers its layout. After a loss, each job fails with all files whose hashes the cascade knows, until the cascade has dropped them.
A first draft reported every open file. The cascade sends no `DropFile` for a name that it never wrote, such as a hint that was not
fetched, so every later job would have failed. Files without a hash are now replaced silently.

The gate's list is checked again where the share is made: the file version must have the stage's hash. Release 0.4.0 relied on the cascade
removing the job with the file.

## Sorting

The design let each worker keep whatever the sample gave it, and merged `merkle/compact` ranges. We add one exchange that moves the
few payloads by which the sample has erred. Each range's bytes of the outputs file are then known before the sort, like those of every
other file, so it can be preallocated, and the bounds fall on whole subtrees of 256 leaves, which need no compact ranges.

**Wrong guess.** The design routed slice by slice. We expected all slices to arrive together, and routed in passes over all of them. On 36 machines the nine
slices arrived over 4.7 s, and the sort began only after the last, because the cascade starts it once all hashes are known. It then took 2.7 to 3.8 s with
most cores idle. The mixer now routes each complete slice by itself. The sample comes from the first slice that has passed its check: with an unchecked
one, a malicious combiner could send every payload to one worker.

## Smaller changes

- A damaged file is found by reading it, which checks a CRC for each 4 KiB. Release 0.4.0 also hashed it again, which in a pool would need an
  exchange inside the error path. Files in memory are therefore no longer checked.
- Progress is reported by each worker once in 100 ms for all its downloads, and a `Fetch` has its slowest range's fraction.
- Evidence is checked on the coordinator, on copies of whole files. It has to store them anyway.
