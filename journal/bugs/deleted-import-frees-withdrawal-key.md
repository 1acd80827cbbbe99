# Deleting a paid import freed its withdrawal key

Status: fixed

**Found by** an independent model tester of fixes, from the code. Before an abandonment with imported charges, the guide and the error told the wallet to delete the paid ones.
A device without its storage could then repeat such a withdrawal in the next network, and was debited again.

**Cause.** A key whose submission has no row is free, because a refused charge leaves its key in that state.

**Fix.** The procedure marks the rows as `published`, which also gives them an outcome. The test showed a second fault: with no charge left pending, both SDKs refused the network as mistyped. They now accept the network of `After`.

**Cost.** None.

**Tests.** `payout.TestAbandonNetwork/ImportedKey`, which runs the guide's statement, and `payout-recovery.test.js`.
