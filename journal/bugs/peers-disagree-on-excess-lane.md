# A lane that only some peers refused was never replaced

Status: fixed

**Found by** an independent model tester of the core protocol, with 33 lanes in one label from restarts and losses of data.

**Symptom.** A ready entry gave one receipt. After two peers had stopped, it refused all submissions of that label. Other entries worked, and nothing was lost.

**Cause.** Each peer acks the first 32 lanes that it sees, and those can differ. [The replacement](resumed-excess-lane.md) took one receipt as proof that the lane was within everyone's quota.

**Fix.** With 32 other lanes known, an entry replaces any lane that is backed up.

**Cost.** The request that reveals the backlog still times out: in the tester's script, 19 of 20 requests now get a receipt, against none. Such an entry changes lanes whenever its peers are slow. Each change forks the earlier lane if one of its batches is still missing.

**Test.** `admission.TestBackedUpLaneBeyondTheTipQuotaIsReplacedAfterAReceipt`.
