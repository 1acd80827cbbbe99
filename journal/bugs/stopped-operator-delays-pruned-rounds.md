# One stopped operator cost a minute for each pruned round

Status: fixed

**Found by** an independent model tester of fixes. With one operator stopped behind the shipped proxy, `verify` took 60 s to call a round pruned, and `monitor --once` over 130 s. Release 0.3.0 took 1 s and 3.4 s.

**Cause.** The proxy answers 503 `recovering` for its operator. The Go client [retries a possible last holder](one-pruned-claim-ends-worker.md) for its whole retry timeout, and did so anew for each round.

**Fix.** `recovering` is retried for 3 s. An operator whose retries have run out is asked only once for each later round, until it serves a manifest or reports one as pruned. That also bounds the delay by a lying operator.
The TypeScript verifier stops at the first pruned round unless `payPrunedRounds` lists it, and is unchanged.

The same tester saw `mirror` end with `pruned` although the last holder answered after 0.7 s. That latency had made it count as failed, which cut its grace period to 0.5 s.
It now has 3 s, [except just after it has missed that limit](slow-holder-never-awaited-again.md) (`TestSlowHolderOfAPrunedRoundIsAwaited`).

**Cost.** A last holder that recovers for over 3 s counts as unreachable, as it does without a proxy while it is stopped.

**Test.** `client.TestStoppedOperatorDelaysOnlyTheFirstPrunedRound`.
