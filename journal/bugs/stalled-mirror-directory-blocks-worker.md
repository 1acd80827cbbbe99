# A stalled mirror directory blocked the payout loop

Status: fixed

An independent model tester of the wallet tools found it on release 0.3.0. While one `open` in a mirror directory stalled for 90 s, the loop waited, although the operators had delivered the round.

The fallback waits for the losing source, and a file read could not be cancelled. Every read of a mirror directory now runs in its own goroutine behind a pipe, and the caller returns when its context ends. At most 256 such reads can be blocked.

Cost: one more copy in memory (not measured). Test: `TestStalledMirrorDirectoryDoesNotBlockTheOutputs` in `client`.

The tester's reproduction timed the exit of the process, which its tracer still delays by holding the stalled thread. It was changed to time the first output, with the same limit, and then passed.
