# A test with stepped clocks asked an operator that was catching up

Status: fixed

**Found by** a run of `.ci/run`. `faulttest.TestExactCopiesGiveOneOutputInTheFirstAttempt` got 503 `recovering` where it expected 410.

**Cause.** The test moves three clocks by an hour, one after another. The log shows that the last operator briefly had a wrong clock, and we infer that it then caught up with its peers. A 503 is correct in that state.

**Fix.** `closeRound` now waits until all three are ready. The assertions are unchanged, and the system has no cost.
