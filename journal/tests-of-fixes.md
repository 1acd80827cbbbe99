# Independent tests of the fixes of 0.4.0

Independent model testers ran commit f233277 as separate processes, each on one shared core. Their finds have their own `bug-NAME.md`.

| Part | Load and faults | Result |
|---|---|---|
| Operators | 205,135 requests in 938 rounds of up to 2,000 rows; 321 kills, partitions, pauses, full and stalled disks, snapshots and upgrades | Each of 19,184 submissions with a receipt was published once. |
| Upgrade from 0.3.0 | 68 rounds with power cuts, reboots and a disk replacement | 372 receipts were honoured, and no intact data counted as lost. |
| Payouts | Go and TypeScript workers on one store, with kills, database crashes and a handover | 83 debits gave 39 payments and 44 refunds. |
| Workers of 0.3.0 beside new ones | 144 submissions, both SDKs, both databases | No wrong balance or outcome |
| Verifiers | 259 altered transcripts with a new signature | Both refused 258. The other one only lacked a spare approval. |

These runs had no malicious operator, wrong clock or full-size round. Other testers then ran e1d27a7 in the same way:

| Part | Load and faults | Result |
|---|---|---|
| Operators | 20,756 requests, with wrong clocks, cuts, power losses, snapshots and damaged files | Each of 2,997 submissions with a receipt was published once. |
| Example wallet, three operators | Kills, wiped devices, operator faults and a handover | Each of 105 token withdrawals was paid once. |
| Explorer in Chromium | 669 sampled verdicts | All matched the input lists. |
| Upgrades from 0.1.0 and 0.2.0 | Power cuts, a move, a disk replacement and a handover | 240 receipts, and no violation |

A third group ran 026ea5e, mostly with three operators, and found 15 bugs. Testers of those fixes found six more, of which five were regressions.

| Part | Load and faults | Result |
|---|---|---|
| Operators | 113,222 requests in 586 rounds, with 243 amendments, 594 kills, pauses, cuts and 84 lost, damaged or old disks | None of 9,639 submissions with a receipt was lost or repeated. |
| Operator tools | 512 rounds with restores, disk faults, upgrades, moves and a handover; 14 interrupted ceremonies | 1,974 receipts, and no violation |
| Payouts on PostgreSQL | Go and Node.js 20 workers, with 24 restarts, 158 dropped commits, kills and a handover | 471 debits gave 172 payments and 297 refunds. Two were pending when the load ended. |
| `submit --again` | 665 runs with kills and disk errors | 270 successes gave 275 publications, as [an open bug](bugs/again-killed-at-exit.md) predicts. |

## Leads that nobody has reproduced with a control

| Lead | Basis |
|---|---|
| A starved operator is ready while far behind. | Seen in one run with rounds of 1 s. An operator that ran for 3 ms in every 0.3 s was ready up to 11 rounds behind, and then `catching_up`. Without pauses, none was ready over one round behind. The intended tolerance is 2 s; the cause of the rest is unknown. |
| At 2 Mbit/s, an operator with a new disk was ready after 52 s, and then refused all 33 submissions. | Seen once, behind a proxy. In three reruns with 1, 24 and 32 earlier lanes, it was ready after 12 to 21 s, and gave receipts at once. |
| With an operator that answers 503 or is paused, TypeScript's `payPrunedRounds` paid at most one of five rounds in 110 s. | Seen, without a baseline. By the code, its verifier [retries that operator for each round](bugs/stopped-operator-delays-pruned-rounds.md), for up to 60 s. |
| `petrel-verify --follow` from a round after the network's end ended after 124 s instead of 60 s. Both verifiers then exit with 0. | Seen once |
| A round of 9,000 rows took 188 s, with four operators on faulty links. | Seen once, with all nine on one saturated core |
| An operator that has not seen a fork would prune a round whose copy elsewhere is of the other branch. | Read |
| After a restart, the lane that replaces an excess one can itself be beyond the quota. | Read; it is replaced in turn once it is backed up |
| A new `max_round_size` below the old minimum leaves one label without receipts before its cutoff. | Read; a round needs the greater minimum of its two labels |
| Rounds wait if five peer addresses change at once, until enough operators have moved. | Read |
| After the network of `After` is abandoned, a worker with `AllowUnchargedInputs` and an earlier network's file starts, and pays again, if only a lagging operator answers. | Read |
| An abandoned network's stale denial of a handover skips the confirmation of refunds. | Read |
| An `is_verified` entry stays in `monitor.json` for good if its operators are gone. | Read |
| After a restart, a transcript that was just pruned gets 503 until the operator has caught up. | Reported by the author of the fix for stopped operators |

## Refuted leads

| Lead | Result |
|---|---|
| `operator dkg` on a backup of the keys creates an empty store that counts as intact. | Ran: it refuses a directory that has not signed the network, and creates no `data/` beside a `network.json`. |
| Nine ready operators have a margin of 0. | Ran: on a saturated core, where the network published under one round of 1 s each second. The margin omits slow operators, as the manual says. |
| Operators that had been restarting serve a round's header, but answer 503 for its outputs. | Ran: for up to 7 s, with nine on one core. One that catches up over several rounds fetches the earlier lists in the background, and the 503 has a retry hint. |
| With one old operator left, `mirror --to` keeps retrying at the network's last round. | Read: that round is complete only with the successor's file, which needs five old operators or `--successor`. |
| `submit >&-` exits with 0. | Read: that [is intended](bugs/closed-stdout-skips-outputs.md), because the state file keeps the receipts. The manual now says so. |
| A partly expired `--again` input stays blocked, and repeats its advice to resubmit. | Read: the same command line is a retry, which [must not encrypt anew](bugs/partly-expired-repeat-publishes-twice.md). The advice defers to the payout loop, and a new `--state FILE` starts a new run. |
| An abandonment asks for no confirmation of a predecessor's charges if 0.3.0 started the store with `After`. | Read: true, but the guide of 0.3.0 imports only undecided charges, and a network before that of `After` has none. |
| `submit --timeout 2s` ignores its timeout while a quorum is paused. | Ran: it fails after 20 s, which is the limit of one request. The flag bounds only the retries, as the manual says. |
| Healthy operators report `no_quorum`. | Ran with three operators, one of them paused for up to 99% of the time: none of 2,440 statuses said so. By the code, it takes an event loop that is 1.5 s late, which counts as a pause. |
| The copy of evidence ignores an amended `max_round_size`. | Read: only until the round is published, whose header then gives the limit. |
| An operator starts with an unusable `mirror`. | Read: a value that is no URL is a directory, which may be mounted later. Nothing is pruned, and the log says so. |

## The reproductions of the bugs of 0.3.0

The testers of 0.3.0 left 158 cases, each a script with its flags. They ran against f233277 on shared cores, without their controls.

| Kind of bug | Cases | Hold | Hold once adapted | Other | Not run |
|---|---|---|---|---|---|
| Losses and double payments | 45 | 36 | 8 | 1 | 0 |
| Stopped rounds and revoked keys | 42 | 28 | 0 | 1 | 13 |
| Wrong answers | 31 | 16 | 4 | 7 | 4 |
| Clients and auditors | 40 | 17 | 2 | 1 | 20 |

Sixteen cases held only at a rerun, most with less load. [Alternating restarts](bugs/alternating-restarts-block-release.md) held, with a fix that is now undone. Eight of the ten other cases failed in their set-up.

Of the 47 cases in the last two columns, 40 then held on e1d27a7 or 9210cd3, ten of them once adapted. Five did not run, and two failed:

- `idle-entry-refuses-in-long-rounds` is [an open bug](bugs/idle-entry-refuses-in-long-rounds.md).
- `short-pauses-repeat-epochs --full-round` and its control were unpublished after 185 s, in one run each. That is [now fixed](bugs/blocked-peers-on-slow-processors.md).

The case of an unapproved successor holds only if that successor runs 0.4.0; the rest is [an open bug](bugs/lookup-misses-unapproved-successor.md).
Of the other controls, 27 ran and held. Nineteen adapted scripts ran against 0.3.0, and each showed its bug there, although two further flags of one failed in their set-up.

Another tester listed 151 cases, without five scripts that need more cores, and ran them against 026ea5e. Only one control ran, and it held.

| Kind of bug | Cases | Hold | Hold at a rerun | Hold once adapted | Set-up failed | Not completed |
|---|---|---|---|---|---|---|
| Losses and double payments | 45 | 33 | 5 | 7 | 0 | 0 |
| Stopped rounds and revoked keys | 35 | 25 | 1 | 0 | 1 | 8 |
| Wrong answers | 31 | 25 | 1 | 4 | 0 | 1 |
| Clients and auditors | 40 | 27 | 0 | 4 | 1 | 8 |

The seven reruns had first failed on a saturated core. On 792138f, five of the incomplete cases and eight that touch the later fixes held, three of them with an adapted set-up, and `device-hangs-after-handover` failed in its set-up.
The adapted `transcript-heap-exhaustion` failed on two shared cores: after its 240 s, the worker used 154 MiB and was still verifying an honest transcript.
