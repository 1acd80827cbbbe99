# Is every test that changed after 1d17f89 as strict?

This continues [the review up to 1d17f89](replaced-tests-0.5.md). A model that wrote none of the changes read, commit by commit, each hunk that removes a line from
a test, from `internal/testing` or from `promisecheck`. So it also saw tests that were both added and changed in this range. It skipped hunks that only add lines, and read the changes of the mock `apitest` only after 7bd86e15.
**The last commit covered is c4047bcf.** Unless a row says "run", the verdict comes from reading. Nobody else has checked the five restorations.

## Weaker, and restored

| Commit | Loss | Now |
|---|---|---|
| b569d9e8 | The scenario of a single machine among pools got 49 s in place of 45 s. | 45 s. Run: 42.8 s. |
| 2222c48f | A second download could cost the coordinator 20 bytes a row in place of 5. No reason was recorded. | 5. Run: 4.6, and 4.7 and 4.8 on two busy cores, so the margin is small. |
| a9961774 | A late round had to ask a list's holders within the broadcast time. The new test waited without a deadline. | The same deadline. Run. |
| 8a70bfda | Nothing checked any more that a worker wipes the encoded key share. | `TestWorkerKeepsNoKeyShareBetweenTasks` does. Run. |
| b569d9e8 | The case "few self-tests" took its verdict from the fixture, so no test counted them. | `TestOnlySelfTestsBesideIdleIntakeAreConclusive`. Run. |

## Weaker, and [open](../bugs/loosened-tests.md)

| Commit | Loss |
|---|---|
| 01f72b58 | The model of liars at any timing allows 180 s for each of five rounds, not for all together. Run: in the first form seed 44 still fails, with three rounds published, and the other 155 seeds pass. |
| a993c425 | `TestOneMachineAcceptsRoundsAsLargeAsAnEqualPool` failed, and now needs `-idle-cores`, which no script passes. |
| 32d676fa | The random-fault run has 150 requests a second in place of 600, and 1,500 rows in place of 23,000. No round has two ranges. |

## As strict, or stricter

| Commit | Verdict |
|---|---|
| a917416b, 72ace14d, 7eb87f16 | Stricter. The shorter waits of 7eb87f16 put the check inside the window that it is about. |
| 83a28afe | It only adds a test. |
| 031c58fe | It tested abstention for lost data only. 14736358 added missing bodies. |
| 9907aaf0 | Weaker, with a round of 60 s. 697c50b6 restored 20 s, and always loads across the cutoff. |
| 0c96b4bc | `sharers_test.go` went with `SharerChoice`, which has no caller left. |
| a9961774, otherwise | Private copies and mixed sources were removed with their tests. A wrong chunk, a lying holder and a relay with wrong bytes have new ones. The test of a withheld proof still needs nine shufflers, although the origin refuses that proof. |
| 8a70bfda, otherwise | The end of a network is checked in the coordinator's log and no longer in the worker's, because a worker asks for the share in each task. |
| 50c6b614 | The replaced scenario is back with its plan and limit. Silence is tolerated from a younger attempt on, and its cap follows the new constant. |
| 3fcf9e02 | An operator at half of the quorum's speed must now stay, and not only one at two thirds. |
| 6a2b6c1c, 14736358, 660e075c | Seven faults in place of two, under more load. The state `disconnected` is still asserted in `membership` and in another test of processes. |
| 40ef621e | The receipt checker exempts a lost key, but a lost key fails every run that has not allowed it. |
| c586bdf2, 4d04dfd4 | `promisecheck` excuses a worker's late reply during an injected fault. Its last pass has the whole schedule, and judges all others. |
| 267b7291 | The case of full scalars went with that parameter, whose only caller passed 128 bits. Subtraction is new. |
| 229abf6e | The test of a lost key got a peer that serves two empty lists. Its assertions are unchanged. |
| e8d8199a, 697c50b6, 15685c71, 31d419b3, 5e798abe | Expectations follow second copies, relayed batches, one report for each round, cached ID files and redirects. |
| e8d8199a, in detail | Each part has two copies, so the estimate's disk is twice as large, and the absence and the faults of parts hit two workers. One fault must now need no peer, which is stricter. Parts still move to a worker and to the coordinator. |
| 697c50b6, the worker's quota | A relayed batch was refused, and now counts against the relay's quota. Both counts are exact, and the source keeps its whole quota. |
| 31d419b3, the reader of parts | Workers now serve the input IDs, so the manifest is the file that must not open. |
| 14736358, the speed meter | The step with no worker is gone, with the guard against a division by zero. The only caller skips a pool without capacity. |
| 9c2cf976 | `SwapAndNegateIf` was deleted. Its three successors are checked with and without the sign. |
| f17ec8ba | The trigger now fails only the deletion of committed rows, because a worker also deletes another's staged ranges. The test's assertions are unchanged. |
| 870d9f59 | Stricter: a shortened ID must be `malformed_id`, and a date or a UUID must not. |
| 95c60fee | Stricter: evidence that cannot be checked offline exits with 3 and no longer with 0. The mock closes a key's last label a round earlier, as operators do. |
| The others | Renames, signatures, wrapped lines, the next unknown marker, and rosters as a parameter. The majority's seeds must still cover a fork. |
