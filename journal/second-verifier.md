# The second verifier

A transcript is publicly verifiable only if a program that shares no code with the operators can check it. `petrel-verify`
in `sdk/typescript/` is that program. A model wrote it from `docs/spec.md` and `vectors/`, without reading the Go source. The
Go binary served only as a black box. This tests the specification. It is no audit, and a flaw in the specified protocol
would be in both verifiers.

## How faults in the specification were found

| Method | Result |
|---|---|
| The 290 published vectors | All agreed on their first run. No hash, layout or equation in the specification was wrong. |
| 40 edits of a network file or receipt, given to both programs | Both accepted or both rejected 25. The other 15 are faults 2, 3 and 4 below, and a comma for the decimal point in `genesis_time`, which Go accepts and RFC 3339 does not. |
| 337 edits of a fresh three-operator transcript, each with its manifest signed again | The verdicts always agreed. The class or operator differed in 8: faults 5 and 6. |

So passing the vectors did not show that the specification was complete. Every gap was in what a reader does with unusual text.

## Faults, and the answers that the specification now gives

| # | Open question | Answer | Settled by |
|---|---|---|---|
| 1 | May a receipt or header have unknown members? The API adds some. Is `null` absence? | Outside a transcript, yes to both. | The binary |
| 2 | Does the network file's ban on unknown members reach into `signatures`? | Yes, at any depth. The first TypeScript version guessed no. | The binary |
| 3 | What about an omitted required member, a repeated one, `"Version"`, or `1.0`? | Writers never produce them, and readers may differ. Go accepts the first three, and TypeScript the second and fourth. | The binary |
| 4 | What are a host and a port? | A character set, and 1 to 65535. The first TypeScript version accepted ports 0 and 99999. | The binary |
| 5 | Which class does an amendment's address with `<` or an escape sequence get? | Either `format` or the later check's. Go takes `\u003c` as canonical and `<` as not, the reverse of the text. Both reject the transcript. | The binary |
| 6 | Whom does a failure name if the record says operator 0? | Nobody. | The binary |
| 7 | Are durations "whole milliseconds" or "rounded"? | `30.0001` is invalid. Rounding only undoes floating-point error. | A vector |
| 8 | RFC 3339 allows `t` and `z`. Does `genesis_time`? | No. | The binary |
| 9 | Is a repeated share a `file_set` failure? | No. It names one file, and fails as `share_record`. | A vector |
| 10 | Does evidence hold if its file is missing or has another hash? | No. | Two vectors |
| 11 | Are roster keys decoded by RFC 8032 or ZIP-215? | ZIP-215, like the keys in signatures. | Reasoning only |
| 12 | Does a batch with a tip's hash but another label satisfy the tip? | No. | Reasoning only |
| 13 | What does a client check in a successor, and does the three-round delay apply to finding it? | Its validity and ID, and no. | Reasoning only |
| 14 | Must a verifier parse `2^27` bytes of `[[[[` to learn their class? | No. Valid files have more than 16 bytes for each bracket or comma, so it may count those first. | Reasoning only |

## Design for format 1

Group arithmetic on `BigInt` is nearly all of the cost. In `@noble/curves` 2.5.2, decoding a point took 120 to 180 µs, an addition
6 µs and a scalar multiplication 1.9 ms. A row has 175 encoded points with nine shuffles and five shares, so decoding alone sets a
floor of 21 to 31 ms a row. The verifier therefore decodes each list once for both shuffle proofs that use it, and each share once for
both its proof and the combination.

Multi-scalar multiplication of 1,280 points, in µs of CPU time a point, over three alternating runs on a busy machine:

| Method | 253-bit scalars | 128-bit scalars |
|---|---|---|
| `mulAddUnsafe` of noble | 261, 427, 422 | 242, 242, 229 |
| `pippenger` of noble | 174, 285, 289 | 246, 251, 233 |
| `sumProducts`, chosen | 236, 247, 236 | 124, 141, 129 |

Noble's `pippenger` visits all 253 bits and also adds points whose digit is zero. More than half of our scalars are 128-bit
weights, for which twenty lines of our own nearly halve the time. For long scalars the difference is within the noise.

S1 to S4 are checked exactly, for each proof and column, so a failure names its equation and its prover with no search. Only S5
is a sum under fresh random weights. These options were reasoned about and not built:

- One sum over the whole chain, which the specification describes for Go. It would save about 10 ms a row, but then both
  verifiers would rest on the same batching argument.
- Batches of E1, E2 and issuer signatures. They would save about 5 ms a row, and need a second path to find the first failure.
- All files in shared memory: 6.6 kB a row. Workers read ranges instead. A file is then read again after it was hashed, so each read
  compares its inode, size and change time.

## Measurements of format 1

`petrel-verify --threads 4` on fresh nine-operator rounds, with Node.js 20.20 on 8 cores of an AMD EPYC. Each is one run, while
other jobs kept the load average between 25 and 218, so only the CPU time is meaningful.

| Rows | CPU time | CPU time a row | Wall time | Peak memory |
|---|---|---|---|---|
| 1,000 | 81 s | 81 ms | 39 s | 290 MiB |
| 10,000 | 768 s | 77 ms | 438 s | 440 MiB |

That extrapolates to 77 CPU minutes for 60,000 rows, which was not run. A thread's memory stops growing at 8,192 rows, the size of a
task. Only the IDs and payloads are held for the whole round.

The first test of task boundaries used the first vector, which turned out to have one row and so no boundary. It now selects
vectors by their row count.

## Format 2

Another model added format 2, again from the specification and vectors alone. The 236 transcript, 10 activation, 2 upgrade and 72 evidence
vectors agreed on their first run, as did fresh nine-operator rounds. [The review of the security argument](reviews/mix-argument-review.md) found
more than the implementation did. The goal was 15 ms of CPU a row.

| Operation, in µs of CPU (Node.js 24, then 20) | noble, on `BigInt` | libsodium, in WebAssembly |
|---|---|---|
| Decode a point | 160, 139 | 9, 7 |
| Add | 4.6, 3.3 | 27, 25, from bytes to bytes |
| Multiply by a scalar | About 240 inside `sumProducts` (above) | 126, 137, from bytes to bytes |

With nine shuffles a row has 62 terms: 10 in `L_0`, 32 in the projections, 10 in `L_m` and 10 in the check row. libsodium exports no
multi-scalar multiplication, yet one multiplication and one addition for each term beat Pippenger's method on `BigInt` plus its decoding.
It also checks the submissions. Its Ed25519 rules are stricter than ZIP-215, so noble decides after a rejection.

`petrel-verify --threads 2` on rounds of nine local operators, on an AMD EPYC with a load average of 50 to 190. The first two rows ran
alternately.

| Version | Rows | Node.js | CPU time, s | A row, ms | Peak memory, MiB |
|---|---|---|---|---|---|
| Every equation by itself | 4,000 | 20 | 62.4, 68.2, 61.0 | 15.3 to 17.1 | 162 |
| M5 combined with the next M2, chosen | 4,000 | 20 | 46.4, 52.1, 56.3 | 11.6 to 14.1 | 162 |
| The same | 4,000 | 24 | 45.7, 46.7, 48.5 | 11.4 to 12.1 | 168 |
| The same | 60,000 | 20 | 644 | 10.7 | 247 |

One more run on Node.js 24 reported 395 s of CPU in 30 s of wall time, which eight cores cannot give. We did not find the cause.

We had estimated 12 ms for the first version from the single operations, and hoped to keep this verifier free of the Go one's batching. It
missed the goal, so both now rest on that one combination. With its weight forced to 0, the vector "breaks M2/A" fails, so the tests
exercise it. About 85% of the first version's time was inside libsodium. These were not built:

- Reducing `BigInt` products by folding instead of `%`. We expected a gain, and measured 0.37 µs against 0.28.
- Pippenger's method on libsodium's additions. At 25 µs each, six of them cost as much as a multiplication.
- Field arithmetic of our own on floating-point limbs, for an estimated 3 ms a row. It would be a second field implementation to audit.

Current operators no longer write format 1, so the test of its second share segment uses three rows of a round from release 0.1.0.

## Markers and the on-time rules

A third model added markers, the on-time input-set rule and its transition round, from the specification and vectors alone. Every
vector agreed on its first run, those stored by releases 0.1.0 and 0.2.0 included.

The two verifiers had disagreed on an unsorted `previous-inputs.bin`: this one removed the previous inputs through a set, and so
needed no order, while the specification did not list the order as a check. It now does. We then compared every sentence of the
specification about order or uniqueness with the code: tips, seals, signers, manifest names, batches, shufflers, shares, inputs and
outputs. Each already had its own check, and nothing that the specification leaves unordered is searched as if it were sorted.

| # | Open question | Answer | Settled by |
|---|---|---|---|
| 15 | Should a verifier ask another operator after `unknown_marker`? | No, since a quorum signed the configuration. But the class comes from the manifest's round, so one operator could stop a verifier early by serving a later round's transcript. It counts only for the round that was asked for, or an earlier one. | Reasoning, and a test |
| 16 | Does `unknown_marker` accuse the publisher, whom it names? | No. It names the publisher only as the source of the transcript. | A vector |
