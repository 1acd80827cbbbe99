# After a passphrase change, the restart that follows a storage failure stopped the operator

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** The keys of a running operator got a new passphrase. After a briefly full disk it exited with `wrong passphrase` and code 2, which systemd does not
restart. With a typed passphrase, it waited at a prompt.

**Cause.** The operator executes itself again after a storage failure. The new program read both key files, with the old environment.

**Fix.** The process passes its loaded keys on through a pipe, which the new program reads and closes. They reach no file, argument or variable.

**Cost.** The operator keeps the key of `share.key` in memory, beside the share that it derives from it.

**Test.** `faulttest.TestSelfRestartNeedsNoPassphrase`.
