# A slow last holder was never awaited again after one timeout

Status: fixed

**Found by** an independent model tester of fixes, from the code. The only holder of pruned rounds answers after 0.7 s, and once takes over 3 s. That Go client then called all of those rounds `pruned`.

**Cause.** The timeout cut the operator's grace period to 0.5 s until its next answer, which could no longer arrive.

**Fix.** The short period applies for 20 s.

**Cost.** In a series of pruned rounds, a silent operator adds 2.5 s every 20 s.

**Test.** `client.TestSlowHolderIsAwaitedAgainAfterATimeout`.
