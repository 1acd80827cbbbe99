# `status` gave a false reason against a disk replacement

Status: fixed

An independent model tester of fixes saw "no quorum would be left" with nine ready operators. Slow ones had lowered the margin to 0, and the text knew only of absent ones. It now names them.

Test: `TestDiskReplacementAdviceNamesSlowOperators` in `cmd/petrel`.
