# Three combiners could stop every sum of an honest operator

Status: fixed

A model reviewer of the pool [found it](../reviews/pools.md) by asking what a deleted test had protected, and reproduced it. No release had it.

A process has three buffers for public sums. A sum takes one when it can read its last row, on the assumption that all earlier rows have arrived. In release 0.4.0
a read waited for the whole prefix of its file. The pool's files dropped that rule, and `TestReadWaitsForAllEarlierBytes` with it.

A check row is summed while its plaintexts arrive. A combiner that sent every piece but the first therefore held a buffer for as long as its slice was awaited. Three of them
stopped the operator's verifications and its shares of all check rows, for which its peers would blame it. A single process was affected too.

That sum now reads through `bulk.File.NewPrefixReader`. All other sums read files that are complete. The wait costs one lookup for each of a range's extents in each read, and was not timed.

`mixer.TestWithheldPlaintextsDelayNoOtherSum` gave no result before the fix.
