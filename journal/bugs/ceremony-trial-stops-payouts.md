# The ceremony's trial round stopped every new payout worker

Status: fixed

**Found by** an independent model tester of the documented limits. After step 7 of the ceremony, the worker exited at each start with `uncharged input`, while the back end went on debiting.

**Cause.** The trial's submissions have no charges. The only way past them paid them, and turned the check off for every round.

**Fix.** `SkipRounds` names a round of which nothing is paid, and applies only if none of its inputs has a charge. `PayUnchargedRounds` names one that also holds real
withdrawals. The checkpoint records each use. Step 7 and the error say what to do, and every example has a flag. The loop does not skip by itself, because an
emptied database looks the same as a trial.

**Cost.** One more option to set after a trial. The reproduction was run with the `published_round` of the trial's receipts in its worker's `-skip-rounds`.

**Tests.** `payout.TestRoundExceptions`, `wallet.TestWallet` and `payout-outcomes.test.js`.
