# Go programs that called `FindMirror` no longer compiled

Status: fixed

**Found by** an independent model tester of the client fixes. The second result of `Client.FindMirror` had changed from `bool` to `error`, without an upgrade step.

**Cause.** A fix needed to tell a mirror's outage from a wrong network, and changed the exported method.

**Fix.** `FindMirror` has its signature of 0.3.0 again, and `ResolveMirror` returns the error. There is no other cost.

**Test.** `client.TestFindMirrorReportsWhetherItFoundTheNetwork`, which did not compile before.
