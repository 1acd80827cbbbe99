# Jobs that run up to the latest round succeeded on the word of one stale operator

Status: fixed

Independent model testers of the documented limits and of auditing let a job reach only an operator that was cut off from its peers. `payout.Run`, `outputs --state`, `verify --from` and `monitor --once` succeeded without the later rounds.

**Cause.** They took the highest round of any number of answers.

**Fix.** `FetchLatestRound` confirms a round only if a quorum has answered, the next round's cutoff has not passed, or the network has ended. Otherwise the job handles what is available, and then fails as unreachable.

**Cost.** One more request to every operator at the start of such a job. The time is not measured.

**Test.** `TestLatestRoundNeedsAQuorumOrARecentHeader`.

The TypeScript `getLatestRound` and `petrel-verify --from` follow the same rule. Its test is in `sdk/typescript/test/client-sources.test.js`.
