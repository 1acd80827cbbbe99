# A lost worker ended an operator's speed measurements

Status: fixed

**Found by** a model that [read the code](../reviews/release-pools.md), and reproduced with real processes.

**Symptom.** After its only worker had been down or paused for some seconds, an operator reported itself as slow until its next restart, which lowers the failure margin. By reading, its speed was never measured again either.
So its capacity ignored added or slower workers, and the new layout's ranges did not follow their speeds. If the lost measurement was that before a cutoff, its reported decode time grew for as long as the process ran.

**Cause.** The mixer gave no result for a measurement that found no layout or lost it, and the state machines start none while one is running. A silent worker is detected after 5 s, and a self-test starts every 5 s.
So in a pool of any size, almost every pause or cut between rounds did this.

**Fix.** Such a measurement reports its failure, and counts as no sample.

**Test.** `workertest.TestSelfTestsResumeAfterALostWorker`.
