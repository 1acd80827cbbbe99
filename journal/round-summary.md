# Measuring where the time of a round goes

## The problem

The table of phases for release 0.4.0 came from scripts outside the product, and its causes of waiting were inferred from the protocol. An administrator could
not repeat it. The explorer showed a round of 40.8 s without mentioning that 35 s of it had no quorum.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What counts as computing | The CPU time of the process; the busy time of its cores | The larger share. With nine operators on one machine, each process uses a ninth of the cores and would count as waiting. Under a CPU quota, the cores look idle. |
| What a wait was for | A fixed cause for each phase; the jobs that are running; the next arrival | The next arrival: a finished download, or an event that follows a message. Jobs start before their input arrives, so nearly all of them are always running. |
| Who samples | The event loop; a goroutine | A goroutine, and only during a round. |
| Workers' samples | A ring that always runs; a call from cutoff to publication | The call. It costs nothing between rounds, and the coordinator aligns the samples with its own clock. A layout that ends loses its samples. |
| Why an operator was left out | A cause in each accusation; the reporter's own view | The view: evidence, silence, the peer's reported cause, or a measurement. An accusation's cause would be unverifiable too. Where the view shows nothing, the reason is only `accused`. |

We first sampled in the event loop, as 0.4.0 did with `getrusage`. Reading `/proc/stat`, `/proc/self/status` and `/proc/diskstats` took 0.89 ms on a busy machine with
32 cores, and 0.35 ms in a later run that read the list of allowed cores only once. That is too long for the loop. At 20 samples a second it is 0.7% of one core during a round.

A delay is stored from 0.1 s on. Time in which the reporting operator was paused or unready is taken out of its waits for peers.

## Limits

- The next arrival is not always what the critical path needed: a column that arrives during the wait for a list takes that part of the wait.
- The kernel counts the time of cores in ticks of 10 ms, so a phase of under 0.2 s has coarse shares.
- The link's capacity is the estimate of the congestion controller. It stays at 1 Gbit/s until the link has been full, and on a worker it does not see the LAN.
- A stored timeline ends at publication. An operator that takes the header from its peers has no time for the phases that it had not ended, so the table gives a lower bound.
