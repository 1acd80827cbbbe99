# An operator with a wrong clock called a current label expired

Status: fixed

Found by an independent model tester of intake, by reading. The label was checked against the local clock before readiness. An operator in `wrong_clock` now answers 503 first, at no cost.

Test: `admission.TestWrongClockCallsNoLabelExpiredOrEarly`.
