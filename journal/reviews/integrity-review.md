# Review: a wrong output past a verifier

The question: how can anyone get a wrong output past `verify` or `sdk/typescript/src/verify`, even with all nine keys? A model that
wrote neither read both against `docs/spec.md` and `docs/spec-shuffle.md`. It found no fault in the checks of format 2, and two ways
around them. It did not review the group arithmetic, the prover, the operators' rules for privacy, or the proofs of format 1.

## Findings

| Finding | Needs | Fix | Test |
|---|---|---|---|
| The Go verifier reads a plaintext file three times: for its hash, its check row and its payloads. `GetVerifiedOutputs` ran it in place on a mirror's directory. A writer that alternated two contents got an invented output within three attempts, in each of three runs. | Five identity keys, and write access to the mirror | The client verifies a private copy. Comparing modification times was rejected, because the writer can set them. | `TestMirrorThatChangesDuringVerificationCannotCreateOutputs` |
| A valid transcript shows that some issuer signed each input. Identity keys can add an issuer, or name a successor with its own. The claim that stolen identity keys cannot create an output was therefore false. | Five identity keys | See [wallet-review.md](wallet-review.md). | There |

`petrel verify` still reads a local directory in place, and `docs/cli.md` says to copy one that others can write to. The TypeScript
verifier compares the inode's change time at each read, which a local writer cannot set but a hostile file server can.

## What held

| Attack | Why it fails in both verifiers |
|---|---|
| A missing or altered Bayer-Groth equation | All 15 were compared, term by term, with the six `verify…Argument` methods of Swiss Post's Java code in `Cipheritall/crypto-primitives`. The specification's PDF was not opened. Each challenge hashes the statement and all earlier messages. |
| Padding rows from the prover | M2 and M5 sum over `N` rows, V4 runs over `8n`, and every file has an exact size. |
| Choosing a list after the weights | The chain ID covers both end lists. The verifier hashes `L_0` from the submissions, and projects both itself. |
| Choosing a projection after `x`, or a gap between two proofs | The hashes of both projections enter the challenge, must equal the neighbour's, and are those of the files. |
| Errors that cancel in Go's batches | Its weights come from the system's generator. TypeScript does not batch equations. |
| Wrong plaintexts | The check weights bind the last list, the range and the file. D3 is checked in all nine columns. |
| Slices of two chains, a gap or an overlap | Every share names the last stage, and the slices must tile the list. |
| A second encoding of a plaintext point | Both refuse it. Our version of libsodium refuses a set top bit, also on the identity; we tried both. |
| Downgrade to format 1 | The manifest's digest has the version in its domain, and the records must agree. Format 1 is refused from the first label that enforces the minimum. Before that, it has its own complete proofs. |
| Hiding the activation | The network ID covers the prefix. The upgrade amendment is in the configuration hash of the header and of the previous header. |
| Early commits by only a quorum, or mixed with commits | Both require all `n`, under a statement type of their own. |
| Publishing the reserve twice | Round `r` takes only the labels `r - 1` and `r`, and removes the inputs of the previous header, which its own header names by hash. |

## Limits of a transcript

- A header does not name its decision. Five identity keys can sign another `previous_decision`, and drop the reserve. They can equally omit
  any batch. That loses inputs and invents none, and `verify --receipts` shows it.
- Two valid transcripts can belong to two histories. Only the header chain shows that.
