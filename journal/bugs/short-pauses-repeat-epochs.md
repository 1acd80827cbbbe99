# Short pauses kept a round in ever longer epochs

Status: fixed

An independent model tester of stalls found it. Three operators sent heartbeats but served no files, and two others were paused for 3 s now and then. The round was unpublished after 400 s.

An operator stays excluded after its pause, so five exclusions added up without five faults. The new epoch then forgot who had been late, and lengthened every wait. It found the same three more slowly, and so was likelier to meet two more pauses.

Each operator now keeps a score of its peers over the epochs, and accuses the late ones again at once. Waits grow only as the fifth-highest score does. Every exclusion adds to some score, so a wrong
judgment wears off. Every second epoch also waits for an unreachable peer, because pauses that follow each other closely leave no time for a whole attempt. `docs/architecture.md` has the rules.

Only each operator's own accusations change, so 0.3.0 peers compute the same attempts. The cost is that a crash in an odd epoch takes 5 to 30 s to exclude, and that a peer which has recovered can stay out for four epochs.

The test is `TestShortPausesDoNotReadmitBlockedOperators` in the simulation: its round was unpublished at 180 s, and now takes 19 s. The search has the new families `moving-faults` and `moving-restarts`.
