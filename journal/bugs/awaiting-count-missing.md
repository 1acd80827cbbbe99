# `awaiting_submissions` lacked its count, or had a wrong one

Status: fixed

Found by an independent model tester who checked recorded histories. A count of 0 was omitted, and late submissions were not counted while their round was undecided, so a busy round was called empty.

The count is always written, and includes those submissions. If they reach the minimum, the refusal is the plain timeout. No format changes otherwise.

Tests: `admission.TestLateSubmissionsCountWhileTheirRoundIsUndecided` and `TestOnlyAwaitingSubmissionsEncodesACountOfZero`.
