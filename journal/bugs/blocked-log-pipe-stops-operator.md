# A stalled log reader stopped an operator

Status: fixed

Found by an independent model tester. Once the pipe of standard error was full, every goroutine that logged blocked, including publication and shutdown.

A write now waits at most 0.5 s, and not at all while the output stays stalled. Beyond 4,096 queued lines, lines are dropped, and a later warning counts them.

Test: `operator.TestStalledLogOutputCostsOneTimeoutAndCountsDroppedLines`.
