# A store that started with `After` refunded paid charges

Status: fixed

**Found by** an independent model tester of the documented limits. Six imported charges ended as five payments by the old worker and six refunds by the new one.

**Cause.** The loop treated the rounds up to `After` as consumed, although it had never read their inputs.

**Fix.** Before such a charge expires, the loop follows the headers back from its checkpoint and reads the inputs of the charge's rounds. If it finds the charge, it commits
nothing and stops with `ErrEarlierInput`, because `After` may be too late. `AllowEarlierInputs` confirms that those rounds were paid, and marks the charges `published`.
`After` can now also be a network's last round. `Abandon` is unchanged: it reads no round, so it refunds imported charges that no worker has checked yet.

**Cost.** One request for each round back to the oldest imported label, and the input lists of the candidate rounds. The time is not measured.

**Tests.** `payout.TestRoundExceptions` and `payout-outcomes.test.js`.
