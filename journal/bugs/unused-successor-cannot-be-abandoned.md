# The successor of an abandoned network could not be abandoned without a charge

Status: fixed

**Found by** an independent model tester of wallets, from reading. A device that had encrypted for that successor heard `unknown` for ever.

**Cause.** To catch a mistyped ID, `Abandon` refuses a network that the store does not know.

**Fix.** `AbandonNetwork` has the network's file, and accepts a network whose predecessor is abandoned.

**Cost.** With `Force`, the same holds for a replacement network that names that predecessor.

**Tests.** `payout.TestAbandonNetwork/UnusedSuccessor` and `payout-recovery.test.js`.
