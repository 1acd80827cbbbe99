# A resumed operator reported a halt

Status: fixed

A promise check saw resumed operators log `storage_failed` or `wrong_clock`.

The timers for a sync, a disk probe and a stalled round counted the pause, and queued heartbeats looked like wrong clocks. A goroutine now deducts pauses from those timers. A heartbeat from before the end of a pause or partition no longer changes the clock offset. The cost is ten wake-ups a second, and up to 6 s before a clock that stepped back meanwhile is noticed.

Tests: `TestFaultTimersCountOnlyRunningTime` in `internal/operator`, and `TestQueuedHeartbeatsDoNotMakeClockWrong` in `internal/machine/liveness`.
