# Public formats

## Problem

Receipts, headers and transcripts are checked for years by programs in other languages. Each signed value needs one encoding, a transcript of
400 MB must be hashed in parallel and while it arrives, and every length comes from an untrusted sender.

## Sources opened

"Proto Serialization Is Not Canonical" (protobuf.dev), and the start of Cosmos SDK ADR 027, which defines a deterministic subset of
protobuf in order to sign it.

## Decisions

The alternatives were reasoned about and not built. `docs/spec.md` defines the result.

| Data | Format | Alternative, and why not |
|---|---|---|
| Hash and signature inputs | A domain string, 8-byte integers and length prefixes. These bytes are never parsed. | Protobuf or CBOR: each language would need an encoder with exactly our canonical rules. |
| Operator signatures | One statement: type, round, slot and digest. | A message for each type: signing records, recovery and double-signature evidence would need code for each. |
| Receipts, headers, evidence | JSON. Signatures cover the parsed values. | Binary: smaller, but people store and read these. |
| JSON in a transcript | One valid text, checked by encoding the parsed value again. | Any JSON: two verifiers could differ on repeated members or number syntax. |
| Lists, proofs, shares | Fixed-size records without framing. The size follows from the row count. | Length prefixes: they prevent random access, and are a length to distrust. |
| File names | SHA-256 over the hashes of chunks of 576 rows. | Plain SHA-256: one core, and nothing can be used or relayed before the last byte. The cost is that `sha256sum` does not give the name. |
| Peer messages | CBOR of the Go structs, in frames over TLS. Never hashed or signed. | gRPC with protobuf: generated code, and a conversion for each message of the state machines. |

**A transcript holds every decided batch's header and IDs.** The verifier can then recompute the input set from the decision and the
previous round's IDs, so one transcript suffices to show that nothing was dropped or repeated.

**A list is signed before its proof exists.** The next operator starts on it at once. A second statement adds the proof's hash, and only
that one can be evidence. An operator that withholds its proof is skipped and not accused.

**Decoded size is bounded as well as encoded size.** One byte of CBOR, or three of JSON, can stand for an empty struct of hundreds of bytes. The
CBOR library limits each array but not their sum, which our first decoder overlooked. Both decoders now compare the number of elements
with the size of the input before they allocate.

## Verifier memory in format 1

The verifier reads lists and proofs in blocks and keeps a few kilobytes for each stage. It holds the generators, the plaintexts and the
sorted outputs, and up to 262,144 rows also the decoded last list. One run each of `petrel verify --transcript`, on 8 shared cores with
the AVX-512 kernel:

| Rows | Shuffles | Transcript | CPU time | Peak RSS |
|---|---|---|---|---|
| 60,000 | 5 | 282 MB | 17 s | 469 MiB |
| 60,000 | 9 | 398 MB | 21 s | 444 MiB |
| 300,000 | 5 | 1,412 MB | 90 s | 707 MiB |
| 300,000 | 9 | 1,988 MB | 132 s | 665 MiB |

## Format 2

A stage is signed when its list is complete, and its proof in a second record once the chain is. Evidence carries the chain's stages
without signatures, because the accused signed the chain ID, which covers them. A round that follows one of equal size takes 2,252 bytes
a row, with batches of 50, against 6,637 for a first round in format 1.

| Choice in the verifier | Reason |
|---|---|
| All files are hashed first, in a pass of their own | SHA-256 is under 1% of the time, and no later check then runs on unverified bytes. |
| The later checks run at once, and the first failure in the specified order is reported | The serial parts of one check fill the gaps of the others. A failure cancels only later checks, so the class does not depend on timing. |
| `L_0` is transposed from the submissions in cached blocks, and hashed in row order | Keeping it would take 320 bytes a row, and hashing it in file order would read the submissions ten times. |
| Outputs are compared by a keyed multiset hash and a check of their order | Sorting the payloads took 512 bytes a row. |
| Issuer signatures are summed with buckets | 6 µs for each of 2,048, against 12 with the library's method. At 128 the two tie. |

`petrel verify --transcript` on 8 cores of an otherwise idle EPYC without AVX-512, with nine shuffles. The transcripts come from
`go test ./verify -run '^$' -bench Transcript -rows N -transcript DIR`. The runs of 60,000 rows alternated with 0.1.0, three of each.

| Build | Kernel | Rows | Seconds | CPU seconds | Peak RSS, MiB |
|---|---|---|---|---|---|
| 0.1.0, in both series | Portable | 60,000 | 14.5-15.7 | 110-116 | 403-418 |
| d99709f | Portable | 60,000 | 4.9-5.2 | 38-40 | 693-938 |
| 0d59c64 | AVX2 | 60,000 | 2.2-2.4 | 16-18 | 481-555 |
| 0d59c64, one run | AVX2 | 400,000 | 13.8 | 105 | 694 |

In the profile of d99709f, sums take 53% and decoding 40%. The points `B` of `L_0` are still decoded twice, once with each submission's
proof and once for the first shuffle proof, and above 262,144 rows so is `L_m`. What still grows with the round is the input IDs and one
decoded proof. An attempt at 2,000,000 and 5,000,000 rows gave no figure: with the portable kernel, neither transcript was built within
its limit of 650 s.
