# Do the pool's optimizations leak a share or a permutation?

A model that wrote none of them read the changes from 9907aaf0 to c4047bcf against the rules of [the pool's design](../../docs/design/pools.md).
It found no way for a peer to get a share before the gate, or to learn about a permutation. It measured no timing, and read no machine code.
No operator shuffles without its own input set in that range, so that design is not reviewed.

## Defects

| Defect | Evidence | State |
|---|---|---|
| A prepared share that no job took was never wiped, and stayed in the heap until its round ended. Its list is unverified, so it can decrypt any row. Each dropped last list added one, and large rounds now prepare every slice. No peer could read it. | Run: `TestUnusedPreparedShareIsDiscarded` failed for a dropped list and for an ended layout. | Fixed |
| A worker sees only its own backlog. A predecessor that gives one worker its whole range, and starves another, keeps the first one's verification and precomputation at one thread on idle cores. | Run with two workers: the limit was 1 of 4 after 5 s without output. The cost to a round was not measured. | Open. It ends when the source is replaced. Counting the shuffle's running loops would fix it, but changes what [was tuned on real machines](../slow-workers.md). |
| The coordinator no longer wipes the copy of the key share that it sends to a remote worker, and makes one for each task. | Read. The codec's buffers were never wiped, and the manual says that a memory dump can hold a share. | Fixed: it travels as a `pool.Secret`, which bypasses the codec, and is wiped with the stream's buffer once sent. `TestSecretResponseIsWipedAtItsSender`. The buffers of `crypto/tls` are out of reach: the worker's keeps the plaintext until later records overwrite it. Encrypting the share to a key of the task would cover those, but the standard library's key schedules cannot be wiped either, so it was not built. |

## What held

| Change | Attempt | Why it fails |
|---|---|---|
| Shares prepared for all slices, or in part | Serve a forged column A, and then the true list under the same name | Run: `TestPreparedShareOfAForgedListIsNotServed`. A preparation belongs to one file version, and a segment is used only if it is finished and has the same points. The extra slices leave only encrypted, under a key that is locked to the list's hash. |
| The pipelined exchange | Delay or corrupt one row, and watch which endpoint stops | Messages keep their fixed size, and a column is written only after all ranges have unpacked it. `TestCorruptRowStopsEveryRangeAtTheSameColumn` passes. |
| SHA-256 states between ranges | Make the hash and the computation read different bytes | Each range hashes its stored bytes. A state holds only bytes that peers may download anyway. |
| Verified chunks | Overwrite hashed bytes, or mix them with unverified ones | Held bytes keep their values, the private file has no name, and the whole file is hashed again from the stored copy. |
| Thread limits | Read a secret from the limit's effect | It depends on prefix sizes and on running proofs. A shuffle's output grows by whole columns. Each loop keeps one thread. |
| The key share for each task | Cancel a preparation, so that it computes with a wiped share | The wipe follows the computation in the same goroutine. |
| Combs of five teeth, signed additions and the constant-time sum | Find a branch or an index that depends on a secret | The choice between the two halves of a table became secret. The AVX2 and portable `Permute` read both halves, and AVX-512 permutes registers. Signs are masks, and the gathers use public indexes. |
