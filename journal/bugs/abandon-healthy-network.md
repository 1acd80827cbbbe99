# `Abandon` refunds charges that the network still publishes

Status: open

**Found by** a model that read the manual for warnings that stand in place of a fix. The store that abandons a network never pays it again. But the network can still publish the refunded payloads,
so a second store can pay them, and anybody can read them.

**Fixed part.** `AbandonNetwork`, and `abandonNetwork` with a client, first ask the operators. They refuse if there is no fork, and the network has an unconsumed round or no overdue one.
Only an answer can refuse, so they still need no operator. The guide and all examples use them; `-force` is for a stolen issuer key. `Abandon` has no network file, so it stays unconditional.

**Fixed in 0.5.0: an unreadable latest header.** [The trial of the upgrade](../upgrade-trial.md) turned key epochs on under workers of 0.4.0, which stopped as they should. But their `abandon` then succeeded without `-force`, in Go and in TypeScript, and refunded 26 published submissions.
It cannot hash the new headers, and took that error for an outage. Both SDKs now also ask for the round after the consumed one, which is the round that adopted the marker, and still has the old format.
No operator can repair 0.4.0, since it could not show that release a recent header. The manual warns of it.

**Rejected.** Running the worker first: a wallet that leaves because of a stolen key must not pay more. Refusing offline while the checkpoint is recent: that delays the exit from a fork by three rounds.

**What remains, and why.** A wallet that reaches no operator sees the same whether the network is dead or only cut off from it. Abandonment must succeed in the first case, so it succeeds in the second.
A signed submission cannot be recalled then, and its receipt obliges the operators to publish it. A second store shares nothing with the first. It stops at these inputs unless it allows uncharged ones.

**Cost.** 15 s without an answer, and [at most 45 s](abandon-after-failed-comparison.md). The examples' `abandon` needs `-force` on a working network.

**Tests.** `payout.TestAbandonNetwork` and `payout-recovery.test.js`. `payout.TestOpenBugs/AbandonedHealthyNetwork`, now with an outage, is expected to fail.
