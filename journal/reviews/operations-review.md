# Review: the manual's procedures with one operator gone for good

A model that had not written the code read it with one question: which procedure halts the network or loses data?

## Findings

| Finding | Fix | Test that failed before it |
|---|---|---|
| With `retention`, `status` allowed the next disk while a restored operator was still fetching the headers, input IDs and outputs of pruned rounds. Only transcripts were counted. Replacing all disks in turn could lose those lists for good. | They count as backfill, until every peer of a reachable quorum has answered that it lacks them. | `TestListsOfPrunedRoundsCountAsBackfill` |
| A failed job was forgotten as soon as the peers alone were no quorum, so the margin counted an operator that could not store the next round. | It is forgotten only after a list-sized file was written, synced and put into the next round's directory. | `TestFailedJobCountsUntilItsCauseIsGone` |
| A work file was hashed from disk after it was written, so damage in between was signed. Four of five operators stored evidence against an honest one. A proved-invalid shuffler is excluded for the whole round, which with five operators is a halt. | Every read is checked against a CRC-32C of each 4 KiB that was written. | `TestRoundWithFaultyWorkFilesIsPublished` |
| Work files that were damaged after decryption were dropped, but the transcript went on naming them. | The transcript is assembled again, and the outputs file is checked too. | `TestWorkFilesDamagedAfterDecryptionAreRedone` |

For the failed job, keeping the fault and admitting submissions without a quorum would have issued receipts that might never be honoured.
The test write does not cover a failure to read the database; there the margin is too high until the next round with submissions.

For work files I first meant to hash each job's output in memory. That misses an input that changes between its hash and its use.
The round published 1.7 to 10 s after its cutoff with each file of one operator deleted, overwritten or truncated once (one row, two
runs each, busy machine). The checksum first failed on resumed downloads, whose pieces were not aligned to its blocks.

## Read, with no halt or loss found

| Procedure | Why it holds |
|---|---|
| Restore, snapshot, move | Five intact peers end the abstention. `TestFaultsAddUpWithOneOperatorGone` runs them in turn. |
| Upgrade from 0.1.0 | The upgrade amendment needs only a quorum. `TestUpgradeWithOneOperatorGoneHonoursPendingReceipts` starts four of five directories that the 0.1.0 binary left, with two pending receipts under a minimum of five. It passed at once. |
| Amendments | Approvals are stored and gossiped by every operator, so they outlive their signer. New addresses for four operators at one label cost the quorum until those have moved. |
| Handover | Shares are destroyed only after the last round is published. If exactly five approve and one of them disappears before the adoption, only four serve the successor's file, and clients with the old file cannot find it. Any other operator repairs that with `approve --successor`; the manual and the log now say so. Not tested. |
| Restore after the end of a network | The manual said to delete the backups, and an older one without `share.key` does not start. It now says to make a new one. |

`TestFormatVersion1KeepsOpening` and `TestFormatVersion2KeepsOpening` open stored directories and transcripts of both formats.

## Changed tests, compared with 0.1.0

| Test | Verdict |
|---|---|
| `TestFinalRoundHonoursLastReceiptsAndEndsNetwork` | As strict. A minimum of 100 now forbids its receipts. `TestSingleHonestAckIsHonouredAtMinimum` covers the final round at the minimum. |
| The input-set property test | Stricter. It draws both rules, and exempts only labels that can have no receipt. |
| Transcript vectors | Those of 0.1.0 remain in `format-1`. One message changed, because manifest version 2 is now known; that case is still rejected. |
| Tests of package `inputset` | As strict. The counts follow the reserve, and each round still passes the verifier. |
| `verify-cluster.test.js` | As strict. It verifies a whole round of 585 rows with both verifiers, in place of three rows of 1,283. |
| The two quota tests | As strict: each still exceeds its quota. I changed their constants again for the smaller seal accounts. |
| `TestResourcesStayLevel` | The limit is the same, and the sampling correction is right. It would have passed with no sample matched, so it now fails on that. |
| Long-poll limit, 60 to 50 s | As strict: still an exact time. |
| `TestRefusedAmendmentsAreSkipped` | As strict. Its first amendment must be adopted, which needs a valid key. |
| Command and wallet waits, 5 to 3 minutes; separate log files | Stricter |
