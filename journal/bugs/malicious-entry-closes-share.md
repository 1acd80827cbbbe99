# A malicious entry can close another wallet's share of a round

Status: open

**Found by** the [review of tokens](../reviews/tokens.md). A malicious operator ignores [the shares](../issuer-shares.md), and batches all that one issuer has authorized. The other issuers' submissions are then refused, and can expire. None has a receipt.

**Fixed: `max_round_size`.** A share closed once the label exceeded that size by a quarter. Its unused part now stays open at any size of the label.
A liar had a second way: it showed an entry submissions that no other operator would ack, so that their copies filled the entry's own quota. Copies now leave room for the unused shares.
The tests are `admission.TestMaliciousEntryCannotCloseAShare` and `TestCopiesOfAMaliciousEntryLeaveTheQuotaForAShare`.

**Open: the capacity.** Liars that fill the [measured capacity](../admission-capacity.md) or the disks still close every share, because more rows would exceed the memory or the deadline.
Refusing their batches does not help, since their own seals list them. Four liars can add [20 times `max_round_size`](round-too-large.md) to each label, so only a capacity far above that size is out of their reach.

Expected failure: `TestMaliciousEntryCannotCloseAShareOfTheCapacity` in `internal/service/admission`.
