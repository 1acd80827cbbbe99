# The monitor awaited a round after a network's end

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. A monitor that started after a regular end reported the round after the last as overdue, and without a successor its alert fired until a restart. A dead proxy also produced `overdue`.

The poll checked the deadline before it had the closing amendment, and an ended network was never polled again.

It now fetches the amendments of the latest header first, and clears the condition once it has all headers. A poll that a local failure keeps from a quorum checks no deadline.

Cost: none. Test: `TestMonitorReportsNoOverdueRoundAfterTheEndOrALocalFailure` in `cmd/petrel`.
