# Do key epochs, roster changes and the schedule keep the promises?

A model that wrote none of the code read it before release 0.5.0, after [two](key-epochs-review.md) [earlier](rosters.md) reviews. It began with their fixes, and then with what the simulation leaves out: the operator's
`/v1/rosters` is only a model there, and its liars always move to the new roster. The first two defects lay exactly in those gaps.

## Defects of keys and rosters

Each had a failing test before its fix.

| Result | How | Fix | Test |
|---|---|---|---|
| **One liar could stop the network at a roster change.** | It answers a poll with the roster's last header, and with no proof of the change or an earlier one. The history then holds that round, so the operator skips its own copy of it, and never sees the change as final. Honest peers that were answered alike serve the same. Only a restart helped. | A header is the proof of the change that it names. | `TestLastHeaderMakesItsChangeFinalWhateverProofComesWithIt`. The race itself follows from reading: a liar can hold the poll for 5 s, and an operator reads its archive every 1.25 s. |
| **A second input set was released.** | A member is paused while its roster ends. Its honest peers then send it no header, since they have restarted. It learned of the change at once, but went on for 30 s while four liars gave it a quorum. The release rule waits 20 s. | The replica gets the last header as soon as the process has it. | `TestPausedMemberReleasesNoSecondInputSetOfItsEndedRoster`, `TestSignersTakeTheLastHeaderFromTheRosterHistory` |
| **A client encrypted to a thief, although it had seen the fork.** | A thief of a retired roster's keys has one of its addresses, and answers a new client first. The honest answers were logged as a fork, which neither encryption nor the search for the open network read. | Both SDKs encrypt nothing after a fork of the roster chain. | `TestClientThatSeesBothHistoriesOfARosterEncryptsNothing`, `a retired roster cannot rewind a client` |
| A newcomer began its first round without its pool. | It did not open `pool_listen` while it waited, so no worker could join. [The promise check](../promise-check.md) met this. | It redeems tokens, and workers redial. | `TestWorkerJoinsANewcomerBeforeItsRosterStarts` |

Three statements of the manual were wrong or missing. Disks cannot be replaced without end while an operator is gone, because no new key replaces their shares. No operator "lacks" a transcript that all
have pruned, although the one that leaves may have the last copy. And a client whose proof of a change is not the last header still takes amendments from the retired roster.

The second test passed at first, twice. The simulated liars reported their true highest round, and then their own halt, so the victim lost its quorum and restarted. They now hide both.

The third fix has a price: five retired keys and one answering operator can stop a wallet that has the genuine chain, until it restarts. A client cannot tell which of two chains came from the thief.
We considered refusing after any fork, but an abandonment and a handover need a working client then.

## What held

| Subject | Method | Result |
|---|---|---|
| The fix for snapshots | By reading: a snapshot from before the approval, from another attempt, from two rosters ago, and of a newcomer | Each counts as lost, or waits for a quorum. |
| The fix for the leaver's last round | Processes: a leaver that is stopped after its signature, and a member that stays. Neither gets the certificate from a peer. | Both serve the round. |
| Fresh seeds | 1,500 rotations and 1,500 roster changes before the fixes, and 600 roster changes after them. With 9 of 13, 150 of each after them. Then 330 of each with the last fix of the schedule. | No failure |
| Backlogs | `TestOutagesDuringRotationsAndARosterChange`, which is new: outages of up to 32 rounds at any point, with up to four lost disks | 330 seeds, no failure |
| All at once | One run of six processes and three workers. Three of four became four of five, with one bucket for all. A pool left, another joined, one disk was lost, and all were down for 28 rounds across the change. | 76 rounds verified, and all 499 receipts published. It takes 90 s, so we did not keep the test. |
| Key generation | By reading: two share keys, two commitments, a revealed HPKE key, an index out of range | No key without every approval, and no panic |
| Erasure | By reading: a joining process with an old history, an old or empty disk, and a retired process | No needed share is erased. |
| A lost share and `petrel status` | By reading | It lowers the margin, so the advice on disks never leads to a fifth lost share. |
| A worker's verdict on a client's retry | By reading | It follows a whole verification under final settings. |

A handover after a roster change has only its existing test. Nothing here ran on separate machines.

## The schedule

We climbed from drawn and written plans towards the largest charge of an honest operator. Four liars accuse everybody, and trickle, alter or withhold lists, claim files and offers, cheat and withdraw.
Written starts mattered: four liars in a row before one victim. About 1,800 variations of drawn plans excluded nobody.

| Rows | Plan | At 0bf8c9cc | Result |
|---|---|---|---|
| 250,000 | The predecessor trickles wrong bytes from before its signature, and so takes the two steps of slack that 5afbf6f9 gave a slow receiver. | Charged 7.0 s | **Excluded,** at 11.2 s. With 23ee00db it is 7.2 s. |
| 250,000 and 60,000 | One liar stays the victim's predecessor while three others end attempts. In each, it streams wrong bytes before its signature. The victim completes them from an honest holder, and then needs the whole list again. | Excluded | **Excluded,** at 11.2 and 4.1 s. With f3ae98a9 they are 2.9 and 1.9 s. |
| 60,000 | A variation of that plan, after its fix: all honest relays and holders of a withheld list stall, and the receiver has a wrong prefix from an earlier attempt. | Excluded | **Still excluded,** at 4.1 s: [an expected failure](../bugs/honest-shuffler-excluded.md). Five other searches of 80 to 120 steps excluded nobody. |
| 60,000 | Four liars give a disputed list only to an honest operator that has restarted. That is excluded, so a late round does not ask it, but it still accuses the receiver. | The same | The receiver is excluded, and the round takes 104 s. These are five faults. Without that accuser, a lying receiver could stall the round. |

Before these fixes, the five families with liars ran 12 searches of 20 steps each from their known plans. The slowest round took 115 s, against the bound of 172.7 s, and the only exclusion was that of the last row. So their drawn tactics do not reach the plans above.
By reading, the skipped decoding, the warm probes, the uncharged flowing file, the spent budget and the step from self-tests change nothing in a late round of 60,000 rows that the bound relies on.

### The bound did not survive an early exclusion

We first took such an exclusion for a loss of one shuffler, and estimated 20 s and one late mix. That was wrong. The victim's one honest accuser finds it an outlier in every later epoch, and the liars join that accusation.
Each liar then delays an attempt, and withdraws just before its exclusion, which erases its charges. That makes five exclusions. An epoch took 22 s, and **the round was unpublished after 180 s, which breaks P4**.
No family of the search had the two tactics for that: joining accusations beyond the third epoch, and withdrawing in time.

| Option | Result |
|---|---|
| Count the charges of a peer that withdraws | By reasoning: liars can delay within their allowances, or fall silent instead. |
| Forget the totals when the round becomes late | By reasoning: 0.4 budgets make an outlier, and liars can cause those in a late epoch. Runs left out four honest operators in turn. |
| End the epoch when the round becomes late | It would give a derived bound of about 150 s. Not tried: it restarts every late mix, also while four are down. |
| The epoch after the one that became late has no outliers | Chosen. The plan takes 49 s: `TestLiarsThatExcludeAnHonestShufflerGetOnlyOneMoreEpoch`. Three searches of at most 200 s from it reached 74 s. [It slows some other plans.](../schedule-comparison.md) |

The 172.7 s now assume that no honest shuffler is excluded in the first 20 s. One more case follows from reading, and was not run. If all four liars and the victim spend a budget at one operator, that one doubles its waits, and is no longer late.
Liars may then exclude it in the next epoch, and so go on until the eighth.

## Limits that remain

- A thief's chain that a client has stored stays stored. The fork stops that process, and the next one asks only the thief's roster.
- A paused member needs two ticks of 1.25 s and one request to learn that its roster has ended. A `release_delay` of about a second is too short for that.
- A member that is stopped across a change keeps its share of the ended key until it runs again.
