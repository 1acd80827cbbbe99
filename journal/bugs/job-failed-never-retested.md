# One failed job halted an operator indefinitely

Status: fixed

An independent model tester of the cascade found it, by giving one operator I/O errors on its work files for one round.

The operator reported `job_failed` through every later empty round. With four others down, the network then refused all submissions, so no round could clear the fault.

Only a successful job of the same kind cleared it. The storage test ran only if no round was unpublished and the peers lacked a quorum, and short rounds with four operators down never meet the first condition.

The test now runs 10 s after the last failure, and then every 10 s, unless a round with submissions is running. It creates its file as a work file is created.

The cost is that a lasting fault which the test cannot see makes the operator ready between rounds. It then fails in the next round with submissions, and is left out of it. That delay was not measured.

The test is `faulttest.TestFailedJobIsRetestedWhilePeersHaveAQuorum`.
