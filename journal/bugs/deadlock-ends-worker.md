# A deadlock, or a lock timeout in the callback, ended the payout worker

Status: fixed

**Found by** a model review of the PostgreSQL store. A settlement that PostgreSQL chose as the victim of a deadlock ended the loop, and so did a wait of a minute for one of the wallet's own rows.

**Cause.** Only a timeout on the store's table locks counted as `ErrStoreBusy`.

**Fix.** In both SDKs, the states 40P01 and 55P03 of any statement of a commit do. The loop reports them and tries again after 100 ms.
`wrapPostgres` also turns on TCP keepalive, without which a query waited for ever for a failed host.

**Cost.** None.

**Tests.** `payout.TestPostgreSQL/Deadlock` and `payout-recovery.test.js`, which checks that keepalive is set but fails no host.
