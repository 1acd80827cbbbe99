# The last step of a handover never ended

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** If one operator of the successor had moved or was down, the old operators never logged the line that allows stopping them.

**Cause.** Only the old operators passed the proof on, and only to the URLs in the successor's file.

**Fix.** After a failed delivery they try the successor's amended URL. The successor's operators copy the proof from each other, so the step now waits for
a line that is logged once a quorum has it.

**Cost.** Until it has the final proof, an operator of a successor asks each peer's API about once a minute.

**Test.** `opstest.TestOperatorCopiesTheProofOfAHandoverThatItMissed`.
