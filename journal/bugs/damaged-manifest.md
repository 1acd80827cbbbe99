# A flipped bit in the MANIFEST silently dropped synced records

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** After one flipped bit, an operator started without a table and without a warning, and five receipts expired while their other signers were down.
After an older log was deleted, the operator exited with `record not found` at every start.

**Cause.** Pebble takes an invalid MANIFEST record for the end of the file, and replays whichever logs exist. The store compared only the number of the latest commit, which a gap leaves as it is.

**Fix.** Each commit also adds 1 to a sum, as a merge operand. The operands are spread over all logs and tables, so the sum falls short of the latest number
if any of them is missing. The database then counts as damaged. The check is read-only, so the table that the MANIFEST lost stays in `data/damaged-*`.

**Cost.** A few bytes in each commit, and data format 4. The sum starts at the first commit after the upgrade, so it cannot show a gap that is older.

**Tests.** `store.TestTableThatTheManifestLosesIsDamage` and `store.TestMissingOlderLogIsDamage`. `store.TestPowerLossAtEachWrite` shows that power loss raises no false alarm.
