# Predicting the schedule from its design page

A reader who had seen neither the cascade's code nor any other design text read `docs/design/schedule.md` at 7bd86e15,
chose three failures, and committed these predictions before opening the simulator.

## Predictions

Nine operators, 60,000 rows, 1 Gbit/s. Ring positions count from 1, the leader. Times count from the cutoff.

| Case | Excluded | Shuffles | Duration | Reasoning |
|---|---|---|---|---|
| A. Position 4 crashes just after it has signed its stage, before its proof | position 4 | 9, then positions 5 to 9 again: 14 at most, and 8 in the chain | about 4 s | Silence is accused after one stall timeout, or half of the attempt's age. The second attempt is five shufflers long. |
| B. Position 6's link falls to 20 Mbit/s at the cutoff, after the baseline | position 6 | 5, perhaps the start of 6 to 9, then 7 to 9 again: 8 to 12, and 8 in the chain | about 5 s | A list takes 20 s on that link. No progress for a step starts a diagnosis, which needs about a second and finds it slow before its budget of 4 s ends. |
| C. Position 3 signs its stage but serves its list to nobody; position 7 sends a wrong proof | positions 3 and 7 | 3, then 6 (4 to 9), then 2 (8 and 9): 11, and 7 in the chain | about 13 s | A withheld list costs 8 s, the round 3 s. The wrong proof is accused at once, and the last attempt takes about 2 s. |

## Results

Each case ran with seeds 1 to 3 in the simulator's reference world, shortly after that commit. The healthy round took 2.6 to 2.7 s.
A crashed 10 ms after its signature. B changed both directions of the link. In C, position 3 withheld only its list, and position 7 tagged a column.

| Case | Excluded | Signed stages | Started `Shuffle` jobs | Duration | Prediction |
|---|---|---|---|---|---|
| A | position 4, at 1.1 to 1.2 s | 9 | 16 to 17 | 3.3 to 3.4 s | Right operator. **Wrong count,** and 0.6 s too long. |
| B | position 6, at 1.9 s, by a diagnosis from 1.2 s | 8 | 14 to 15 | 3.9 s | Right operator, cause and count. 1.1 s too long. |
| C | position 3 at 8.1 s, position 7 at 11.6 to 11.8 s | 11 | 19 to 20 | 14.4 to 14.9 s | Right operators and count. 1.4 to 1.9 s too short. |

The healthy round starts 11 or 12 jobs for nine stages, so "started" exceeds every prediction. The predictions did not say which of the two counts they meant.

## What the page did not say

- **Where a round's time goes.** All nine have signed after 1.1 s, so a stage adds 0.1 s and not a step. The reader spread the 3 s over the shuffles, and overestimated every new attempt.
- **A stage needs its predecessor's whole list.** In A the list was still on its way, so no successor had signed. The reader counted their shuffles twice.
- **"At once" means after verification.** In C the wrong proof showed 3 s after the last stage, and all proofs were then made again.
- **No worked example** of a crash or a slow link gave a total to compare with.

## A second reader

Another model that knew only `docs/design/schedule.md`, as of d9da5120, wrote down four predictions for cases that the page does not spell out, and then replayed them with `TestReplayPlan`, seeds 1 to 3.
The setting is the same as above. The healthy round took 2.6 to 2.7 s, and its ring was 2, 3, 1, 4, 5, 6, 7, 8, 9.

| Case | Prediction | Result | Verdict |
|---|---|---|---|
| D. Position 3 freezes 50 ms before it would sign, while it sends its list. | All eight accuse it after one stall timeout. Positions 4 to 9 start again, and eight stages are signed. About 3.3 s. | The same. It is excluded at 0.9 to 1.0 s. 3.3 to 3.4 s. | Right |
| E. Position 5 crashes when exactly two peers have its proof. | Nobody accuses it, and nothing is repeated. The others fetch the proof from the two. About 3.1 s. | The others fetch the proof, and the chain of nine is decrypted. But the six that lack the proof accuse it after one stall timeout, so it is excluded at 2.0 to 2.1 s, and positions 6 to 9 sign second stages that are never proved. 3.1 s. | Right time and chain. **Wrong about the exclusion and the repeated shuffles.** |
| F. Position 5 corrupts the last list as it relays that to position 6. | Position 6 changes its source. Nobody is accused, and nothing is shuffled again. Under 3.2 s. | Nobody is accused. Position 6 notices at the end of the file, and fetches all of it from the origin. Positions 7 and 8 have received the wrong bytes through it, and each starts again too, one after another. 3.7 s. | Right about blame. **0.5 s too short.** |
| G. Position 5 corrupts its own list, only for its successor. | One accusation, and a complaint. Nobody is excluded. About 4.2 s. | The same. Nine stages are signed. 3.8 s. | Right, and 0.4 s too long |

The plans are `{"Kind":"freeze","Actors":"1","Round":1,"Start":0.465}` for D with seed 1, a `crash` of operator 5 at 1.596 s for E, and `alterUploads` by the liar 5 against operator 6 with the subjects `honestFiles` and `list` for F and G.
The first trial of E took its crash times from a plan without faults. That plan sends its burst to other operators, so with one seed no peer had the proof yet, and the round took 4.2 s. The times of E come from a plan with the same crash after the round.

The page left three things unclear:

- **"Nobody needs a peer whose proof it can get"** reads as "nobody accuses it". At 60,000 rows, only an operator that already holds the proof refrains, and only until four others have accused.
- **Which files are relayed, and along which path.** The page does not say that the last list travels around the ring, so it does not show that wrong bytes spread to the later operators.
- **"The next source continues from there"** holds only for a download that starts after the signature. A file that streamed before it is fetched again from its first byte.
