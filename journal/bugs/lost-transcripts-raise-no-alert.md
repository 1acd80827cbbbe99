# The loss of a transcript's last copy raised no alert

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** The only operator without a retention lost its disk. `status` showed five rounds with no copy, but no alert fired.

**Cause.** The count of under-replicated transcripts leaves out those without any copy, so that a permanent loss does not block disk replacements. No rule read the count of missing ones.

**Fix.** `PetrelTranscriptsLost` fires for a day after the number of transcripts grows that an operator lacks and cannot fetch.

**Cost.** Administrators must install the new `alerts.yml`.

**Test.** `opstest.TestPromtoolAcceptsTheRules`.
