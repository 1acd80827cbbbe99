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
