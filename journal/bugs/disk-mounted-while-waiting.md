# A disk that was mounted during the wait for peers later passed as current

Status: fixed

**Found by** an independent model tester of operating procedures.

**Symptom.** An operator started before `data/` was mounted, and waited for peers. The disk was mounted meanwhile. At its next start, the operator took that disk's
outdated database for current, and five receipts expired.

**Cause.** The database kept its descriptors from before the mount, and signed from the hidden directory. The end of the recovery wrote the new identity by path, onto the mounted disk.

**Fix.** The store remembers which directories it has opened. The operator compares them with their paths every second, and before and after it writes an identity.
If they differ, it restarts, and so uses the disk's intact data. That restart keeps `--restored`, which the mounted disk has not recorded.

**Failed attempt.** The restart at first kept `--trust-data` too. An independent model tester of this fix mounted an outdated disk under an operator with that flag, and five receipts
expired. A restart now drops the flag once it has been applied, and drops `--accept-data-loss` for another directory: `faulttest.TestTrustDoesNotPassToADirectoryThatIsMountedLater`.

**Cost.** Two `stat` calls a second.

**Tests.** `store.TestRecoveryDoesNotMarkADirectoryThatWasMountedMeanwhile` and `faulttest.TestDiskThatIsMountedDuringTheWaitForPeersIsUsed`. Both fail without the fix.
