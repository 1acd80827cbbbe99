# An operator with a failed store gave stale answers

Status: fixed

An independent model tester of the core protocol saw long polls get 404 at once after a disk had filled.

The failure closes the archive, which ends every wait, and the API took that for a timeout. It now answers 503 with a retry hint, so the client asks another operator.

The failure also cleared the state `recovering`, by which the API withholds the latest round and the amendments of an outdated disk. That state now lasts until the restart. It was found by reading.

Tests: `faulttest.TestStoppedOperatorPrunesWhatReachesItsRetentionLater` and `operator.TestStorageFailureDoesNotEndARecovery`.
