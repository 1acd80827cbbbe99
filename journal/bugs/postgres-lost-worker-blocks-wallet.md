# A lost or paused worker silently blocked all others

Status: fixed

**Found by** two independent model testers of the PostgreSQL store. A worker whose host failed during a settlement would have held its lock for two hours,
and a paused one for ever (`paused-worker-blocks-other-workers`).

**Cause.** Neither the holder of the lock nor those that waited had a timeout.

**Fix.** Each transaction of either SDK sets `lock_timeout`, `idle_in_transaction_session_timeout` and the TCP keepalives to a minute. A settlement may idle 5 ms longer for each payment and
refund, so that a callback can check a large round before its first statement. A worker whose wait times out reports that to `OnRetry` and tries again.

**Cost.** A callback that pauses for longer fails, unless the wallet sets its own timeout. A paused worker holds a round of a million outputs for 84 minutes.

**Tests.** `payout.TestPostgreSQL` and `payout-outcomes.test.js` check the settings, and a takeover with short timeouts.
