# With `synchronous_commit = off`, a crash lost confirmed charges

Status: fixed

**Found by** two independent model testers of the PostgreSQL store. After a crash of the server, 8 of 50 confirmed charges were gone, and the loop stopped at their round.

**Cause.** The store forced durable commits on SQLite, but inherited the session's setting on PostgreSQL.

**Fix.** Both SDKs raise `off` and `local` to `on` for their own transactions.

**Cost.** A database with either setting now waits for its disk and standby at each charge. Go sends one more statement for each transaction. The time is not measured.

**Tests.** `payout.TestPostgreSQL` and `payout-outcomes.test.js` check the setting inside a transaction. Only the reproductions crash a server.
