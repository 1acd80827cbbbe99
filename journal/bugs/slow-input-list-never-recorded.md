# `ErrUnrecordedRound` lasted for ever on a slow link

Status: fixed

**Found by** an independent model tester of the payout fixes, from the code. In tests of both SDKs, an input list of a round of 0.3.0 that took 5.2 s to download was not recorded.
Every later settlement would start the same download again, and never reach the earlier rounds.

**Cause.** The limit of 5 s for each settlement also cancelled the download in progress.

**Fix.** After 5 s the worker starts no further round, but the current download may go on for up to a minute in all. It still ends at the next round's cutoff, so a worker that is behind loses only 5 s for each round.

**Cost.** While an old list is slow or unavailable, a settlement can wait a minute in place of 5 s.

**Tests.** `payout.TestRoundsOfRelease030/SlowDownload` and `payout-outcomes.test.js`.
