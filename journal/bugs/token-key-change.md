# Changing the example's token keys lost one withdrawal and paid another twice

Status: fixed

**Found by** an independent model tester of the clients, who followed a procedure that was added to the guide after 0.3.0. The worker took a pending token of the old key for a forgery.
The repeated request of a spent token gave a new one without a debit: 111 coins were charged, and 200 paid.

**Cause.** The example has one key for each denomination, and its record of a request names no key. The procedure deleted the only record of the keys.

**Fix.** Each debit for a token also records the public keys, and both programs refuse any others. Deleting the first record now only corrects a first start with the wrong file. The guide says what a rotation needs.
A database of 0.3.0 gets that record with its next token.
A tester of this fix saw that a first start with the wrong file could then make those keys permanent, by a debit for a token that the device rejects. The device now names its key, and the back end refuses a mismatch before the debit.

**Rejected.** Issuing the unspent tokens again under the new key: the back end cannot tell which ones are spent, because a user can send one token with the authorization of another.

**Cost.** The example cannot rotate its keys. It never could without these losses.

**Test.** `testNoUnpayableTokenIsSold` in `wallet.TestWallet`.
