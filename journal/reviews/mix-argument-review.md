# Review of the security argument for the mix

A model that had read only `docs/spec*.md` and the vectors tried to break two claims: integrity when all operators collude, and privacy
against `t - 1`. It saw no Go source and none of the designers' notes. This is no audit and no proof.

It found no attack on the construction. It did find rules that, followed to the letter, allow one.

## Gaps, all now closed in the text

| # | The text | Consequence | Change |
|---|---|---|---|
| 1 | The gate was "checks 17 to 22 and 26". | Only check 25 binds files to the hashes behind the challenges. Without it, a shuffler picks its output projection after the challenges and proves a false shuffle, or picks `L_m` after the weights. | Rule 6 |
| 2 | No rule required valid encryption proofs before a release. Check 15 comes after publication. | A re-encrypted copy of an honest row marks its payload. | Rule 9 |
| 3 | Privacy assumed one input set without saying so. | Four malicious operators and one honest one can shuffle and decrypt. Two honest operators with sets that differ in one row reveal that row. Two quorums of five can meet in a malicious operator, so signatures alone do not exclude it. | Rule 9, and the assumption "Agreement" |
| 4 | No rule made a shuffler refuse an input that does not decode. | `bad_input_projection` would hold against an honest shuffler with a lenient decoder. | Rule 2 |
| 5 | Step 5 replaced `rK`, but `A' = rG'` stayed in the view. | The DDH reduction does not know `r`, so it could not produce `A'`. | Step 1 replaces `A'` first. |
| 6 | Step 4 "extracted" every malicious sender's plaintext. | Rewinding many adaptively made proofs can take exponential time. One trapdoor in `G'` opens only one of nine columns. | One column at a time, with the other eight keys known |
| 7 | Step 2 called the permutation between two anchors unique. | False for malicious senders' rows with equal plaintexts. Harmless. | Restricted to honest senders' rows |
| 8 | Step 3 spoke of plaintexts, which step 5 makes meaningless. | Its bound did not carry into the later steps. | A test that needs no key |
| 9 | Nothing said that whole plaintext points are public. | An encryptor with its own way to choose the embedding bytes is recognisable. | The assumption "Senders" |
| 10 | Integrity could be read to cover the choice of inputs, and errors were only given for one attempt. | Nine colluders can censor or fork. They can also grind the chain ID, so the level is 112 bits at 60,000 rows, not 128. | Both stated |

## What remains an assumption

The simulator needs each malicious permutation as its proof arrives, to compute honest shares. The soundness argument only rewinds one
proof. The text now says so, and a cryptographer should look here first. The reduction through key generation is one sentence, and ignores
the bias that a dealer gains by aborting ceremonies.

## Attacks that failed

| Attempt | What stops it |
|---|---|
| A tag in the kernel of the projection | The chain ID fixes every list before the weights. |
| A tag added before an honest stage and removed after it | The honest stage derives both projections from its own lists, so check 22 fails. |
| Intermediate projections chosen after the weights | Allowed, and harmless: each is hashed before its proof's `x`. |
| A real row exchanged with padding | Both sides have the same padding, so the cycle closes on a real row. |
| The check row as a decryption oracle, through false plaintexts | `A*` is a public sum of rows that the gate releases anyway. |
| A generalised birthday search on the check row | Every weight depends on the whole plaintext file. |
| `A*` or `Y_c` equal to the identity | D2 then forces identity shares, and no step of soundness uses `Y_c`. |
| Slices from two chains, or a proof for a prefix of the chain | Every record names the chain ID. |
| One honest stage in many chains | Its projections are public functions of its lists. |
| Rows of an abandoned stage placed in a later chain or submission | Both need the discrete logarithm of an honest pad. |
