# Do pools, admission by capacity and settlement in ranges keep the promises?

A model that wrote none of this code reviewed it before release 0.5.0. It found no leak, no double payment and no paid output without a verdict.
It found two ways to get receipts for a round that is too large, and three other defects. Each had a failing test before its fix.

| Defect | State |
|---|---|
| [A restarted entry admitted the capacity twice](../bugs/restart-forgets-late-submissions.md) | Fixed |
| [The capacity counted operators that were down](../bugs/capacity-counts-stopped-operators.md) | Fixed |
| [A lost worker ended the speed measurements](../bugs/lost-worker-ends-self-tests.md) | Fixed |
| [A malicious entry closed another wallet's share](../bugs/malicious-entry-closes-share.md) | Fixed for `max_round_size`, and open for the measured capacity |
| [A payout worker with tokens held every input ID](../bugs/token-worker-holds-all-inputs.md) | Fixed |

The first three came from asking what a count or a timer does across a restart or a lost layout. The tests of lost workers had checked receipts and shuffles, and never the state that follows.

Below, a verdict comes from reading unless it names a run or a test.

## The pool's secrets

| Question | Result |
|---|---|
| Does a key share stay in a process? | Run twice, with a throwaway test: three operators, one with two workers, and rounds with one range. After a round, after its epoch and after the next round, no writable page of any process had the encoding of one of its nine scalars. In the second run the same search found the network ID at least 123 times in each. It would miss another representation. |
| Does the coordinator wipe what it sends? | Yes: the share file's plaintext, the response and the stream's buffer. The worker wipes the encoding and the scalars at the end of each task. |
| Does an absent worker keep an old epoch? | It writes no share, so it has nothing to erase. `TestEndedEpochLeavesNoShareOnDisk` searches workers' disks and logs. One that is paused during a task keeps the share until it resumes and finds its layout ended. |
| Can pads serve two keys or two inputs? | No. Each key ID has its own pool, a shuffle removes its pads, and only wholly unused ones return. A precomputation that still refers to a taken chunk finds it filled or wiped. |
| Can a nonce or a permutation outlive its attempt? | No. A later shuffle, a new layout and the round's end each discard the shuffler. |
| Do unequal ranges show the permutation? | No. Message sizes follow from the weights, which follow from self-tests and stolen time. The padding uses each pair's own mean. A range that is sure to fill a message has the exact size for every permutation. |
| Can another machine ask for a share? | Only a member of the current layout reaches the method. A leaving worker's session does not have it. |

Two limits fall under what [the manual](../../docs/security.md#key-epochs) says of memory dumps. A layout's TLS keys last as long as the layout, so a later dump opens recorded traffic of that layout, with its shares and seeds.
And the seed's message and key schedule are still dropped unwiped.

## Admission

| Question | Result |
|---|---|
| Can four liars lower the capacity below the slowest honest operator's? | Not by reports, while five honest operators are up. Not by delaying a round either: with ten-minute rounds, the estimate for one that meets the deadline ends before the next cutoff. |
| After the loss of workers | Memory follows the layout at the next tick, and the speed is scaled by the cores. |
| After a roster change | Every operator restarts and measures again, and no submission crosses the change. |

These limits remain. A worker that is replaced by a slower one with as many cores keeps the old speed for up to 30 minutes, since the fastest self-test counts.
An operator that fetches a label's batches only after its close counts them as late, and so refuses too early in the next round.

## Settlement and verifier pools

| Suspicion | Why it fails |
|---|---|
| Workers get only the network file, so a pool fails after a roster change | The manifest carries the rosters: `client.TestPoolVerifiesARoundAfterARosterChange`. |
| Workers lack a mirror's credentials, or log them | `client.TestWorkerUsesTheCredentialsOfAMirrorAndLogsNone` |
| A chunk that no range reads escapes its hash | Its entry stays zero, so the file's hash differs. |
| A worker returns a sum without its checks | Its sum is then zero, and differs from that of the outputs. A worker that lies is trusted, as the manual says. |
| Lists from a failed attempt of the pool are reused | Only files with a checked hash are kept, and staging checks the header's roots. |
| A scan that restarts sends a range twice to TypeScript | It continues at its index, and the receiver checks each index and size. |
| One of four concurrent readers takes a failed stream for a finished one | Another reader gets the error, and the call fails. |
| A slower worker stages a paid round again | Its commit compares the sequence first, and the next commit deletes its ranges. |
| Expiry overtakes the inputs of a staged round | Each commit first records them, and a round's inputs have no label that the previous checkpoint has decided. |

Not examined: the token store's payments, the archive's parts, timing side channels, and any run on separate machines.
