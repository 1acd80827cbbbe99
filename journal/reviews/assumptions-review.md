# Review of assumptions and state machines

A model that wrote none of the code read intake, admission, input sets, agreement, recovery, the replica, publication, the archive,
the store, the transport, the cascade's state machine and the operator's loops. This is no human audit.

## Libraries and the system

| Assumption | Checked against | Result |
|---|---|---|
| A failed Pebble commit cannot look like a success | Pebble 2.1.7, `db.go`: it calls `Logger.Fatalf` | Holds. Ours panics, and the store fails for good. |
| What an operator restores is durable | `open.go` waits for the flush of the replayed log, and syncs new parent directories | Holds |
| A damaged end of the log is dropped silently | `open.go`, `strictWALTail` | True, so the commit counter is needed |
| Both locks end when the operator executes itself again | `vfs.go` opens files with `O_CLOEXEC`, as package `os` does | Holds |
| CBOR limits each array, but not their sum | fxamacker/cbor 2.10.0, `decode.go`: 131,072 elements, 32 levels | True, and `DecodeUntrusted` limits the sum. Nothing limited the sum over queued messages: finding 4. |
| `VerifyConnection` always sees a certificate, and TLS proves its key | Go 1.26.8, `crypto/tls` | Holds. A server checks the key after the callback, and we act only after the handshake. |
| A worker's nice value does not spread to other threads | `runtime/proc.go`: a locked thread has the template thread create new ones | Holds. A worker on the main thread parks it for good, so `ps` may show that value. |
| `X86.AVX512()` covers the kernel's instructions | Each method's documented feature in `simd/archsimd`, and `internal/cpu` | Holds, with the system's support for the registers. No initializer runs a vector instruction. |

The following were only reasoned about, with no source opened. Each rename or link that a signature rests on follows a sync of the
file, and a sync of the directory follows it. A changed inode or birth time errs towards "lost". A peer's manifest cannot
name a file twice, so a download never truncates a hard link. The archive's `net/http` requests have deadlines and follow no redirect.

## Findings

| # | Fault | Change | Test |
|---|---|---|---|
| 1 | **Lost receipt.** A batch cost its endorser a tip unless its parent was a tip of *all* endorsed batches. A malicious source sent a sibling of each batch first, so one lane used up an honest peer's tip quota. A later batch with that peer's ack and four malicious ones was then in only one honest seal. | Count tips among each endorser's own batches | `TestSiblingsDoNotExhaustTipQuotaOfHonestPeer` |
| 2 | **Lost receipt.** A peer's gossip shared its storage and fetch quotas with its proposals, which contain malicious seals. The result was the same. | A separate account for gossip | `TestProposalDoesNotExhaustQuotaForAcksOfLeader` |
| 3 | Seals could start 16,384 fetches for each of 64 labels, and recovery replies for any label. Each tip in a message walked a whole unheld or unendorsed chain on the event loop. | Only storable labels, 256 fetches an account, path compression, no second walk past a quota | `TestUnknownTipsCostBoundedState`, `TestSearchForMissingAncestorIsNotRepeated` |
| 4 | One peer could fill all 256 input slots with decoded 16 MiB frames, or the commit loop with replies to itself | A share of each queue for each peer | `TestFloodingPeerGetsBoundedShareOfInputQueue`, `TestUnsentRepliesAreBoundedForEachPeer` |
| 5 | Small requests for decisions, values and cascade records got large replies at any rate. One message could cost 2,313 signature checks. | `machine.ReplyLimiter`; checks stop at the first forgery | `TestLargeRepliesAreRateLimitedForEachPeer`, `TestRepeatedStatusGetsOneAnswer`, `TestRefusedRecordsCostAtMostOneVerification` |
| 6 | One start of a moved directory without `--trust-data` stored the loss, and the flag had no effect afterwards. Five such operators stalled a network for good. | Being a copy is not stored; a proven rollback is | `TestCopyCanBeTrustedLaterUnlessProvenOld` |
| 7 | A recovery reply held every unpublished decision. With four malicious seals of the maximum size in each, about five exceeded the frame limit, and no restarted operator could resume. | Truncate the list, and count such a report as incomplete | `TestReportWithLargeDecisionsFitsFrame` |

The tests of findings 1 to 3 were run on the old code and failed. Findings 4 to 7 come from reading: no flood was run on real processes.

One suspicion was wrong: that a slow disk lets the release delay run before the decision has left. The cascade's `Barrier` job prevents it.

## Departures from the design

| Departure | Why it is safe |
|---|---|
| Votes are checked against the lock at view entry | Whoever commits has locked before leaving the view. A timely committer's lock reaches every timely operator before that one leaves, or else the view proof comes back within 2Δ. The entry lock is stored with the view. |
| A conflict only requests a view | A conflict stops votes and commits by itself. Leaving matters only for progress. |
| Shorter timeouts; a leader that has proposed is not replaced | No safety rule depends on when a view is requested. |
| The final round is sealed late | Acks stop first. A label is acked only once its settings are final, so its signer knows that it is the last. |
| After a loss, replies from all peers do not end abstention | This is stricter than the design. |

In `inputset`, a reserved buffer changes owner by an atomic swap and is never reused. Skipping the previous round's batches is exact, because a
non-empty round publishes every submission with its own label under its tips. No log call in these packages takes a key, a payload or a client's address.

## Replaced fault tests

| Test | Verdict |
|---|---|
| Bad shuffles need evidence only if the proof was read | Kept. With the check of disputed stages removed, the error that the first version found, it failed 3 of 3 runs. |
| The backlog test waits until the label is accepted | Kept. The added condition must hold within the same 5 s. |
| Operations tests need 90% receipts | Replaced: it depended on speed, and clients' failover hid a dead entry. Every running entry must now give a receipt during and after each restart, those receipts are audited, and only a delay may explain a refusal. |
| The full-disk test ends at the first halt, not the fifth | Tightened: it also waits until a burst gets no receipt, and checks `no_quorum` after five halts. |
| A round without load counts as published when the first operator had it | Tightened: only an operator that logged a loss gets that time. |
| Crash and straggler tests do not first wait for nine shuffles | Kept. They start from a receipt and nine ready operators, and check the same shufflers. |
| The resource test has three operators | Kept. One run with nine passed the same limits. Allowing one idle connection for each peer lowered the descriptors from 130 to 82, so the idle pool accounts for their variation. |
| Load skips rounds while four are unfinished | Kept. Those rounds are still checked, but the load no longer grows a backlog. |
| The test of exact copies met "publication is behind" | Changed. It chose its genesis time before waiting for a free cluster slot, and so started with a backlog. It now also follows retry hints, and takes a new label if one really expires. |
| A bad issuer signature gives no evidence | Kept. The batch must still get no ack, and an unsigned case was added. |

## Left open

- Storage quotas count submissions, and copies of one valid submission fill them. A malicious operator can have 11 times
  `max_round_size` single-submission batches stored for a label, each with an entry in memory. Four can have 41 times each.
- Anyone who reaches the peer port can occupy its 4,096 handshakes.
- The mixer's nice values also yield to unrelated processes. `TestFourKilled/in_mid-cascade` on two cores beside 12 busy loops, one run
  each: the slowest round took 9.9 s with them and 3.1 s without.

A second model read the changes to the operations, copy and refusal tests (2b6938d, d39f52d). They retry only on outcomes that the
API marks as retryable or on a label that has really ended, and every receipt still reaches the history checker.
