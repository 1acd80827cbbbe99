# The example wallet sold tokens that its worker never paid

Status: fixed

**Found by** an independent model tester of the example wallet. A worker with another key file took every token for a forgery. One seed with the same `-id` and `-to` bought the same token from two accounts.
In both cases the device printed `published`.

**Cause.** The database recorded only whether it uses tokens, and the back end looked for a repeated request only within the account.

**Fix.** The database stores the public token keys, and the back end and worker refuse others. The back end refuses, before the debit, a request that another account has paid for.
An index finds those requests, including the ones that 0.3.0 stored.

**Cost.** A change of keys takes one SQL statement. A database of 0.3.0 takes the keys of the first program that opens it, so start the back end first.

**Test.** `wallet.TestWallet`, "no unpayable token is sold".
