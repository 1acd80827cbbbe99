# A backup of `data/state` from before a recovery passed as current

Status: fixed

**Found by** an independent model tester of operating procedures.

**Symptom.** An operator lost its data and recovered. Only its database was then restored from an older backup. It logged no loss, and five receipts expired.

**Cause.** Only the commit count tied a database to [its directory](restore-in-place.md). A recovery starts that count anew, so the old database was ahead of the tag.
Peers did not expose it either, because the recovery had replaced the key of the checkpoints.

**Fix.** With each new identity, the database stores the origin of the new commit tag. A database with any other value counts as restored.
Checkpoints now also [name the latest recovery](undeclared-snapshot.md).

**Cost.** One synced write at the upgrade and at each recovery.

**Test.** `store.TestDatabaseFromBeforeARecoveryIsALoss`, which fails without the fix.
