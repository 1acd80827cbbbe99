# An operator was ready while it lacked rounds

Status: fixed

A promise check saw it after a pause, and an independent model tester of histories after partitions, up to 19 rounds behind.

Only a start compared the operator's round with its peers'. Later, it had to lag for 2 s first. Heartbeats now name the highest certified round. After a pause of 1.5 s or a lost quorum, the operator reports `catching_up` until four current heartbeats name no round that it lacks. Heartbeats that were queued during the interruption do not count.

The cost is an optional heartbeat field, and refusals during that catch-up. Peers of 0.3.0 omit the field and never count as ahead, so the fix is complete once all have upgraded.

Tests: `TestOnlyCurrentHeartbeatsShowThatNoRoundWasMissed` in `internal/machine/liveness`, and `TestOperatorIsNotReadyWhileItLacksMissedRounds` in `internal/testing/simulation`.
