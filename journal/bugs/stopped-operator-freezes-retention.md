# No transcript reached its retention at a stopped operator

Status: fixed

A lead of an independent model tester of operating procedures. With three processes, an operator that a full disk had stopped stayed halted long after its oldest transcript's retention had ended.

Expiry follows the published rounds, so that a clock jump deletes nothing. [Pruning after a failure](failed-store-never-prunes.md), and at a start on a full disk, counted only the operator's own rounds, which no longer advanced. Both now also accept a certified header from a peer.

The cost is a request to each peer every second while the round in question is overdue. After the restart, such a transcript counts as missing until the operator has caught up and pruning has passed it again. Meanwhile it gets 503, and may be fetched once more.

Test: `faulttest.TestStoppedOperatorPrunesWhatReachesItsRetentionLater`.
