# Review of the cascade's privacy and of attacks on its schedule

A model that had not written the code read it with two questions, and built each suspected fault as a test before fixing it.

## Can four operators learn anything about a victim's row?

No way was found. This is a reading, not a proof.

| Claim | Why it holds |
|---|---|
| What is verified or decrypted is what was hashed | No byte of a file's available prefix is written again, and a resumed download starts after it. A wrong hash drops the file together with its decoded points, prepared shares, check row and every task that read it. |
| No pad or permutation serves two inputs | Each `Shuffle` job takes a new shuffler. `hasUsedPad` is set before the first addition, and only unused pads return to the pool. Nothing survives a restart. |
| Every row of the first list had its proof checked locally | A batch is stored only after `verifyCandidates`, whether it was pushed or fetched after the decision. Verdicts are cached by a digest of all bytes. |
| No work file leaks early | Share and plaintext files are written only for a `GatedList`. Prepared shares stay in memory, and the outputs file has a random name. |
| Restarts, absences, clocks and epochs add nothing | The cascade stores nothing, so each process passes the release rule and verifies a chain itself. The gate compares each chain with the decided root, row count and list hash. |
| Small sets | The gate refuses a set below `GetMinInputCount`, and rounds after the final one are empty. Labels from before the upgrade keep the old minimum of one, which `docs/security.md` states. |

## Can they stall a round, or get an honest operator excluded?

Yes. The seeded simulation had found none of these.

| Attack | Liars | Effect | Fix |
|---|---|---|---|
| A first stage with a zero `input_list`, sent before the peers have hashed theirs | 1 | They followed it. Such a chain never passes the gate and has no late shuffler, so the round stops for ever. | Zero list hashes are refused. |
| A signer reaches its record limit with other records at each peer | 1, with three silent | Honest operators disagreed for ever on stages and exclusions. | Reaching the limit counts as signing every accusation of the epoch. |
| A late ring order, and then a withdrawal that restores the first order | 2 | Honest shufflers withdrew, since their secrets were gone. If the first chain had all its proofs, they kept the old stage and held other secrets, so their next proof would have been evidence against them. | The leader's ring has its own `Stage.Epoch`. |
| A predecessor ends its list with wrong bytes just before the timeout | 1 | The receiver had not complained when the peers' wait ended. Each further liar cost it two timeouts, where peers allow one. | It complains one timeout after the signature, and a source gets one timeout in all. |
| Three holders stall, and the honest origin is asked last because it once failed | 4 | The origin was accused without a request. | An origin is accused only after it has failed itself. |
| Open requests on every connection | 1 | Calculated: 144 connections of 512 streams with 64 KiB each, or 4.5 GiB. | 1,024 open requests for each peer. |

Excluding a signer at its limit is not enough. Its accusations may have reached only some peers, hence it counts for all. A second liar's
equivocation, or its own flood, can refer to a stage that only some peers accepted. So records are now logged and relayed without their
stages, and an equivocation leads to signed accusations in place of an immediate exclusion.

## Do the tests notice a missing defence?

Thirteen defences were removed or broken in turn, and each change now fails a test: signing before the input's hash, keeping a file with a
wrong hash, output before the check, check shares for other plaintexts, a gate without verification, no dispute, skipping the sender on a
complaint, immediate exclusion of an equivocator, no exclusion at the limit, used pads returned, a failed shuffler reused, weights without
the chain, and check weights without the plaintexts. The other rows of the mix in `docs/testing.md` were matched to tests by reading or by name.

That experiment also found a mistake of this review. The first fix made the new flood test vacuous, because its records had a zero `input_list`.

## Left

- Nothing limits the rate at which a peer downloads files or padding, so it can fill an honest operator's link. Not reproduced.
- An operator's timeouts start when it holds the decided input set. Liars that give large batches to one honest operator alone could get
  it to accuse the others while they fetch. Not reproduced. In both cases the chain keeps an honest shuffler.
