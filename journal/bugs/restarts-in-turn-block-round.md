# Restarts every second or two hold a round for as long as they go on

Status: open

The search's family `moving-restarts` found it in the simulation. In 5 of 48 drawn plans, the round was unpublished at 180 s, with at most four operators faulty at a time.

**Fixed: restarts hid the operators that serve no files.** There were two causes.

- A restart lost the charges against the peers, so five accusers rarely came together. It also lost which accusations had been for crashes, and the new process scored them all as lateness.
  An operator now stores its observations from 20 s after the cutoff. The cost is up to four small synced writes a second, in such rounds only.
- Five restarts ended an epoch before the blocked operators had spent their budgets, and raised the score that those had to exceed. Charges now add up over the epochs, and an outlier is accused at once.
  Doubling or tripling the [scores](short-pauses-repeat-epochs.md) had been tried before, and left 5 and 4 misses.

`TestRestartingOperatorsExcludeBlockedOnes` is unpublished at 180 s without the first change, and `TestRestartsDoNotReadmitBlockedOperators` without either one. They now take 27 and 38 s.
The three plans of 500 rows among the five take 30 to 45 s. The default search includes the family, and a new one with operators that stay down.

**Open: too little time for a chain.** 3 to 5 of 137 plans still miss the limit, depending on unrelated changes. Such plans have 60,000 rows and six to nine operators that restart about every second, without end.
A chain needs five processes that last from their shuffles to their proofs, about 1.3 s in the model, and a restart loses the permutation.
Choosing the five youngest processes might finish the slowest of these rotations. It was not tried: it helps only if the oldest process restarts next, and a liar could claim any age.

**Fixed: a restart erased the link rate.** One plan with a restart every 1.76 s missed the limit [with 13 of 24 seeds](../reviews/schedule.md), and did so with 2 in release 0.4.0. Of 20 similar plans, 3 and 6 miss it.
That difference depends on the exact interval. The table has the misses in 24 seeds of that plan, with each operator down for the interval less 0.5 s.

| Interval between restarts | 1.6 s | 1.7 s | 1.764 s | 1.83 s | 1.9 s | 2.0 s | Total |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 6 | 1 | 2 | 6 | 0 | 5 | 20 |
| The rebuilt schedule | 5 | 0 | 13 | 8 | 0 | 0 | 26 |

Without the interval that was chosen for its failure, the totals are 18 and 13. So each schedule has intervals at which its epochs synchronize with the restarts.
We took that for the cause, and were wrong. The timeline showed that the first crashes were noticed after 0.45 s, and the later ones after 1 s.
A new process assumed 128 Mbit/s, which doubles its timeout for a stopped peer. That used up the time between two restarts. Operators now store the rate.

A second cause kept such a round from recovering. The totals of the blocked operators decayed after 40 s, and restarts ended each epoch before they were charged again.
The totals now stay, and every eighth epoch readmits everybody.

| Change | Misses of that plan | Misses of 137 `moving-restarts` plans, and their mean |
|---|---|---|
| 0.4.0 | 2 of 24 | 15, 32.0 s |
| The rebuilt schedule | 13 of 24 | 11, 26.6 s |
| Only a ring that rotates every second epoch | 15 of 24 | Not run |
| That rotation, and no decay | 1 of 12, and five took 59 to 143 s | Not run |
| Only the stored rate | 0 of 24, all within 16 s | 7, 21.3 s |
| The stored rate, the rotation, and no decay | 0 of 24, all within 22 s | 4, 19.9 s |
| The stored rate, and no decay (chosen) | 0 of 24 | 3, 20.0 s |

With the stored rate, none of 40 runs at the other five intervals misses the limit.

No protocol can fix every such schedule: one that restarts an operator whenever it begins a shuffle has one fault at a time, and allows no shuffle.
`TestRestartsInTurnMeetTheDeadline` does that to the proofs, and is expected to fail.
