# A partly copied mirror allowed pruning

Status: fixed

**Found by** an independent model tester of operating procedures, from the source.

**Symptom.** A mirror whose copy to its web server was interrupted could have a round's header without its other files. Every operator then pruned that round.

**Cause.** The check read only the header. That suffices only in the directory that `petrel mirror` itself writes.

**Fix.** It verifies the manifest too, and requires each listed file at its full size.

**Cost.** One `HEAD` request for each file. Hashing would make every operator download every transcript again, so a damaged file of the right size still passes. `petrel verify --mirror` finds that.

**Test.** `client.TestPartlyCopiedRoundIsNotMirrored`, which fails without the fix.
