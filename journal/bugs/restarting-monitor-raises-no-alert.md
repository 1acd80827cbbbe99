# A monitor in a restart loop raised no alert

Status: fixed

An independent model tester of status reports and alerts found it on release 0.3.0. With the monitor killed every 30 s, a round stayed unverified for 37 minutes and no alert fired.

One failed scrape marks all series of a target as stale, which restarts the `for` delay of each rule. `PetrelMonitorDown` needs half of the scrapes to fail.

The rules with a delay of five minutes or more now read the last sample of the preceding minutes, for the monitor, the mirror and the operators. New alerts fire when a process has started four times in 15 minutes.

Cost: those alerts resolve up to three minutes later after a process has stopped. Users install the new rules. Test: `auditor_alerts_test.yml` in `internal/testing/opstest`.

In the tester's reproduction, `PetrelMonitorRestarting` now fires. Its set-up was adapted to the new rules of pruning: `prune_last_copy = true`, a retention of 1 s, and a cutoff soon after the start.
