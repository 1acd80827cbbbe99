# An operator answered 410 while its peers were scanning their archives

Status: fixed

**Found by** an independent model tester of stalls.

**Symptom.** After eight operators restarted, the ninth answered `pruned` for transcripts that it was still fetching and that all eight held.

**Cause.** An inventory omitted the rounds that the first scan had not reached, and did not say so.

**Fix.** The inventory names the last unscanned round. For the rounds up to it, the peer neither proves a loss nor counts as a missing copy.

**Cost.** One optional member in the inventory. Peers of 0.3.0 do not send it.

**Test.** `replication.TestScanningPeerDoesNotProveALoss`.
