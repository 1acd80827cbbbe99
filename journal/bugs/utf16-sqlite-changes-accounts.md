# A SQLite file in UTF-16 changed every account

Status: fixed

**Found by** [an independent model's review](../reviews/payout-outbox.md), before any release. In Go, a `Charger` refused the charge of `alice1` with `ErrOtherAccount`, and debited nothing.
It still committed the row, whose expiry then refunded an account of four other characters. The same expression changes the account in Node.js.

**Cause.** Accounts travel in lists as hexadecimal UTF-8, and `CAST(unhex(…) AS TEXT)` reads those bytes in the database's encoding.

**Fix.** Both stores pass one text through that expression when they open, and refuse the database if it changes. Plain JSON strings would work in either encoding,
but older SQLite versions cut them at a null character, and Go would change a withdrawal key that is not UTF-8.

**Cost.** Release 0.4.0 bound accounts as parameters, so a wallet can have such a file. It must convert it with `sqlite3 OLD .dump | sqlite3 NEW`.
We did that once with the stored sample of 0.4.0, and the two dumps were equal.

**Tests.** `payout.TestUTF16DatabaseIsRefused` and `payout-charger.test.js`.
