# Release 0.3.0 refused the state of a newer `outputs --state`

Status: fixed

**Found by** an independent model tester of the clients. After one run of the new binary, `outputs --state` of 0.3.0 failed with an unknown member `no_handover`, so a pipeline could not go back.

**Cause.** The file holds a payout checkpoint, which has gained members that concern only charges.

**Fix.** The command leaves them out.

**Cost.** None.

**Test.** `TestOutputsStateHasOnlyTheMembersOfRelease030`.
