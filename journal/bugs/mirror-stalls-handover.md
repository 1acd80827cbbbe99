# A mirror's false successor addresses stalled a worker

Status: fixed

A model review of the payout loop found it by reading. If no quorum of the old operators served the successor's file in time, the client took it from the mirror. A network's ID does not cover its addresses, so the mirror could give false ones.

**Cause.** The client kept that file for good, even after the old operators had returned.

**Fix.** A file from a mirror is provisional. Between retries, the client asks the old operators again, and takes the addresses on which a quorum agrees.
If they are gone for good, no other source has the addresses, and the user passes `--successor FILE`.

**Cost.** With a provisional file, each retry in an outage can take up to 5 s longer.

**Test.** `TestFollowerReplacesAMirrorsFalseSuccessorAddresses`.
