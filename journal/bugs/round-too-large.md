# A round can be too large to finish

Status: open

A model's review of the manual and journal listed it. It has three parts, and two are fixed.

**Fixed: memory.** Nothing compared a round's size with the operators' memory, so they gave receipts for a round that would kill them at every start.
Each operator now reports in its heartbeats how many rows fit its memory limit. An entry answers 429 beyond its own figure and beyond that of a quorum, so four liars cannot lower it.
The count includes the late submissions of the previous label. Peers of 0.3.0 report nothing, and count as unlimited. Submissions in transit from other entries can still exceed the figure:
three real operators with room for 10,922 rows gave 12,458 receipts for a burst of 14,000, and published them.
The figure is cautious. With `GOMEMLIMIT=460MiB`, three operators took 50,244 of 60,000 rows and the rest in the next round, where 0.3.0 published all at once.

**Fixed: time.** `max_round_size` could be 16,777,216, although 5,000,000 rows miss the deadline after one failure. The largest round that has met it with four failures has 2,000,000 rows.
Proposals, key generation, drafts and approvals now refuse more, and entries keep a round's two labels together within that size. An existing network keeps its larger value.
The limit assumed the reference cluster's speed. A [measured capacity](../admission-capacity.md) has since replaced it.

The tests are `admission.TestRoundStaysWithinMaxRowCount`, `liveness.TestMaxRowCountFitsThisOperatorAndAQuorum` and `admission.TestEntryRefusesBeyondTheMixingRateUntilTheBacklogEnds`.

**Open: liars.** In the simulation, four liars that fill their quota at each honest operator give a label 2,000 inputs at a `max_round_size` of 100. They need that many authorized submissions, or open admission.

Each of those inputs has a receipt, from one honest ack and four malicious ones, so cutting the input set would lose receipts. A limit on acks does not reach twice the maximum either.
Each honest operator must ack a whole `max_round_size` from four peers while it hears from no other, since those may have crashed. Liars can show each of the five a different set, which gives five times the maximum.
Only a wait of 2Δ before each ack would expose that, and it would exceed the 3 s of a reply. [The quotas' entry](../flood-quotas.md) has the other options. None was built.

Expected failure: `TestLiarsCannotEnlargeRoundBeyondTwiceMaximum` in `internal/testing/simulation`.
