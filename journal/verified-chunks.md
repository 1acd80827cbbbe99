# Verifying each chunk against the signed hash

## Problem

A download was checked only at its last byte. So wrong bytes from several sources blamed nobody, and each liar could waste a whole transfer. A late round therefore never resumed a file,
and downloaded private copies from all holders at once. Other rounds had four conditions for keeping the bytes of an earlier source, and switched to the late rules after the first wrong file.

Two facts limit any design. Columns stream before their stage is signed, so in a healthy round most downloads start without a hash. And in a pool, a chunk can span the ranges of several workers.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where do chunk hashes come from? | The signed record's message | No. They take 3.4 kB for 60,000 rows, but 333 kB for 6,000,000, and every relay of the record would carry them. |
| | A small file of the source, checked against the signed hash | Chosen. It needs no new kind of request. |
| What happens at the signature? | Each running download starts again, verified | No. That costs a round trip in each hop of a healthy round. We built it as an experiment, see below. |
| | It goes on, and only a later download is verified | Chosen |
| When is a chunk checked? | After it is stored | No. Each byte is written once and may have been read, so one wrong chunk would still cost the file and its shuffle. |
| | Before, in a private file | Chosen. Such a download writes its bytes twice. |
| Who checks a chunk that spans ranges? | Each of those ranges downloads all of it | No. By calculation that adds 3% at 6,000,000 rows, but up to three more lists at 60,000. |
| | The range in which it starts, which writes the other bytes over the LAN | Chosen. No byte crosses the wide area twice. |

A verified download does not check the bytes that the file already has. A source can spread a few wrong bytes over incomplete chunks, which show only at the end, so an earlier check would not improve the worst case.
A late round deletes unverified bytes when it changes the source.

## What went, and what stayed

The private copies are gone, with `job.CopyFile` and `File.Holder`. So are the rules on mixing sources, and the four kinds of supply that decided whom a wrong file blamed.
We had feared that trying holders one after another would cost the time for eight copies each. It does not: a holder may serve at that rate, but must start within half a step, and all that it delivers is kept.

| Rule that stayed | Why |
|---|---|
| A late round uses no relay. | A relay that is still receiving has no chunk hashes, and its delay has no single cause. |
| A small round that has seen wrong bytes uses no relay either. | We removed this first. A stored plan with altering liars then took 30 s in place of 25 s with each of four seeds, and returned to within a tenth with it. |
| In a late round, the origin of a broadcast file is asked first, and judged by its own schedule. | From the derivation, not from a search. Lying holders could otherwise give it a second allowance in each dispute. |
| A failed source gives way at once in a late round. | The bound counts one turn for each pair of a liar and an honest operator. |

## Gain against liars

These are simulated times of the 86 stored and found plans with liars, before and after the first version of this change alone.

| Family | Plans | Mean | Slowest |
|---|---|---|---|
| `framing-liars` | 26 | 15.9 to 14.7 s | 32.4 to 31.6 s |
| `mixing-liars` | 23 | 12.4 to 12.0 s | 36.2 to 36.7 s |
| `liars` | 15 | 19.1 to 18.4 s | 85.9 to 80.5 s |
| `liars-and-failures` | 14 | 22.1 to 22.2 s | 87.8 to 87.9 s |
| `disputing-liars` | 8 | 55.4 to 57.1 s | 85.2 to 95.4 s |

In the slower plan of the last row, the liars' lists now reach their successors, so the liars stay for more attempts. 48 searches of eight steps from the stored plans excluded no honest operator.

## The bound

A lying holder wastes half a step and a stall timeout, where it could waste a whole step. An origin still can, with a list that began before its signature, and it has at most two honest successors in an epoch.
So the term *Sources* falls from 13.4 to 11.3 s, and **the bound from 174.8 to 172.7 s.** It now assumes that an honest holder meets its allowance too.

**The aim of 120 s is missed, and the schedule cannot reach it.** The decision takes 82.3 s of the bound, 60 s of them for the batch timeout, which is a safety assumption. The disputes and proofs take 46 s, for the honest copies of each list.
We had expected 7 s from this change, half of it from smaller budgets. We kept the budgets, because they are also the margin of honest operators on busy machines.

## Where the time goes

Nine operators shared four cores of a busy machine, with 10,000 rows in `petrel demo`. Times are seconds from cutoff to publication, in alternating runs, each with nine shuffles.
The last build restarts every download at its signature, so that it measures the verified path.

| Build | Runs |
|---|---|
| 0.4.0 | 7.24, 7.84, 7.87 |
| With verified chunks | 7.10, 7.29, 7.66 |
| The same, restarting at each signature | 6.63, 7.80, 8.41 |

The differences are within the noise. The second build has many other changes since 0.4.0, so this shows only that no large cost was added. Loopback has no round trip for the third one to lose.
That build also published 42,000 rows on pools of one, two and four workers, with nine shuffles. No larger round has used the verified path outside the simulation.

One more run of the second build took 7.63 s. Its limit is 2.0 s, at 90 µs a row for nine operators on four cores, or 2.5 s with the messages.

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.20 | 0.22 | 0.25 | 96% | 0% | 0% | 4%: votes | 1% |
| Cascade | 1.96 | 1.97 | 1.98 | 97% | 0% | 1% | 2% | 2% |
| Proving | 3.35 | 3.40 | 3.41 | 100% | 0% | 0% | 0% | 0% |
| Verifying | 5.78 | 6.68 | 6.77 | 98% | 0% | 0% | 2% | 0% |
| Decrypting | 7.57 | 7.79 | 7.82 | 96% | 0% | 0% | 4%: signatures 3% | 1% |
| Publishing | 7.63 | 7.81 | 7.88 | 98% | 0% | 0% | 2%: publication | 3% |

The cores were busy throughout. The last verifier used 1.37 s of CPU time, against 1.03 s for the median one. An operator used 3.2 to 3.5 CPU seconds, and 3.0 to 3.3 in a run of the third build.

## A test that we broke

The gate's test writes the files of forged chains straight into the stores. Without chunk hashes, nobody could download them: the valid chain timed out, and most invalid ones passed without being examined. It now stores the hashes too.
