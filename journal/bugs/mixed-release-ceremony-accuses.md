# Key generation blamed honest operators for an outdated release

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** With one participant on 0.2.0, all aborted and reported an invalid signature of an honest operator.

**Cause.** The two releases derive different ceremony IDs, but their transports still had a protocol version in common.

**Fix.** Key generation requires the current protocol version. The others name the outdated peer, and wait for it.

**Cost.** None; such a ceremony never finished.

**Test.** `petrel.TestKeyGenerationNamesAnOutdatedRelease`, with the real 0.2.0 binary.
