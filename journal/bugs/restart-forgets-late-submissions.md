# A restarted entry admitted a round's capacity twice

Status: fixed

**Found by** a model that [read the code](../reviews/release-pools.md). A test with real stores confirmed it.

**Symptom.** Late submissions of one label join the next round. An entry that restarted after them admitted the whole capacity again, so that round could need twice the operators' memory.
Overload leads there without any liar: clients repeat their refused submissions after the cutoff, and then turn to the one entry that accepts. The restart also let a wallet use its share a second time.

**Cause.** The index took all stored IDs of a closed label for on-time ones, and knew no issuer of a stored batch.

**Fix.** A batch's header record says whether it was stored after the close, and has its issuer numbers. A record of an earlier release has neither, and counts as before.

Counting every stored ID as late needs no record. It was rejected, because a full round would then close the next one at every restarted entry.

**Cost.** One byte for each row in each write of a header record, only in a network with several issuers.

**Tests.** `admission.TestRestartedEntryCountsTheLateSubmissionsOfTheNextRound` and `TestRestartedEntryGivesNoShareTwice`.
