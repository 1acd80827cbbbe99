# `Abandon` refunds charges that the network still publishes

Status: open

**Found by** a model that read the manual for warnings that stand in place of a fix. The store that abandons a network never pays it again. But the network can still publish the refunded payloads,
so a second store can pay them, and anybody can read them.

**Why it cannot be fixed.** A signed submission cannot be recalled, and a receipt obliges the operators to publish it. Two stores share nothing. `Abandon` is promised to need no operator.
Asking them anyway would prove nothing, because an outage looks like a dead network until the network returns. Leaving a healthy network is also the documented answer to a stolen or
unknown issuer key, so it must stay possible. No change was tried.

**What a wallet can do.** Pay a network from one store only. A second store stops at these inputs unless it allows uncharged ones.

**Test.** `payout.TestOpenBugs/AbandonedHealthyNetwork` is expected to fail.
