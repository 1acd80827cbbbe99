# A device that lost its storage was debited twice

Status: fixed

**Found by** a model that read the manual for warnings that stand in place of a fix. A browser can delete IndexedDB. The device then encrypts the same withdrawal again.

**Cause.** The store knew only submission IDs, and each encryption has a new one.

**Fix.** A charge can have a withdrawal key. Both stores allow an account one unexpired charge for each key, and their refusal names the earlier submission. The guide's back end
passes an order number, and the example wallet a hash of `-id`. With tokens, the seed already gave the same token. A back end that passes no key is not protected:
without one, a repeat cannot be told from a second withdrawal.

**Cost.** A third table, `petrel_withdrawals`, and one more statement for a charge with a key. In the example without tokens, an account can use each `-id` only once.

**Tests.** `payout.TestRefusedCharges`, `wallet.TestWallet` and `payout-outcomes.test.js`.
