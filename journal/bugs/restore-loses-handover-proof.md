# A restore lost the proof of a handover

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** A successor's operators were restored in turn from the backups of their ceremony. Then none had the proof, and clients with the old file stopped working.

**Cause.** The proof lies outside `data/`, and nothing recovered it from peers.

**Fix.** While an operator lacks the final proof of any handover in its chain, it asks its peers' APIs for it, and verifies each answer.

**Cost.** The same requests as for [the last step of a handover](handover-step-7-never-ends.md).

**Test.** `opstest.TestOperatorCopiesTheProofOfAHandoverThatItMissed`.
