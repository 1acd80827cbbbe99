# The minimum round size

Release 0.1.0 deferred a small round once and then published it, because a receipt had promised that. Two late submissions of a
large label became a round of two. The fix has three parts: no ack below the minimum, a reserve of each label for the next round,
and an empty round below the minimum. `docs/spec.md` has the rule. These were the choices within it. Release 0.3.0
[removed the reserve](markers.md).

## Which IDs count for an ack

The design counts the IDs under the tips that the operator would seal. That loses receipts. A seal also lists batches that only a
peer's gossip endorsed, and the operator does not gossip those. So four malicious operators can bring one honest operator to the
minimum with batches that no other honest seal lists. Its ack and theirs are a receipt, the decision omits its seal, and the round is
empty. Only batches that the operator itself is willing to ack count now, which is a subset. Test: `TestIDsThatOnlyPeerEndorsesDoNotCount`.

## The round of the activation label

The design waives the minimum for a set with an earlier label. With `m + 1` submissions of the first enforced label and one late
submission of the label before, that decrypts a list of two, one of which was promised the minimum. Below the minimum, that round now
publishes only the earlier label. Those submissions lose up to `m - 2` rows of cover, once.

## Marking a new network

Clients of 0.1.0 refuse unknown members in a network file, and hash the amendment list themselves.

| Option | Result |
|---|---|
| A new member or version | 0.1.0 clients refuse the file. |
| The upgrade amendment, adopted in round 0 | They refuse round 0 in the list. |
| The same in round 1, without the delay | Not in the network file, so label 1 is acked before anybody knows its rule. |
| A prefix of `ceremony_id` | Chosen. The network ID covers it, and old clients treat it as opaque. It leaves 192 fresh bits. |

## The previous decision

`batches.bin` holds the batches of both decisions, which almost always overlap completely, so there is no new file. An operator that
caught up by headers gets the decision in answer to its agreement summary. A separate request would have worked too, but the summary
also compares decisions, so a second one for that round is seen as a fork.

## Smaller choices

- The reserve's seed is the Merkle root of the candidates. A flat hash would save two of five SHA-256 calls a row, but needs a copy of all IDs.
- The refusal follows after 2 s, not after the 10 s of an ack collection, so that a client that hedges learns the reason early.
- The demo set `min_round_size` to its number of submissions, to keep them in one round. The reserve would now move all of them to round 2.
  It uses 1, and starts again if the cutoff comes first.
- `TestFinalRoundHonoursLastReceiptsAndEndsNetwork` set a minimum of 100 and expected five receipts, which is the old rule. It runs
  with a minimum of 1 now, and `TestSingleHonestAckIsHonouredAtMinimum` covers the final round at the minimum.

## Removing each rule

| Removed | Tests that failed |
|---|---|
| The ack rule | `TestSmallLabelHasNoReceiptsAndExpiresOrJoinsNeighbour`, `TestUpgradeStartsThreeLabelsAfterAdoption` |
| The reserve | `TestReserveHidesLateSubmissions` and two more scenarios |
| The previous decision's tips | None of the five scenarios; `TestCopiesAndPreviousInputsAreExcluded` and `TestTranscriptVectors` |
| Sending the finished round's decision | `TestOperatorsThatCaughtUpByHeadersPublishReserve` |
| Approving the upgrade | `TestUpgradeStartsThreeLabelsAfterAdoption` |
