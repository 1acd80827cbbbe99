# Splitting the operator and the link

## The problem

`operator.node` had 64 methods in 15 files, and embedded `*Operator`. The rule that matters most, sync before send, shared a type with disk
probes, pruning and readiness, and had no unit test: its tests would have needed a whole node. In `peer/link`, one mutex covered the queues and
two rate controllers, and the controllers read the clock, so they could be tested only through a scheduler.

## The operator

| Part | Owns |
|---|---|
| `eventloop.Loop` | The replica, its input queue and its status. Its `committer` owns the steps that wait for the disk. |
| `health.Monitor`, `health.Disks` | Faults, readiness and the measurements of the disks |
| `runclock.Clock` | The running time of the process |
| `operator.node` | Nothing but its parts. It constructs them and routes jobs. |

- **Pauses.** Three timers each stored a start time, and a goroutine moved all three past every pause. That goroutine had to know every timer. One clock that
  does not advance during a pause gives the same results, and a `Stopwatch` on it needs no registration.
- **Pruning on a full disk** used a half-built node with nil services. It now opens only a transport, the archive and replication.
- **Handlers or an interface.** The loop takes seven callbacks. An interface would have put them on one type again.

## Peer protocol 4

The hello frame has one version, and any other is refused with a message that names the outdated side. Release 0.4.0 reads a missing lowest version as equal to the
highest, so it prints "this operator must upgrade" without any code here. Since every peer that can connect knows both markers, operators approve them
at once. That removed the announcements, the approval by command, and the old input-set rules in `promisecheck`, which only a mixed network exercised.

## The link

`congestion.Controller` takes the time, a measurement and the scheduler's demand, and returns immutable `Rates`. The scheduler publishes them through an
atomic pointer, so admission and the transport read them without the queue's mutex.

We compared the new controller with the old scheduler on 300 random sequences of 600 samples. All rates and flags were bit-identical. The samples included
47,463 with congestion, 2,559 with a draining backlog and 28,374 with a slow peer. That comparison was run once, and is not in the repository.

We wanted to record traces from real sockets behind a token bucket filter. The kernel at hand had no `prio` queueing discipline, which the set-up needed to shape only one
operator's packets. So the three traces come from the model of a router in the tests of `link`, and lack the behaviour of real TCP. A replay is also open-loop: a changed controller would have caused other
measurements. The replays therefore check estimates against the known capacity, and the closed-loop tests stay in `link`.
