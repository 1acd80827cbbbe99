# A new schema hid the store behind empty tables

Status: fixed

**Found by** an independent model tester of the PostgreSQL store. After `CREATE SCHEMA AUTHORIZATION wallet` and a restart, 20 withdrawals gave 25 debits and 40 payments.

**Cause.** `CREATE TABLE IF NOT EXISTS` looks only in the first schema of `search_path`, and the new tables shadowed the old ones.

**Fix.** Both SDKs find `petrel_checkpoint` as a query would, and create only the missing relations, in its schema. A role that owns no table can now open the store.

**Cost.** A second store needs a `search_path` without the first. Tables that 0.3.0 has already shadowed are not merged.

**Tests.** `payout.TestPostgreSQL` and `payout-outcomes.test.js`.
