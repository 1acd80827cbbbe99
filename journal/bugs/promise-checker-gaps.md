# The promise checker excused stalled rounds and blamed paused operators

Status: fixed

**Found by** an independent model reader of the tests and the journal.

**Symptom.** A round over 180 s was only a note unless five operators had stayed ready, so a bug that also made them unready passed. Three pauses were reported as slow replies.

**Cause.** The tool guessed the faults from the operators' own `/readyz`. Its probes shared a loop with other requests, which could block them for a whole pause.

**Fix.** `-faults` gives it the schedule. A round gets more than 180 s only if that schedule leaves fewer than five operators without a fault, and then 180 s from their return.
Without the flag, no late round is excused. Probes have a loop of their own.

**Cost.** Whoever injects faults must record them.

**Tests.** `promisecheck.TestBrokenRecordNamesItsPromise`, whose case of unready operators now expects a violation, and `promisecheck.TestProbesContinueWhileAnotherRequestHangs`.
