# A share of each round for each issuer

## Problem

Capacity went to whoever was first. When one wallet filled a round, the single withdrawal of another wallet expired.

## Options

| Option | Verdict |
|---|---|
| A quota for each issuer in the network file | Rejected. It needs a new format and an amendment for each change of traffic, and a quota wastes all that an issuer leaves unused. |
| Each entry keeps a reserve for its own clients | Rejected. It needs no count from peers, but a wallet would have to find each of nine entries to use its share. |
| Release the reserves shortly before the cutoff | Rejected. Most submissions arrive late, so the share would be sure for few of them. |
| Equal reserves, counted over all entries' batches | Chosen |

With `n` issuers and a capacity of `C` rows, each has a reserve of `C/(4n)`, less what it has sent. An issuer may take its own reserve, and whatever no other reserve covers.
A half in place of a quarter would cost a single wallet with a spare key 25% of its capacity, and not 12.5%. At 6,000,000 rows and four wallets, a share is 375,000 rows, which is a usual round.

The rule applies twice: to `max_round_size` with the counts of a label, and to the mixing capacity with the counts of a round. A round includes the late submissions of the label before.
With counts by label alone, a wallet could fill the next round with late submissions, and then claim a fresh reserve under the next label.

## Counting

An ID does not cover the issuer, and a coordinator sees only IDs. So the process that verifies a batch adds each submission's issuer number, one byte on the LAN for up to 24 issuers.
The index counts an ID once. Counts for each batch would be smaller, but a malicious operator could then use up a wallet's share by repeating its submissions.
A label with one issuer has no numbers, and none of this code runs.

## Wrong guess

An entry does not know what the others have in transit. The first version only limited each entry to its part of an issuer's remaining capacity, and expected an excess of one row for each entry.
In 3 of 10 runs of `TestFloodAtAllEntriesLeavesTheShare`, the flood took 32 or 33 of the other issuer's 100 rows: a batch leaves the transit count once a quorum holds it, and an entry outside that quorum acts on an old count.
A reserve now stays open until the label exceeds `max_round_size` by a quarter. The test then passed 40 of 40 runs with the whole share. A label could already exceed that size by half.

A malicious entry could push a label past that quarter, so the unused part of a reserve now stays open at any size. We had feared for the limit of twice `max_round_size` receipts.
By our argument it holds: honest entries give all issuers together `max_round_size` rows, and each at most twice its part through their lag. The counts are [stored with the batches](bugs/restart-forgets-late-submissions.md), so a restart opens no reserve again.

On five operator processes with pools and a `max_round_size` of 800, one issuer sent 3,000 submissions and got 701 receipts. A second then got all of its 100.

## Limits

- The mixing capacity has no such allowance, because it stands for memory and the deadline. There, a lagging entry can give away what arrives during its lag.
- Malicious entries ignore the rule, and [can fill the mixing capacity](bugs/malicious-entry-closes-share.md).
- A full disk or a late round stops all issuers alike.
