# After a reboot, five intact operators can wait for a sixth

Status: open

**Found by** an independent model tester of the core protocol. Release 0.3.0 does not have it.

**Symptom.** Four operators stop, and later the other five. The first four return together with one of the five, whose machine has rebooted. No round is
published, although only four are down. Nothing is lost, and a sixth operator or `--trust-data` ends the wait.

**Cause.** The rebooted operator waits for one of the peers that it last ran with, as a guard against [an undeclared snapshot](undeclared-snapshot.md).

**Why it stays.** That entry shows that no protocol can tell this history from one in which the disk is a snapshot. A timeout would thus let the snapshot lose
receipts or fork a round, which is worse than a delay. Skipping the wait after an orderly stop would do the same for a snapshot of the stopped service. Neither was built.

**Test.** `simulation.TestRebootedOperatorFormsAQuorumWithThePeersThatItHadLacked` is expected to fail. It also checks that the flag resumes the network.
