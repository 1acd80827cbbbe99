# The secret hint weights selected memory addresses

Status: fixed

A model reviewer of release 0.3.0 [found it](../reviews/savings-review.md) by reading. Nobody has demonstrated an attack.

Operators summed the submissions with Pippenger's method, in which each digit of a weight selects a bucket. A process that shared the CPU's caches and learned one weight could have let a malicious first shuffler
prove a marked list. With four malicious operators, that links payloads to senders.

The sum now uses Straus's method, `group.ConstantTimeSum`. Each lookup reads the whole table, so the weights choose no branch and no address. The check of the hint still takes variable time.
That is harmless, because the proof and the hint are fixed by then, and the weights are never used again.

Summing a row, with its decoding, went from 28 to 67 µs of one busy core with AVX-512, as the fastest of 30 runs each. That work runs at low priority before the cutoff. The effect on a round's time was not measured.

`group.TestConstantTimeSum` compares the sums with the library's. `shuffle.TestInputSumCallsNoVariableTimeFunction` checks the source for calls of variable-time arithmetic. No test measures the caches.
