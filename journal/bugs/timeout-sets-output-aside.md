# A timeout in the wallet's function set a valid output aside

Status: fixed

**Found by** an independent model tester of the payout fixes, from the code. In a round of `SetAsideRounds`, a function whose statement or request timed out had its outputs recorded as refused,
so no settlement would pay them. Tests showed it in both SDKs.

**Cause.** Only the database server's error codes were told from a refusal.

**Fix.** Timeouts, cancellations and failed connections on the wallet's side also end the settlement. In Go these are the errors of `context`, `net` and `driver.ErrBadConn`;
in TypeScript those of an `AbortSignal`, a socket, `fetch` and `query_timeout`. The function must keep the cause, with `%w` or `cause`: the store cannot tell any other error from a refusal.

**Cost.** A payload that always causes a timeout is set aside only if the function returns an error of its own.

**Tests.** `payout.TestSetAsideRounds/*/Interruption` and `payout-recovery.test.js`.
