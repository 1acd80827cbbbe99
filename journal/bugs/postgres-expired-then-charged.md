# On PostgreSQL, a submission was debited after it was reported as expired

Status: fixed

**Found by** an independent model tester of the Go wallet. A debit waited for a row lock while the worker consumed the label's last round. The outcome went from `expired` to `pending`.

**Cause.** `GetOutcome` could not see the uncommitted charge, and inferred an expiry.

**Fix.** A charge inserts its row before it reads the checkpoint. Before `GetOutcome` infers an expiry, it inserts and deletes the same row. So it either waits for the open charge, or that
charge sees the later checkpoint and is refused. Charges and settlements still do not wait for each other.

**Cost.** Such a call writes, and can wait for the debit. The time is not measured.

**Tests.** `payout.TestPostgreSQL` and `payout-outcomes.test.js`.
