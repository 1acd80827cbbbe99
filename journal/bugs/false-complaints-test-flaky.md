# One late heartbeat excluded a falsely accused operator

Status: fixed

The project's own test runs [found it](../reviews/test-reliability.md): `TestFalseComplaintsSkipNoHonestOperator` failed about once in 15 to 21 runs on an overloaded machine.

Four malicious operators accuse every honest one in advance. If one honest operator then heard nothing from another for 1.5 s, its accusation was the fifth.

A peer that stays reachable after four accusations is now known to be falsely accused. Its silence alone no longer causes an accusation: it must spend its wait budget, which is at least 3.1 s.
The test is unchanged, and passed 48 of 48 runs with ten copies and four busy loops on four cores. A machine that stops an operator for longer than that budget can still fail it, and accusers that wait for the pause gain [as much as before](honest-shuffler-excluded.md).

The cost is that such a peer, if it then really crashes, delays the round by one budget. The derived bound already allows each malicious operator that time.

The test is `TestFalselyAccusedOperatorSurvivesAShortPause` in the simulation.
