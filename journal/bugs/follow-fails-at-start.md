# Followers exited if they started during an outage

Status: fixed

Independent model testers of auditing and network changes started `verify --follow` while the operators were unreachable, and `outputs --follow --after` in a successor while five old operators restarted. Both exited at once.

**Cause.** Their first request, for the latest round or the successor's file, was outside the retry loop.

**Fix.** Both are inside it. `FindNetwork` also needs a quorum of answers before it says that a network has no successor.

**Cost.** None.

**Test.** `TestFollowerWaitsForTheSuccessorAtItsStart`. The tester's script for `outputs` passed a made-up cursor into an empty round, which [is now refused](outputs-after-repeats-across-fork.md). A copy that passes a real output's cursor was run instead.
