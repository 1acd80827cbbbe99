# Is every test that changed after release 0.4.0 as strict?

A model that wrote none of the changes compared each test, helper and test constant of commit 0de9c9d with its successor, by name and across moved files.
Most of this entry goes up to 1d17f89, and [its last section](#from-e254f173-to-the-release) covers the end. The first three sections go up to 511cfab. Tests that were both added and changed since 0de9c9d were checked only where a commit's subject said so. Unless a row says "run", the verdict comes from reading.

## Strictness that was lost

| Test | Loss | Now |
|---|---|---|
| `bulk.TestReadWaitsForAllEarlierBytes` | Deleted, although the check row's sum depended on it. Run: [a bug](../bugs/withheld-plaintexts-block-sums.md). | `TestPrefixReadWaitsForAllEarlierOwnedBytes` |
| The scenario `early restarts do not readmit blocked operators` | It got another seed and slower restarts after it failed. Run: its first form is unpublished after 180 s. | An expected failure of [loosened tests](../bugs/loosened-tests.md) |
| `shuffle.TestColumnStaysValidDuringTheNextOne` | It checked one column, when the next had only been read. Run: it found a buffer that is recycled too early in 8 of 20 runs. | All columns, once the next is finished: 15 of 20 |
| `operator.TestFaultTimersCountOnlyRunningTime` | Nothing checked that a fault outlasts a pause, or that a pause is no hung sync. | `TestPauseOfTheProcessClearsNoFault`, `TestPauseDuringASyncIsNoHungDisk` |
| `inputset.checkInputCounts` | It no longer checked that publication frees the bodies, which moved to the workers. | It checks the worker. |
| `cascade.TestSharedCoresStartNoDiagnosis` | It counted probes, which a diagnosis may omit. | It counts processor tests too. |
| `api.TestLookupIndexesEachRoundOnceAndDetectsDamage` | Its successor has one round in place of 20. | `TestLookupKeepsTheIndexesOfManyRounds` |

The check that the previous release refuses an upgraded data directory had no successor at 511cfab. It came back with the directory's version 5, as `TestPreviousReleaseRefusesAnUpgradedDirectory`.

## As strict, or stricter

| Tests | Successor |
|---|---|
| `FindMirror`, `DocumentedTestsExist`, `FuzzParseRange`, `SortOutputsMatchesPlainSort` | `ResolveMirror`, `doctest`, `FuzzParseExtents`, `outputsort`. The sort's empty case is gone, because an empty round sorts nothing. |
| `NoColumnIsShuffledTwice`, `DiscardWipes`, `RedoUsesNewPads` | The same properties through `ShuffleColumns`, which has no order of calls to violate. A failed shuffle's secrets now last until `Discard`, which the mixer calls at once. |
| The other tests of `shuffle`, and the fixtures of `mixer` and `admission` | The same assertions, most also on several ranges |
| The prefix, part and warm-up tests of `bulk` | Exact bytes and exact request counts |
| Two slow plans of `one-failure` | Regular plans, with the family's limit |
| Five tests of moving faults and slowdowns | The same plans and limits in `scenarios.jsonl`. The families' limits, the score and the seed counts without `-short` are unchanged. |
| Expected failures | Each names its error now. Three became assertions of accepted limits, and the refused payload a regular test. |
| The stored cluster of 0.1.0 | One of each of four releases |
| The check of public signatures | It follows types, and permits an internal one that has a public alias. |
| The link's rate controllers | The same values, some as literals |
| Payouts, in Go and TypeScript | The same cases, most also with an outbox. The wallet example no longer fails each statement of the library's loop, which `client/payout` does. |

## What they tested was removed

| Tests | Removed behaviour |
|---|---|
| Rolling upgrades, version negotiation, plain shares for old peers, witnesses without an order, operators without a speed report | Earlier peer protocols. `TestUpgradeFromPreviousReleaseLosesNothing` stops all operators under load. |
| Waiting for a marker, and `--marker` | Markers are approved at once. The counts across the change are still checked. |
| The old rules of `promisecheck` | It checks only networks with the on-time marker. |
| The members of the outputs state | Release 0.3.0 need not read a new state. An old state still resumes. |
| `elgamal`'s two cache limits | The mixer decides by its memory limit, in `TestCachesFollowTheMemoryLimit`. |
| A failed statement and a savepoint on SQLite | They tested the guard for drivers without commit hooks, which are now refused. |
| `max_round_size` of at most 2,000,000 | The format's limit applies. |
| A peer counts as stopped only if nobody hears it | Two operators could hear it for a while. [Another review](schedule.md) restored the rule and its test. |

## The load generator's tests, and two edits of reviews

These verdicts come from reading, by a model that wrote none of the changes.

| Test | Verdict |
|---|---|
| `loadgen.checkFiles` | As strict. Compaction was removed, and each prefix of the files is replaced by summaries with an equal report. The assertion that compaction frees requests has no subject left. |
| `TestAnonymitySetIsCheckedByTheRulesOfItsLabel` | As strict. It called only the check of submissions before. It now runs the whole check without P4 and P5, which have their own cases. |
| The lookup indexes of 20 rounds | Restored by `TestLookupKeepsTheIndexesOfManyRounds`, with an exact count of opens. |
| `api/fairness_test.go` | As strict. The delay moved to `OpenUncheckedInputIDs`, which each proof calls; no limit changed. |
| `TestEndpointRangesApplyToResolvedAddresses` | The same 15 cases and results. The dialling operator now has the peer's roster address, so this table does not cover operators in different ranges. |
| `TestPoolsReleaseNoShareBeforeTheGate` | Stricter in one respect: it also requests chains that are proved later. **Weaker in two, not restored:** after the decision it forbids bytes only for chains that end at the tagger, not for every unpublished chain, and it accepts bytes of any other chain in place of the published one's. `checkChain` still verifies each chain that gets a share. |

## The payout tests in detail

Another model that wrote none of the changes compared these with 0de9c9d. It ran the three tests that it changed, and no TypeScript test.

| Change | Verdict |
|---|---|
| The ledger's fault sequence | **Weaker, restored (run).** Two faults were active at once with one message, so the wallet's fault could pass for the store's. Each message now names its statement. The kill during a commit now hits a payment; `TestBooksBalanceAfterACrashAtEachStep` kills the other steps. |
| The wallet's failed statements | **Weaker, restored (run).** `Abandon` and `Run` fail at each statement again. `Run` had succeeded although statement 5 failed, because the loop repeated a failed staging. It now returns that error. |
| `dumpTables` | **Weaker with an outbox, restored (run).** The comparison after a failed statement left out the three tables that now hold a settlement. |
| The ledger's limit of 100 lines | **Weaker, restored (run).** The Go program had 120 lines, and only the 82 of `main.go` were counted. It has 99 now, the test counts every file, and the manual states the limit again. |
| `TestOpenBugs/RefusedPayload` | Stricter for an outbox. A callback that refuses a payload still stops the loop: `TestSetAsideRounds/RefusedOutputs` asserts its error and no payment, and [the manual](../../docs/payouts.md#a-settlement-callback) says so. The bug is fixed only for wallets that change to an outbox. |
| The two cases `WithoutHook`, and `FailedStatement` and `Savepoint` on SQLite | Removed behaviour: they ran through the guard for drivers without hooks. The refusal of such a driver is tested, and is in the changelog. With hooks, `ReturnedFailure`, `HandledConstraintError`, `RollbackAtEachStatement` and the set-aside tests still run on SQLite. |
| A full SQLite file of 40 pages, not 20 | As strict. The schema is larger. The row of 1 MiB still exceeds the limit, and both errors are still asserted. |
| An unsupported checkpoint of version 3, not 2 | As strict: it is the first unsupported version. |
| 50 withdrawals in `package.test.js`, not 25 | A larger workload with the same assertions. |
| The lost commit in TypeScript | Unchanged with a callback. The new run with an outbox needs a third round for its refund, and loses no answer of a refund's commit. |
| `SIGQUIT` for PostgreSQL in TypeScript | As strict. It ends a server whose directory is then deleted, and the ledger's tests still wait for their pools to end. |

## Other changes after 511cfab

No assertion, limit or seed was loosened. Most changes add tests or rename helpers.

| Change | Verdict |
|---|---|
| `liveness/stops_test.go` | Equal to that of 0de9c9d again. |
| `outputsort.sortOnRanges` | It takes the product's new sample size, with the same assertions. |
| More shards for `opstest` and `workertest` | The tests are unchanged, but fewer share a set of cores. It followed a failure of `TestRollingRestartUnderLoad`, whose slowest rounds on busy cores are [slower than in 0.4.0](../parallel-ci.md#the-first-whole-run). The [likely cause](../parallel-ci.md#restarts-on-starved-cores) is a higher fixed CPU cost. |

## From e254f173 to the release

[Another entry](replaced-tests-after-1d17f89.md) and [a review](sums-ranges-schedule.md#the-changed-tests) cover the commits up to e254f173. **The last commit covered here is 1422af87.** We read every changed or removed line in tests, helpers, plans,
the Makefile, `.ci/run` and the checks of `promisecheck`, and each line that was added to an existing test. No test was removed, and no stored plan or seed count changed.

| Change | Verdict |
|---|---|
| `TestSourceThatStopsOrTricklesGetsNoSlack` went from exactly two sources to "not one". | **Weaker, and restored:** each case has its exact count, 2, 2 and 4. |
| `TestSlowReceiverRarelyChangesItsSource` keeps one source up to 13 s in place of 20, and allows seven in place of three at 24 s. | Lower expectations, because the slack [was halved](release-keys.md#the-schedule) to protect honest shufflers. The test is younger than e254f173. |
| `rotation-cluster.test.js` waits for round 20, after it had failed. | The test was wrong: a network file refuses its key only from then on. The assertion is the same. |
| More tests are sampled, and `make test` runs a sixth of the slow TypeScript files and of the portable build. | `make test` checks less. `make test-all` and `.ci/run` skip none of them. |
| The vectors of RFC 9497 come from the module circl. | Stricter, since the two tests are never skipped. |
| `TestDuplicateInstancesAreRefused`, and the three tests of seeds | Moved into helpers, with the same cases, counts and observer |
| Tests of `admission` | New arguments and field names |
| The simulated false complaint also calls its list invalid. | It keeps its power under the new rule for decoding. |
| `promisecheck` follows keys and rosters, and so allows amendments. | It checks the configuration hash against them. A small label needs `awaiting_submissions` only if all of it was sent. An operator's last round gets no final lookup, and normally has no load. |

The author of this section changed the following, so another model read their diffs. It found each at least as strict as before.
The plan of the expected failure on early exclusions has also moved to a file, and was extended for a second test.

| Test or helper | Change |
|---|---|
| `TestLeavingOperatorServesTheLastRoundThatItHasSigned` | The same steps, through a shared helper. The leaver now adopts the header before it retires, so `TestSignersTakeTheLastHeaderFromTheRosterHistory` covers the retired process. |
| `a retired roster cannot rewind a client` | Two more assertions |
| The simulator's liars | They also hide their highest round and their halt from a returning operator. A tactic that they use in turn starts again in each epoch. |
| The simulator's roster change | A member's replica gets the last header, as in the product. |

After that review, `each withdrawal across a roster change is paid once` failed on a second race: the scheduled rotation was adopted before the roster, and the test followed that key.
It now waits for the header that names the roster, and requires payments under that header's key and the next. It passed twice with the rotation forced first, and twice without forcing.
