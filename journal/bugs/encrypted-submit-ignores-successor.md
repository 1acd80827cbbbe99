# `submit --encrypted` with the old file did not find the successor

Status: fixed

An independent model tester of network changes passed submissions for the successor with the old network file. They went to the old operators, and were reported as expired.

**Cause.** A job with ready submissions always used the network of the file.

**Fix.** The first submission's proof is checked against each network of the chain, and the job goes to the one that matches. For a label after the old network's final round, the failure names the successor.

**Cost.** One proof check for each network.

**Test.** `TestEncryptedJobGoesToItsOwnNetwork`.
