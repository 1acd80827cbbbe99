# With a full disk, the monitor missed a fork

Status: fixed

An independent model tester of the audit tools found it by reading, and a test confirmed it. If the operators rewrote a round whose header the monitor could not save, it reported only the local failure.

**Cause.** Each poll compared the served headers with each other and with the saved files, and then forgot them.

**Fix.** The monitor keeps up to 1,024 unsaved headers in memory, and compares later ones with them.

**Cost.** None. A restart still forgets them.

**Test.** `TestMonitorFindsAForkAmongHeadersThatItCannotSave` in `cmd/petrel`.
