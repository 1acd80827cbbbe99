# Cryptography review

A model that wrote none of the code compared it with `docs/spec.md` and the design's fixed rules, at commit 8982b14, and read the
journal only afterwards. This is no human audit. No paper was opened: the equations were derived again from the specification.

It read `internal/crypto` (the kernel's generator, not its output), `protocol`, `verify`, `internal/operator/ceremony`, `internal/service/mixer`,
`internal/peer/bulk` and `internal/machine/cascade`. It found no fault in a proof equation, a challenge or the decryption gate.

## Faults found

Each fault has a test that failed before its fix.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | The permutation outlived its proof. The shuffler wiped its scalars and blocks, but pooled workspaces and accumulator batches kept output rows in input order, up to 8,192 in each batch. No code read them again. | Workspaces are wiped on release, the prover's batches after their sum, and every buffer when it is resized. | `TestPooledMemoryIsWiped` and `TestProverWipesItsWorkspaces`. They find fields by reflection, so they cover buffers added later. |
| 2 | Go matches JSON names in any case, even `k` with the Kelvin sign, and the last match wins. A false network file could show the real `network_id` to `jq` and load under a second `NETWORK_ID`. Proposals and amendments had the same gap. | `textfile.DecodeJSON` refuses repeated names, and names that are not lower-case ASCII. | Two network vectors, `TestDecodeJSONNamesCause` |
| 3 | An issuer could frame an honest operator. Issuer IDs have 64 bits, so about 2^32 keys give two with one ID. After a rotation from the first to the second, any honest batch was `invalid_batch` evidence under the network file's key. | An issuer signature never counts as evidence. A cheating source could already evade that rule with an unknown ID. Such a batch still gets no ack. | An evidence vector that copies the ID. No collision was computed. |
| 4 | If the input list of `bad_shuffle` or `bad_share` evidence was itself invalid, Go's verdict depended on which check failed first, and differed from the specification and TypeScript. | One simpler rule in all three: a signed shuffle or share of an invalid list is evidence. | Three evidence vectors |
| 5 | Go accepted a comma, an offset of `+24:00` and a tenth decimal in `genesis_time`. | A pattern beside `time.Parse` | Three network vectors |

No hash, signature or byte layout changed. For fault 3, refusing to adopt a colliding key was considered. It adds a rule to every
client, and its test needs a real collision.

The wiping of fault 1 raised the share of `memclr` from 0.7% to 1.1%, in one profile each of shuffling, proving and verifying 8,064
rows on one core. Three alternating runs on a busy machine could not resolve it: 69, 55 and 66 µs of CPU time a row to shuffle and
prove before, and 69, 68 and 56 µs after.

## Questions from the second verifier

| Question | Result |
|---|---|
| Do roster keys decode by ZIP-215? | Both programs agreed with the specification. A vector now has a non-canonical key. A torsion variant of another operator's key gains nothing: statements bind the signer's index, and every operator signs the network file. |
| Must a tip's label match its batch's? | Yes. Intake and both verifiers agree, and a transcript vector now shows it. |
| What does a client check of a successor? | A valid file with the amendment's ID. For a fetched file, a quorum must also serve the same addresses. |
| May a required member be omitted? | Left as specified: it parses as zero, which the hash or signature covers. Receipts and API responses still match names in any case, so the specification now says to act only on the verified values. |

## Checked, with no fault found

| Subject | Argument |
|---|---|
| Completeness of the shuffle proof | Substituting `r̂_i = R_i - u'_i R_(i-1)` and `ω̂_i = W_i - ω'_i R_(i-1)` gives the code's `ŝ_i = W_i + c R_i - s'_i R_(i-1)`. Each halved point is doubled exactly once. |
| One randomizer | One `s_4` multiplies all ten bases, and each column's residual is compared with the identity by itself. The `u_j` bind both lists and the `C_j`, and `c` binds every other point. |
| Merged verification | The residual is `Σ α_k (S3_k + β_k S1_k)`, and `Σ α_k S4_k` in each column. Weights are secret, and drawn after their proof is fixed by its hash. A redo keeps a prefix's weights, of which a verdict excludes one value. Bisection keeps a valid prefix below an invalid one, so it names only a false proof. The sum for S5 crosses chunk boundaries correctly. |
| Skipping one's own proof | It is keyed by stage ID, operator and proof hash. Both neighbors' terms are still summed. |
| Decryption proof | `e_i` and `f_j` bind the list, range, operator, public shares and all elements. Each segment draws its own nonce. |
| Combination | The differences `m - k` within a quorum are a subset of those within the roster, whose product is `±(k-1)!(n-k)!`, so the division is exact. Each pack is read before the in-place sum overwrites it. |
| Key share | It meets only the library's scalar arithmetic and base multiplication, and `MultiplyByKeys`. That selects comb entries by a lane permutation or by masks, and indexes memory only by the public row. This was read in the source: no timing was measured and no machine code read. |
| Limb bounds | The largest product of magnitudes is 3 × 4 in doubling, exactly the limit of 12. A copied bucket gives 4 × 2. The multiplication's bound of 2,991 out of 4,096 was recomputed. |
| Secrets | Each chunk leaves the pool under its lock, and each job takes its own shuffler. Recycled blocks are overwritten before they are read, and are released under the list's write lock. Only canonical encodings leave the process. |
| Gate | It requires a decision, a verified chain from the locally hashed input, a quorum of distinct shufflers and the release rule. `KeyShare.CreateShare` accepts any list, but its only caller in an operator takes a `GatedList`, whose zero value is refused. |
| Key generation | A ceremony ID never recurs in a process, so an honest dealer never signs two commitments for one. Statements and commitments start with different bytes. |

`internal/service/mixer` had no unit tests. Its new ones failed for each of four mutations: a fixed permutation, fixed re-encryption
factors, a shuffler that is handed out twice, and trust in any proof under the operator's own name.

## Left as limits

These were reasoned about, and not reproduced.

- Wiping cannot reach copies on goroutine stacks or in registers. Key shares and dealers' polynomials are not wiped.
- Precomputed secrets wait in memory. Resuming one memory snapshot twice uses them for two lists.
- Work files are hashed on arrival, not on each read. A disk that corrupts the last list can make its operator sign an invalid share.
- A malicious operator can restart key generation 16 times to choose among keys, a few bits of bias. It can also let some operators
  finish with an earlier attempt that the others, having signed a later one, refuse. No two networks result.
