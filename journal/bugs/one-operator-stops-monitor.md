# One operator stopped the monitor's verification

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. Eight operators had pruned a round, and the ninth served its manifest but withheld the files. No new round was verified during each attempt, and each attempt had twice the timeout of the last.

New rounds and retries shared one loop, whose step waited for all of its attempts.

There are now three loops: for new rounds, for failed rounds, and for rounds that a quorum has pruned. An attempt in the first two moves on as soon as a quorum says `pruned`, so only the third waits for a minority. No round is given up.

Cost: each loop can hold a transcript in `$TMPDIR`. The state's format is unchanged. Tests: `TestOnlyHolderOfAPrunedRoundDoesNotStopTheMonitor` and `TestMonitorVerifiesARoundThatOnlyAMinorityStillHolds` in `cmd/petrel`.

The tester's reproduction passed with `prune_last_copy = true` added to its set-up, which operators now need before all of them prune a round.
