# A second SQLite connection deadlocked a TypeScript back end

Status: fixed

**Found by** an independent model tester of the TypeScript SDK. Two concurrent withdrawals froze the process for 60 s.

**Cause.** The next queued transaction took the write lock before the previous caller resumed. That caller's synchronous statement then blocked the event loop, which the holder of the lock needed.

**Fix.** Each transaction starts in a new turn of the event loop, and polls for the lock with a timer. A callback that awaits only `query` therefore runs without interleaving.
If it awaits anything else, the wallet's other writes must use `runTransaction`, because the SDK cannot make a foreign synchronous call yield.

**Cost.** One turn of the event loop for each transaction. The time is not measured.

**Test.** `payout-transactions.test.js`, with a direct connection and with two wrapped ones.
