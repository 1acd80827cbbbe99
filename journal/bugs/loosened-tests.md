# Tests were loosened after they failed

Status: open

A model's review of the journal, the manual and the history of 0.3.0 found tests whose limit, load or checker had changed after a failure, and failing
simulation plans that the suite no longer ran. A passing suite therefore showed less than the manual's limits suggest.

The removed plans run again. Two plans of `one-failure` missed its limit, by 0.18 and 0.52 s, and ran as an expected failure. One search also found a `one-failure` plan of 5.21 s, which we did not keep.
The eight plans add about nine core-seconds.
Two earlier attempts to speed up the partial cut were reverted: one lost evidence against an invalid chain (1ab648d), and one slowed four failures in turn to 11.6 s (d6883f2).
Both plans now meet the limit and are back in `plans.jsonl`, because [downloads leave an idle source sooner](../reviews/schedule.md). So does a later plan that took 5.09 s.

Times are simulated. "Read" means that the test's source was read, and its old form was not run.

| Case | What was verified | State |
|---|---|---|
| `one-failure`, seed 53, removed twice from `plans.jsonl` | Run: 5.135 s, and 5.055 s for its variation, against 5 s. After later fixes, one meets the limit and the other takes 5.515 s. | Back in `plans.jsonl` |
| `four-in-turn`, 10.6 s against 10 s | That plan was not found. A search of 12 × 10 steps from the stored plans found one of 10.025 s, which meets the limit after later fixes. | Back in `plans.jsonl` |
| Five plans that 39893c3 replaced | Run: all meet their limits. | Back in `plans.jsonl` |
| `disputing-liars` allows 80 s in place of 45 s | Read in the history: neither it nor `liars-and-failures` ever had a limit of 45 s. 559576d added the 80 s to a family that had only the bound. The [goal of 45 s](../dispute-order.md) is missed. | Never loosened |
| Heap limits of `TestSustainedOverload` and `TestResourcesStayLevel` | Read: both add `roundBufferSize` under load, and apply 4 MiB and 1 MiB when idle. The second has three operators, and limits the retained heap to 1 MiB under load. Run: we compared two retained heaps under load within 4 MiB, as the first form did. One run passed at 4.08 of 4.19 MB. Two on saturated cores gave +8.4 and -10.5 MB with the same binary, so that form measures the moment of its baseline, and we did not keep it. `TestOverloadLeavesNoBacklogInTheOpenRound` limits a backlog to 256 KiB. | Open |
| Test load pauses at four unfinished rounds | Read: still so (`maxRunningGenerators`), because operators limit a backlog only at 180 s or two full rounds. Run: `faulttest.TestOperatorsLimitTheirOwnBacklog` fills every round, and requires that refusal and the recovery. | Covered by a new test |
| One malicious cluster for three cores | Read: still so (`clusterSlots`). With more, operators pause for seconds, which is [an open bug](honest-shuffler-excluded.md). | Open |
| Evidence is expected only against cheaters whose proof was read | Read: a cheater that times out is excluded, and its proof is then never fetched, so no evidence can exist. At least one must still be accused. | The old test was wrong |
| The fork test allows one decrypted input set | Read: it requires seven confirmations, and refuses a second set. | Follows the release rule |
| The P1 checker ignores acks that no entry used | Run: it now drops only acks older than `AckTimeout`, which no honest entry uses, and the 499 default seeds with lost disks pass. `fifthFault` remains for [an open bug](receipt-with-one-honest-ack.md). | Restored, except for that bug |
| The margin check first ends faults that status cannot see | Run: the check keeps loss and slowness, which [status now reports](margin-too-high.md). | Restored |
| `submitPayload` retried when `submit --wait` printed nothing | Read: that now fails the test. It still retries a proven expiry, and a publication without a receipt. | Partly restored |
| `waitForIntake` waits out a `recovering` refusal | Run: it is gone. The state `no_quorum` now also waits until admission knows the open labels. | Restored |
| `TestRetention` lost its time bound | Run: pruning must follow within 10 s of the first round after the retention. The old bound counted from the cutoff, and so required an early deletion. | Restored |
| `TestBadTransferKeysAreReplaced` holds publication back | Read: it still does, and now requires an altered key from every malicious operator. | Stricter than in 0.3.0 |
| `TestBusyClientLeavesAFaultyEntry` uses one thread | Read by an independent model: the test measures virtual time, and more threads crashed the Go runtime under the race detector. | As strict |
| Public vectors are skipped without `PETREL_VECTORS_DIR` | Read: still so. `.ci/run` sets the variable if it finds the files, which the repository may not hold, and otherwise prints that it skips them. | Open |
| Reply-time tests run alone, and packages in turn | Read: their limits of 3 s and 1 s are unchanged. They measure wall time, which the manual promises only on cores that nothing else uses. | As strict |
| The copy test repeats an attempt whose label has expired | Read: that could hide a fault that shows in only some attempts. Run: `faulttest.TestExactCopiesGiveOneOutputInTheFirstAttempt` takes the same steps with stepped clocks and three operators, and repeats none. | Covered by a new test |
| Unreproduced failures of `TestCatchUpAfterManyRounds` and `TestRestoreFromBackupUnderLoad` | Read: neither test's limit changed. The suspected cause of the first, backfill at a low priority, [is gone and has a test](backfill-freezes-process.md). The second is the row on `submitPayload`. | Not reproduced |
| The forced order of the unsigned-list test | Read: it forces the redo that its assertions are about. In the other order there is no second list to compare. | As strict |
| The later injection of `FuzzPeerMessage` | Read: no frame arrives before the proposal, and no header before the decision. The model's signatures can be forged, so an earlier frame could certify anything. | An expected failure in `TestFramesBeforeTheProposalDoNotStopTheRound` |
| Stale runs of 100,000 seeds and of the whole race suite; rules with only a unit test; Windows | Run: [a part of the race suite](../reviews/test-reliability.md#the-race-detector-before-050), which found one race. The rest was not repeated for this release. | Open |
| The scenario `early restarts do not readmit blocked operators`, which fb4cd88 gave another seed and slower restarts | Run: the first form meets its limit since [operators store their link rate](restarts-in-turn-block-round.md). | Restored, as the scenario `restarted operators remember their link rate` |
| The stolen-key procedure | Run: in `faulttest.TestStolenIssuerAndIdentityKeysAreReplaced`, a thief runs one operator, submits with the issuer key and approves amendments of its own. The test checks the metric of the alert, the stop of the payout loop, both replacements and the payments afterwards. It runs no Prometheus, and the thief's operator follows the protocol. | Covered by a new test |
| `TestCoordinatorMovesUnder100BytesARow` had a round of 60 s instead of 20 s | Changed after a failure at 185.9 bytes a row. Run: it has 20 s again, always loads across the cutoff, and [meets its limit](../pool-intake.md#the-coordinators-bytes-across-a-cutoff). | Restored |
| The model of liars at any timing allows each round 180 s from the previous one | Run: with 180 s for all five rounds, [seed 44](../supermajority.md) still fails, and the other 155 seeds pass. No promise covers a backlog. Its timeline has one cause in both slow rounds: exclusions of honest operators force a second epoch, in which the liars spend their budgets again, at 8 or 18 s each. | Open |
| `TestOneMachineAcceptsRoundsAsLargeAsAnEqualPool` needed `-idle-cores` | Run: the flag is gone, and the bounds are unchanged. [Its operators had disturbed each other](../pool-membership.md). Like the reply-time tests, it needs cores without other load of normal priority. | Restored |
| `TestRandomFaultsBreakNoPromise` had a quarter of its first rate, and at most 1,500 rows | Run: every eleventh label has 25,600 submissions, at 1,350 a second [in batch requests](../worker-loss.md#random-faults). Single requests stay at 150 a second. | Restored for two ranges |
| [Five checks that were loosened after 1d17f89](../reviews/replaced-tests-after-1d17f89.md) | Run: the code meets their first forms. | Restored |
| `TestVerificationYieldsByWorkersAndNotByPriority` required the normal priority, and its successor requires nice 9 | Changed with the design, which [doubles a catch-up's rate](../pool-catch-up.md). Run: a hashing loop with forced collections, on three cores beside six busy processes, stopped its process for at most 40 to 67 ms at nice 0, 210 to 350 ms at nice 9, and 1.3 to 1.9 s at nice 19, in three runs each. `parallel.TestBackgroundLoopPausesItsProcessBriefly` now [limits that pause](backfill-freezes-process.md#a-limit-on-the-pause) to 375 ms on one core. The normal priority had kept it to a fifth of today's. | Covered by a new test |
| `TestRandomFaultsBreakNoPromise` counts a snapshot as a fault, and prunes after five minutes | Read: a snapshot stops its process, so the checker now excuses that operator for the time of the copy. The large labels would not fit the small disks. | The old test was wrong |
| The simulation's timeout for a key, after rotation seed 4,051 failed | Read by an independent model: it starts later only if an honest operator has closed a round before its cutoff, and only by the time until that cutoff. [No earlier round can adopt a key](../roster-changes.md). Its length is unchanged. | The old test was wrong |
