# Every on-time submission in its own round

## Problem

Release 0.2.0 held back `min_round_size` submissions of each label, to hide the label's late ones in the next round. Those users waited a
whole round, and hid among only 100 if traffic paused. One operator could also choose them: among 101 honest users, and with 105 submissions of its
own, it left a victim as the only honest row of a list. Without the reserve, a late submission must wait for cover before it gets a receipt, and a
timely receipt must be in its own round even if a malicious leader picks the seals. [docs/security.md](../docs/design/receipts.md#why-a-receipt-is-honoured)
has the rules, and [markers.md](markers.md) how a network switches to them.

The design had already rejected four cheaper rules. A shorter wait before a well-filled round lets a malicious entry move a victim into a round of its
own 100. Voting only for proposals that cover every seal livelocks. Holding back half of each label delays half of all payouts. Ranking the reserve by
the issuer's signature lets the issuer choose it.

## Hiding the extra message delay

Closing before sealing adds one message and one sync to the path from the cutoff to the proposal.

| Option | Result |
|---|---|
| A seal lists everything that its signer holds when it seals | Rejected. Seals then differ by the batches in transit, and nobody can build the input set before the proposal. |
| A seal lists exactly the closing tips of all operators | Chosen. Honest seals are equal, so each operator builds the input set from its own seal, two messages before the proposal reaches it. The service reuses that build for any value with the same batches. |
| The leader proposes on five seals, without the wait of Δ/4 for more | Chosen. Further seals add nothing now, and a slow operator's seal no longer delays the proposal. |
| The cascade also starts on the expected set | Rejected by reasoning. The leader shuffles first and has the real proposal before the build ends, and a wrong guess would use up the precomputed shuffle. |

If any peer's closing tips are unknown or missing, the seal lists all that the operator holds and nothing is built early. The price of equal seals is that
a batch which has reached no peer by the cutoff belongs to the next round, although its entry holds it. It cannot have had a receipt.

These are seconds after the cutoff on nine machines with 80 ms round trips, for rounds of 60,000. The two builds of a pair alternated, and each
figure is the median over the rounds.

| Build | Operators | Rounds | Proposed | Input set built | Released | Published, median (range) |
|---|---|---|---|---|---|---|
| The commit before closes | 9 | 5 | 0.07 | 0.14 | 0.25 | 3.9 (3.6-4.1) |
| With closes | 9 | 5 | 0.11 | 0.15 | 0.29 | 4.3 (3.2-4.5) |
| Release 0.2.0 | 7 | 3 | 0.08 | 0.11 | 2.23 | 3.1 (3.0-3.5) |
| With closes, and other work on the cascade | 7 | 3 | 0.13 | 0.15 | 0.35 | 2.9 (2.9-3.5) |

So the proposal comes 0.04 to 0.05 s later, and the input set 0.01 to 0.04 s later. I did not measure the early build by itself. In the first pair the
times to publication diverge only after the proofs, and five rounds cannot separate that from noise. The commit without a wait releases 1.9 s earlier, which
the cascade still hides. With the reserve, the first round had 59,900 inputs; now every round has 60,000.

## Where the code departs from the design

- **A close signs only its round.** The tips travel beside it on the authenticated connection. A restart permits a second close, so a signature on
  the tips could never be evidence.
- **Closing tips cover every batch that the operator is willing to ack,** except its own new ones until it acks or counts them. That is a superset of
  "acked or counted", and makes the batches that an operator regains after a loss of its disk need no special case.
- **A seal is not forwarded as a close.** Five seals still close a round, but an honest signer resends its close until the decision anyway.
- **Two more cases end the wait for a peer.** Its later close replaces its earlier one, and it can say that it abstains. Otherwise a peer that lost its
  disk just after its close, and restarted at once, was never silent and cost the whole batch timeout.
- **"Silent to the peer" ignores whether that peer hears four others.** An operator that receives nothing would never report anybody as silent, and it
  is exactly the one that gets no fetch request.
- **The machine never sees an input set.** A job subtracts it from the late batches, and only when an ack lacks cover.
- **The commit without a wait and the limit on seven confirmations need no marker.** Both are local rules that are safe beside 0.2.0.

## The batch timeout is an assumption about our own fetch code

The design asks for quotas that keep what liars add under half of the batch timeout. Honest peers can name 16 quotas, or 1.6 GB. Until its seal, an operator
now fetches no excess for seals (54 more quotas) and nothing of a flooded later label. That was the easy part. With every link fast, liars could still stall
the fetch of a single quota, which takes 25 to 33 requests:

| Tactic | Calculated delay | Change |
|---|---|---|
| Four claim to hold the lane, and trickle or ignore requests. Holders were asked in rotation. | 1.6 s or more for each range | Each chain asks the holder that was fastest. |
| They send 1 MB of duplicates every 3 s, which counted as congestion. | 3 s for each range | For closing tips, a complete reply permits the next request. |
| The source pushes every other batch, and each reply ended at a stored one. | About 660 round trips for 16,384 batches | For closing tips, a reply ends only at a held batch. |

I had expected only the first. My first fix for it kept its state in the fetch of the parent batch, and lost it whenever a batch arrived out of order. The
scenario failed, and the other two tactics came from asking who else can reorder batches. With all three at once,
`TestLiarsDoNotStallFetchBeyondBatchTimeout` now fetches one quota in 5.3 s of simulated time, on links without a rate limit. No flood ran on real machines.

## Overdue rounds

Agreement ran at most 16 rounds ahead of publication, so each 16 rounds had their own release wait. It now runs 16 ahead of the last decision, and only the
cascade is limited by publication. Five operators that return after 144 cutoffs refused submissions for 235 s in the simulation, and now for 75 s: 30 s of recovery,
20 s of release wait, and about 0.15 s for each header in turn. Raising the constant would only have moved the limit.

I had missed that the old limit also stopped intake, since a label opens only three rounds after a decision. On an overloaded machine, `TestResourcesStayLevel` then
failed with rounds of 0.5 s, probably because load kept arriving while publication fell behind. Intake now has its own limit of 16 unpublished labels.

## The status after a pause

Heartbeats that were queued during a pause looked new. A peer now counts again only when its heartbeat's clock has passed the estimate of that clock at the end of the
pause. An echoed nonce would need no clock, but peers of 0.2.0 would not echo it. Only the status uses this. Suspicion does not, or a pause would make an operator accuse every peer.

## The upgrade

`TestRollingUpgradeUnderLoad` starts nine operators of the real 0.2.0 binary, with a minimum of 5 and rounds of 3 s, and upgrades one in each round.
The ninth then upgrades, is gone, or is refused and upgrades later. The three cases gave 528, 495 and 561 receipts and lost none, and every round up to the
second under the new rule verified. The 0.2.0 client still submitted, and the 0.2.0 operator refused the upgraded data directory.

## Tests that changed

| Test | Change |
|---|---|
| The tactic `proposeTwoValues` | Equal honest seals made both values give one input set. It now adds a batch of its own to each. |
| `FuzzPeerMessage` | It injects 100 ms later, so that the proposal still precedes the frame. A forged certificate for a value that nobody has needs five keys. |
| `TestSingleHonestAckIsHonouredAtMinimum` | The batch arrives without a link delay, because its ack now waits for a job, 100 ms before the label expires. |
| `TestSmallLabelHasNoReceiptsAndExpiresOrJoinsNeighbour`, `TestFiveSealsCloseRound` | They expect the new rules. The scenarios of the reserve run on a network of 0.2.0. |
| `TestReleaseLatencyWithOperatorsDown`, the margin check | Stricter: no 2Δ, and no allowance after a pause. |
