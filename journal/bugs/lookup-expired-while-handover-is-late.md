# `lookup` said `expired` while a handover was late

Status: fixed

An independent model tester of network changes stalled the old network before it adopted the closing amendment. The successor opened and published a submission, which `lookup` with the old file called expired.

**Cause.** A quorum of answers ruled out a successor, however old their headers were.

**Fix.** Only a header at most three rounds before the open round, or an adopted closing amendment, rules one out. The open round comes from the operators' clocks if a quorum agrees.
A network in `--successor` that has opened is searched even without the amendment.

**Cost.** A network that has stalled for more than three rounds reports no expiry without `--single-network`. Each expiry takes one more request to every operator.

**Test.** `TestStalledNetworkCannotRuleOutASuccessor`. A successor now refuses submissions until it has the proof of the handover, so the tester's script cannot set up its case. A copy was run instead, with release 0.3.0 for everything but `lookup`.
