# Review of key epochs and supermajorities

A model that wrote none of the code read [key epochs](../key-epochs.md), [their clients](../key-epoch-clients.md) and [supermajorities](../supermajority.md) against their design. It then tried to break them, in the
simulation, with mock operators, and with processes on loopback. Each fix below has a test that failed before it.

## Defects

| Defect | Fix | Test |
|---|---|---|
| With 7 of 9, three malicious operators could void receipts. More than `n − q` claims of a lost share gave up the key, on the argument that one claimant is honest. That holds only while `2q − n − 1 ≤ n − q`. In the simulation, round 1 was published empty. | Below `2q − n` claimants, an operator also needs its own `--accept-data-loss`. 5 of 9 and 9 of 13 are unchanged. | `TestLiarsCannotGiveUpAKeyOfASupermajority` |
| After a later marker 3, an honest batch passed as evidence. That was known for a verifier with only the network file. It also passed, without a warning, if the only answer was an old header. And an operator that was catching up copied the accusation from a peer, and kept it. | The check takes the round up to which the amendments are known. More than 16 rounds beyond it, there is no verdict. | `vectors/key-epochs/activation-evidence.json` in both languages, `TestHonestBatchOfAnUnknownKeyIsNotCopiedAsEvidence` |
| In such a network, a Go client that calls `FetchOpenRound` and `Encrypt`, as documented, used the first key for ever, also after a restart. Each submission was refused, and had been sent under the key whose shares are in backups. | A status that describes a key makes `Encrypt` refresh. Without key epochs, honest operators cause no further request. | `TestFetchOpenRoundFindsTheKeyOfAnUpgradedNetwork` |
| A blocked `share_copy_directory`, such as an unreachable file server, stopped all erasure, also in `data/shares`. No alert fired. | One goroutine for each directory. A pass of over 2 s counts as failed. | `TestBlockedCopyDirectoryDelaysNoOtherErasure` |
| While the disk of that directory was unmounted, the operator created the path below the mount point. The returning disk would hide that share from its erasure. | The configured directory must exist. | `TestShareIsNotCopiedBelowAMissingDirectory` |
| A symbolic link passed the check that this directory is outside the backup. | Both paths are resolved. | `TestShareCopyDirectoryMustLieOutsideTheBackup` |

The evidence fix has a price in every network, because a network file cannot show that rotation was never turned on.

| Option | Result |
|---|---|
| Keep the verdict, with a warning | A wrong result. |
| Operators always attach `key_header` | It changes what a network without rotation stores and serves, and does not help evidence that is stored already. |
| Refuse without a proof of the key | Chosen, and only for the four kinds that compute with the key. An offline check of those after round 16 needs `--amendments`. |

## Attempts that failed

| Aim | Attempt | Result |
|---|---|---|
| Give one client its own key | By reading both clients, and with their existing tests: an approved but unadopted key, a minority's header, commitments for another ID, an old header after a new one | Only a certified header names a key. Withholding answers leaves a client on an earlier key, which the security page lists. |
| A receipt under a stale key | By reading: a worker with an old key schedule, a cached verdict, a peer's batch for a label beyond the configuration | A worker forwards such a label, and none is verified before its key is final. |
| Lose or falsely expire a receipt | Three operator processes, rounds of 2 s, two runs. 16 runs of `submit --wait` around a key's last cutoff, then four of 600 payloads | All 16 were published. Of the four, two missed the cutoff: they got no receipt, 1,200 expiry proofs and exit code 1. The other 1,200 payloads were in the next round. |
| The same | `submit --encrypted` 0.3 s after the cutoff | An ordinary label was published in the next round, and the key's last label expired. |
| Pay twice, or not at all | With mock operators: the example wallet misses the last cutoff; the Go and TypeScript payout loops, and a mirror, pass rounds with `key_lost` | Each charge was paid or refunded once. These are now regular tests. |
| A majority's certificate in 9 of 13 | 7, 8 and 9 signers, and 7 with two repeated, for a header, a receipt of either slot, an amendment, a lookup proof, a fork, and a transcript's header, commits, seals and shuffles. Also a key with 12 approvals | Both verifiers accepted only nine distinct signers, in all 41 cases. The published vectors use 3 of 3. |
| A change without rotation | A directory that release 0.4.0 created, run by either release, with the client and verifier of 0.4.0 | The same file names, and the same JSON members in the network file, status, amendments, round and records. No stored file mentions a rotation. Bytes were not compared. |

## The design's rules

The rules on thresholds, signed targets, fresh HPKE keys, all approvals, the delay of 16 labels, bound key IDs, a key's last label and the syncing of shares hold in the code. For the waits that a supermajority keeps, and
for the fault counts, the review relied on the existing tests and a search for majority formulas.

| Departure | Judgement |
|---|---|
| Keys in headers, and not in the amendment list | Sound. Its cost was the evidence defect. |
| The ceremony over peer streams, with relays, and three rounds an attempt | Sound. A dealing is relayed only to a peer that has every commitment. |
| An operator without a share does not shuffle | Sound. A round still has `q` shufflers. |
| `key_lost` by claims of a lost share | It was unsound for thresholds such as 7 of 9, and is fixed. |
| Key epochs are off by default | The design has them on. A default network therefore keeps one key for ever. |

## What remains

These follow from the design, and were not reproduced.

- At a key's last label, [a receipt with one honest ack](../bugs/receipt-with-one-honest-ack.md) is lost if its signer misses one close, and not two. One malicious operator can cause such a label about every 17 rounds.
- `petrel encrypt` without `--amendments` cannot know of a later marker, and prints submissions that are refused.
- A stopped operator erases nothing until it runs again. A `share_copy_directory` that is itself the mount point is still written while unmounted.
