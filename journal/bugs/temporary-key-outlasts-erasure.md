# A temporary copy of a key outlasted its erasure

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** A killed `key decrypt` or `key change-passphrase` left a hidden copy of `share.key`. It entered backups, and survived the end of the network.

**Cause.** Nothing removed the temporary files of key writes.

**Fix.** Key rewrites, `issuer keygen`, every command that opens an operator's directory, and the final erasure now erase them. A leftover of a key's
creation is a second name of the key in use, so overwriting it would destroy that key. The name is removed first, and only a file without any name is overwritten.

**Cost.** A key command fails, and can be rerun, if another command opens the directory during its write.

**Tests.** `keyfile.TestRewriteErasesLeftoversAndKeepsTheKey`, `operator.TestErasureLeavesNoTemporaryCopyOfTheShareKey`.
