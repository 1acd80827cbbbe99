# An interrupted key rewrite changed the key's owner

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** Root's passphrase change was killed after the rename. The key then belonged to root, also after a rerun, and the service could not start.

**Cause.** The owner was set after the file was in place.

**Fix.** The temporary file gets its owner before the sync and the rename.

**Cost.** None.

**Test.** `keyfile.TestRewrittenKeyAlwaysKeepsItsOwner`.
