# The monitor

## Problem

A trial as a wallet team used `verify --follow` as its auditor. It printed nothing through 212 s without a quorum, did not mention a new issuer, and after a
restart accepted a rewritten round. `verify --evidence` could not read its fork report.

## Options

Only the chosen design was built. The others were rejected by reasoning, so they have no numbers.

| Option | Verdict |
|---|---|
| Add a timer and a checkpoint to `FollowRounds` | One loop blocks at a transcript that is slow, invalid, pruned or has an unknown marker, and then reports no later issuer or fork. |
| Save only the last header | After a rollback, the fork shows only when the new history has grown to that round. |
| Long polls in place of a poll every 2 s | They wait for the next round, so they miss a rewritten earlier one until then. |
| Verify every operator's transcript | Transcripts differ between operators, so this costs up to nine times as much. One valid transcript proves the round. The price: a bad transcript at one operator goes unreported unless the monitor is offered it first. |
| Skip a round that is pruned | During an outage of the others, one liar could make the monitor skip any round. A failed round stays in the state until it verifies or the user passes `--from`. |
| Counters for findings | `increase()` misses an event before the first scrape and one just before a crash. The state saves the time of each last finding, and the rules compare it with `time()`. |
| Exit at a fork | The metric would vanish with the process, and the alert would say only that the monitor is down. |
| **Two loops over saved headers** | Chosen. One polls and saves headers, and the other verifies transcripts. |

`--once` has its own exit code, 4, for a local failure or an unknown marker. Other commands exit with 1 on a full disk, which a timer would take for a finding.

## Measurements

[docs/auditing.md](../docs/performance-clients.md#auditing) has the table. With 80 ms before each response, 100 empty rounds take 3.1 s, where `verify --from 1` takes 25.4 s. That command
needs three round trips for each round, in series. The monitor fetches 16 headers and verifies 8 small rounds at a time: 7 + 2 × 13 round trips are 2.6 s. The two were not timed apart.
At 60,000 inputs both run the same code; the monitor always ran second, which may explain its 0.3 s.

By hand, with `TMPDIR` and then the state directory on a full tmpfs: the monitor reported a local failure and no event, and verified every round once space was freed.

## What turned up

- `verify --from` reported a broken link with hashes only, so its report was no evidence. It now keeps the previous signed header.
- `RetryDuringOutage` gave up on `pruned` if that was the only refusal among unreachable operators. One liar could thus end a mirror.
- `askAll` has no timeout until its first valid answer, and a response may trickle at 4 kB/s up to 16 MiB. The monitor therefore puts a deadline on every call.
- The client already took `unknown_marker` from an operator only for the requested round, because an offer must have the requested header. `verify --mirror` did not:
  a later round in an earlier one's directory asked for an upgrade. It is now `wrong_round`.
- The first scanner for fork reports was linear, but took 15 to 19 s on 16 MB of braces, with one decoder for each. It now has a limit on their number.
