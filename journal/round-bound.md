# A bound below 180 s with four liars

## Problem

The documented bounds were 101 s until the decision and 140 s after it, so P4 did not follow. Neither was sound either:

| Gap in the old derivation | What liars gain |
|---|---|
| They can end an honest view that one operator timed out in, just before its commits. | 2Δ |
| A holder could withdraw its claim before it fell behind. Two could take turns. | No limit, and an honest shuffler is excluded |
| One wrong byte before a change of source spoils the file and names nobody. | A whole download each time |
| A lying origin serves one honest operator, which must then send seven copies within the allowance for one. | Honest holders fail, so liars are tried again |
| A complaint shown to only some operators makes them charge different liars. | Half a budget for each pair of neighbours |
| Liars that withhold padding from a new process raise the step from 0.43 s to 0.65 s in the model. | The formula then gives 217 s |

## Options

Sixty seconds belong to the batch timeout, which is a safety assumption. The others are estimates on paper, for a step of 0.45 s, unless they are marked as built.

| Option | Result |
|---|---|
| Charge a dispute to both parties | No gain. On an alternating ring, an honest operator has seven disputes and a liar eight. |
| Exclude operators that are in every small vertex cover of the disputes | 16 disputes in place of 20. Four liars and four honest operators look alike to the fifth. |
| Route around each disputed link, with signed records of failed links | About 28 s less, but a new record type and a new way to form attempts |
| Erasure-coded parts with signed hashes | The largest gain, but it needs a new file format between operators |
| Smaller allowances | The model's honest origin needs 1.8 s of its 2.3 s for eight copies, so honest operators would be excluded. |
| Shorter view timeouts | 8 s less, and slow networks lose views |
| Exclude the leaders of failed views (built) | The four views and the four spoiled attempts no longer add up. |
| Sign closing tips, and exclude a peer whose batch is missing (built) | The batch timeout costs a liar, which saves 46 s, because disputes grow with the square of the liars. |
| Stricter downloads in late rounds (built) | Closes the gaps above, and leaves the usual round as it was |

No rule that was built changes a seal, vote or commit. A wrong name costs one view and one shuffler, and only in the first epoch of a round that is 20 s late.
Attempts and records are unchanged, and closes exist only with marker 2, so operators of release 0.2.0 are not affected.

## Wrong guesses

- We first planned to try the holders of a broadcast file one after another. An honest holder needs the time for eight copies, so each liar would get that too, 45 s in all. Parallel copies need it once.
  A shuffler's own input still comes from one source at a time, because its copy has priority and its budget is short.
- Our sum on paper was 179 s, and the first program gave 188 s: the liar that delays the seals could also waste a view without a second exclusion. It now loses one view at once.
- We first assumed a step of at most 0.5 s. Once the search checked it, it found 0.54 s from slowed probes and 0.97 s from evidence jobs beside a shuffle. A late round now limits the step.
  That limit then excluded two honest operators on an overloaded machine, where proofs of a few rows took seconds. So a round with a slow first shuffle or proof is not late.
- Delayers were first spared once their proof was held, as slow operators are. The test showed that the shuffles of an early proposal then protect them.

## Limits

The margin is about 1 s. The assumptions on honest speed are tested only in the model. The search finds far less than the bound, because its liars
cannot aim each delay at a different honest operator.
