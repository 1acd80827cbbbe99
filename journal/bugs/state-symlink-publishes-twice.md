# `submit --state` replaced a symbolic link

Status: fixed

An independent model tester of network changes linked a state file from a temporary directory into a persistent one. The state never reached the target, and the rerun published the payload again.

**Cause.** The atomic write renamed its file over the link. The lock was also beside the link.

**Fix.** The path is resolved before it is locked, also if the target does not exist yet. A link into a missing directory is an error, because that can be a volume that is not mounted.

**Cost.** None.

**Test.** `TestStateIsWrittenToTheTargetOfALink`.
