# Can four operators break a pool?

A model that wrote none of the pool read its code against the design's rules, and ran attacks on loopback. No human has reviewed it.

**Result.** It found no way to get a share before the gate, to learn anything about a permutation, to get a wrong verdict, or to use a worker's certificate on a stream.
It found these, each reproduced by a test and fixed:

| Finding | Worst effect |
|---|---|
| [Withheld plaintexts held the buffers of all sums](../bugs/withheld-plaintexts-block-sums.md) | Three combiners stop an honest operator's checks, also without a pool |
| [Announcements directed dials](../bugs/announced-endpoints-direct-dials.md), in three ways | One peer exhausts an operator's descriptors, or probes its private network |
| [A download joined two layouts](../bugs/download-joins-two-layouts.md) | A wasted shuffle, or an honest share that looks invalid |
| [A lost file's hash was reported](../bugs/hash-reported-for-lost-file.md) | An operator waits for the rest of a round |
| [Received rows were not wiped](../bugs/exchange-messages-not-wiped.md) | A later memory dump narrows a permutation |

The first was the most serious, and no rule of the design covers it. It showed from asking what a deleted test had protected.

## The rules

| Rule | Why it holds |
|---|---|
| Each byte is written once, and computation reads the hashed copy | `bulk.File.storeBytes` skips held bytes. Only a byte's owner downloads it, and other ranges read it from there. |
| Messages match layout, job, step and version | Connections belong to one layout, the mailbox's key has the job, step and sender, and a dropped file's version is never reused. |
| One partial result for each range | `Exchange` returns one message for each sender or an error, which loses its type and so blames nobody. |
| An endpoint serves its own range of its layout | The request names the layout, and `parseExtents` refuses other bytes. |
| Progress is the slowest range's | `receiveProgress` |
| The hint is checked once, after all ranges hold it | `hint/usable` precedes the variable-time sum. If two chains race for the sums, both use ten columns. Each worker has its own weights. |
| Whole range first, fixed sizes, no range serves early | `exchangeColumn`, whose second exchange follows the unpacking. All messages leave at once, not in a fixed order, which is as independent of the permutation. |
| Exchange buffers, prepared shares and partial sums stay in memory | None reaches `bulk.Store` or a log. |
| Nonces serve one proof | `takeProver` hands each out once, and a failed proof discards it. |
| Weights follow the files' hashes | `verifyChain` hashes first, and range 0 draws the seed after all ranges have sent their totals. |
| The own proof is skipped only in its layout | `findOwnProof` |
| A fresh transfer key, applied at the offset | `encryptShare`, `TransferKey.newStream` |
| A plain share comes from the gated version | `checkGate` compares that version's own hash. |
| Both holders sync before `BatchVerified` | `StoreBodies` precedes the report. The locator then asks each layout what it has. |
| No worker sees a signed header before its sync | `appendParcel` returns it unsigned, and `waitForSignature` waits for the step's release. |
| Bodies are deleted only with their label | `DeleteLabelsBelow` is the only deletion. |
| No signature without a stored batch's body | `SetLacksBodies`, from the next tick on. The header is kept, in place of a recorded loss. |
| Download rate does not end a layout | Only a broken or silent LAN connection does. |
| Same release, mutual TLS, member list | `admitConnection` |
| Worker keys open no stream | `serveConnection` and `checkResponder`. The identity key's other signatures start with a domain string, so none parses as a certificate. |

**An observer of the LAN** sees messages whose sizes depend only on the partition. The output sort's sizes depend on plaintexts and their rows in the last list, which the transcript
publishes. Intake shows which worker gets a submission, and so a few bits of its public ID. Times follow the arrival of the input and the cache misses of scattering rows. That was read, not measured.

**Waiting for ever.** No task exchanges while it holds a mutex that another job's task needs, and none reads a peer's bytes under one. Among a verifier's failing lists, the first one's
task always returns, which cancels the rest.

## The unsound designs

Tests with a star are new.

| Design | Tests |
|---|---|
| Refetching under a hash or an open gate | `mixer.TestOpenGateDoesNotCoverRefetchedBytes`, `TestHashOfALostFileIsNotReported`* |
| Resuming an encrypted share, or counters from 0 | `mixer.TestRepeatedEncryptedShareHasAnotherKeyStream` |
| Hashing one download and computing on another | `mixer.TestShareIsComputedFromTheBytesThatWereHashed`* |
| Reusing a pad, permutation or nonce | `mixer.TestShuffleAfterAFailedWorkerReusesNoPad`*, `TestProveConsumesAndWipesTheProver`, `TestSecretsAndOwnProofEndWithTheirLayout`, `shuffle.TestEveryProofOfSeveralRangesHasFreshRandomness` |
| A message of another layout or job | `pool.TestMessageOfAnotherJobStepOrLayoutIsNotTaken`*, `TestRangeCannotRepeatAStep`*, `membership.TestConnectionOfAnotherLayoutOrKeyIsRefused` |
| A missing or repeated partial result | `shuffle.TestMissingOrRepeatedPartialResultFailsWithoutBlame`, `mixer.TestMissingPartialResultBlamesNobody` |
| Serving early, or exact sizes | `shuffle.TestUnfinishedRangeSendsNothingAndNoRangeServes`, `TestTwoJobsShareTheirMessageSizesAndNoSecret` |
| Checking a hint twice or early | `shuffle.TestNoRangeReadsAHintThatAnotherLacksOrHasChecked`, `mixer.TestHintOfARangeIsNotCheckedWithAGap`* |
| Cover from header counts or a failed lookup. Deleting a batch by its hash. | `admission.TestCopiesOnSeveralWorkersAreNoCoverAndShareTheirBody`*, `TestWorkersGiveReceiptsAndAddNoCopy`, `TestFailedLookupBatchesNothing` |
| Sealing without a lost batch | `workertest.TestOperatorSignsOnlyWhileItHasItsBodies`, `admission.TestLostBodyIsFetchedFromAPeer`, `intake.TestAbstainingOperatorGivesNoAck` |

A second model later compared this table with the design's list, by the tests' names and comments, and by the source of those in `mixer/pool_test.go`, `admission` and `workertest`.
It found two gaps, and closed them: no test made the lookup of IDs fail, and none checked that an operator without a body gives no ack.

`byzantinetest.TestPoolsReleaseNoShareBeforeTheGate`* joins them: nine operators, 20,480 rows, and two honest pools of two workers on real sockets. The last shuffler tags a row, the decision is delayed,
a worker is replaced, and a worker of a malicious operator keeps asking for every share. Its last four runs took 48 to 78 s on three busy cores. That load got honest operators skipped, with and
without pools, so the test makes no claim about exclusions. An earlier form failed once with a missing proof file: it knew the pools' files only from the transcript, and an operator had shared another chain too.
That run kept too little to identify the chain. The test now verifies every shared chain from the peers' downloads.

## Limits that remain

- The buffers of a failed exchange, the seed's messages and its key schedule are dropped unwiped.
- An overflow of a message is tested only on the routes, since no seed for it can be found. It fails `NewShuffler` before a pad is taken.
- The sort routes plaintexts before their check. By reading, four cheating combiners can send 4/9 of all payloads to one worker, or 114 bytes for each row of the round. That equals a range's
  own 2,400 bytes a row at about 20 workers.
- Four peers may hold 2,048 connections of workers, and as many sockets of unfinished dials. That fits the 4,096 reserved descriptors only while the public API leaves some of its share.
- A worker that resumes after a pause serves its former layout until it reads a closed connection. A peer with the old announcement then gets bytes that fail their hash. A paused worker was
  tested only against honest peers, in `workertest`.
- The archive's parts and the workers' public API were not attacked.
