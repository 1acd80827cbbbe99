# Readiness and the margin

## Problem

In 0.1.0 `ready` meant caught up and connected. An operator with a full disk, with `data/rounds` on a second file system (every hard
link failed), or abstaining after a restore stayed ready, and `petrel status` allowed failures that halted the network.

## Decisions

**One verdict.** `operator.assessReadiness` feeds `/readyz`, `/v1/status`, the metrics and the log. The local fault also goes into
heartbeats, so that peers leave the operator out of their margin.

**Reasons, not new states.** The first draft added the states `abstaining` and `degraded`. The 0.1.0 schema lists the states as a closed
enum, and installed alert rules select them by name. With four fixed states and an open `reason`, a 0.1.0 `petrel status` and the 0.1.0
alert file become truthful without a change. The price is that `halted` no longer means permanent.

**Three detectors, because each misses something.**

| Detector | Finds | Misses |
|---|---|---|
| A write and a free-space check in three directories, every second | Faults between rounds, up to ten minutes before a job would | Whatever only a real job does |
| The result of the last job of each kind | Any failure that returns an error | A job that never returns |
| No publication for 180 s with a quorum | Every other stall | Nothing, but it is late |

The probe does not sync: a journal commit every second would compete with the round's own.

**When a failed job is forgotten.**

| Rule | Verdict |
|---|---|
| When its round is published by the others | Rejected: a broken operator is green for most of every ten minutes. |
| When any archive job succeeds | Rejected: an empty round links no file, and fetching a peer's outputs succeeds too. |
| Only when a job of the same kind succeeds | Halts: four operators with an old failure and one crash leave no quorum, so submissions are refused, so no job ever runs. |
| The same, and also when the probe sees a repair, or no round is pending and the peers alone are no quorum | Chosen. In the last case the margin is one too high until the next attempt fails. |

These were reasoned about, not measured.

**The space threshold is a lower bound.** Admission's estimate is an upper bound and fills all nine disks to the same limit. Using it for
readiness would take all nine out of service at once, just when they owe their receipts.

**Broken links cost margin.** With one link cut, all nine are ready, yet five survivors that include both ends have no quorum.
`petrel status` drops the operator with the most broken links until none is left. That is a lower bound; the exact answer is a maximum
clique. An operator's own margin takes the links from heartbeats.

## Staying up under a supervisor

| Option for panics, which exit with 2 | Verdict |
|---|---|
| Move bad configuration to exit code 78 | Rejected: the documented codes change. |
| `recover` in `main` | Rejected: it covers neither other goroutines nor fatal runtime errors. |
| `debug.SetTraceback("crash")` | Chosen. SIGABRT would dump the key share, so the process first makes itself undumpable. |

Pebble can still panic on its own goroutine if the disk fills during a manifest write. The restart then stops at the space check with
exit code 1. SIGHUP is ignored without a terminal. With one it acts like Ctrl-C, except for an operator, so that closing a window
leaves no local cluster behind.

Go follows a cgroup's CPU limit, but the operator multiplied `GOMAXPROCS` by four, which relies on the kernel's priorities and lets three
loops spend the quota early. It no longer does under a limit. The test uses a mock cgroup, so the effect on latency was not measured.

## A leak that was none

`TestResourcesStayLevel` failed twice at a load average above 50, with 3.0 and 6.8 MB of heap growth. The second run's own profiles showed
no growth of live memory outside Pebble. The test read the runtime's heap metric some time after a collection, so it counted the garbage of
rounds and scans that had run since. It now sums the live objects of one profile, with the same 1 MiB limit: 8.99 MB before and 9.00 MB after.
