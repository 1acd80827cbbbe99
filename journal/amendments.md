# Amendments and successor networks

## Problem

Issuers, addresses and limits must change while rounds run. If two operators disagree on whether an issuer is valid for a
label, one acks what the other's verifier rejects, and a receipt can be lost. Clients hold only the original network file.

## Decision

Five signatures approve an amendment. It travels in seals, so the agreement on a round's inputs also orders it. Every header
hashes the list of adopted amendments, so an operator cannot hide one from a client that has a later header.

**One that round `n` adopts applies from label `n+3`.** An operator may ack a label only when its settings are final.

| Delay | When acks for that label start | Result |
|---|---|---|
| `n+1` | Just before the cutoff of `n` | Round `n` is undecided, so intake would pause at every cutoff. |
| `n+2` | Just before the cutoff of `n+1` | Intake pauses whenever a decision takes almost a round, which a view change does with short rounds. |
| `n+3` | Just before the cutoff of `n+2` | Almost two rounds of margin. A stolen issuer key works for up to three rounds after the fifth approval. |

**A change of roster or key is a new network** that opens at the old one's final cutoff.

## Alternatives

These, like the shorter delays, were reasoned about and not built.

| Option | Why not |
|---|---|
| Each operator edits its configuration | Nothing makes nine edits apply at one label, and verifiers cannot follow them. |
| The draft names its first label | Approval takes an unknown time, so the label is either missed or far away. Only `final_round` works that way, because the successor's genesis is fixed first. |
| All nine approve | One lost key would block its own replacement. |
| Resharing the key to a new roster | Clients would keep their file, but five old shares, leaked at any later time, would open the new rounds too. |

## What running it on real processes showed

The state machines and the client had passed their tests against fakes. The gaps were between them:

- The API served `successor.json`, but no command wrote it, so every follower would have waited for ever at the handover.
  `operator approve` now requires the file and installs it. That alone gives five copies, and clients need five equal
  answers because the network ID does not cover addresses: one failure would stall them. So the other operators fetch it too.
- `submit` followed the successor and `lookup` did not. Labels restart at 1, so the old network could prove a successor's
  ID absent, and a wallet would have refunded a paid withdrawal. A lookup has to cover the chain of networks.
- An operator could approve a draft but not display it. `network inspect` now shows the changes and the digest.

The first handover test allowed a fixed 24 s for the second ceremony and the approvals. On an overloaded machine the
amendment expired first, and the operator refused it, which is the safe result. The test now scales that time, and the
manual says to allow days: a missed final round costs a new ceremony.

## Drafts name their network

An approval's signature binds the network ID, but `approve` took that ID from the operator's own directory. So the operators of B could
approve a closing draft for A, with a matching digest, and destroy their shares.

| Option | Result |
|---|---|
| Put the network ID in the amendment digest | Not built. Shipped wallets hash amendments to check headers. |
| Add a `network_id` member that the digest leaves out | Not built. Editing it would pass `--expect`. |
| Wrap the amendment, and compare a hash of both | Chosen. |

The first version refused a bare amendment while parsing. The format 1 fixture showed that `network inspect` must still open one, so
only `approve` refuses it. Going through the other files found one more that named no network: `data/`, which keeps its inode when moved, and so
counted as intact. It now has a checksummed `network` entry; for data from 0.1.0, a stored header supplies the ID. Receipts and submissions keep
format 1, so they bind the network without naming it, and one of another network fails as an invalid signature or proof.

## Amendments get the checks of the network file

A stricter rule for well-formed amendments would stop histories that 0.1.0 adopted from verifying. So the checks apply twice:

- **At approval, always.** A quorum includes an honest operator. This is the only check of address syntax, on which two implementations'
  URL parsers could disagree.
- **At adoption, from the upgrade's activation label,** for issuers. Approval alone was the first plan. It misses two revocations that are each valid and
  together leave no issuer, and an amendment that a 0.1.0 quorum approved and a malicious operator seals later.

Only what an amendment changes is checked. Checking the resulting settings would let one bad key from 0.1.0 block the upgrade amendment.
