# Independent tests of the fixes of 0.4.0

Independent model testers ran commit f233277 as separate processes, each on one shared core. Their finds have their own `bug-NAME.md`.

| Part | Load and faults | Result |
|---|---|---|
| Operators | 205,135 requests in 938 rounds of up to 2,000 rows; 321 kills, partitions, pauses, full and stalled disks, snapshots and upgrades | Each of 19,184 submissions with a receipt was published once. |
| Upgrade from 0.3.0 | 68 rounds with power cuts, reboots and a disk replacement | 372 receipts were honoured, and no intact data counted as lost. |
| Payouts | Go and TypeScript workers on one store, with kills, database crashes and a handover | 83 debits gave 39 payments and 44 refunds. |
| Workers of 0.3.0 beside new ones | 144 submissions, both SDKs, both databases | No wrong balance or outcome |
| Verifiers | 259 altered transcripts with a new signature | Both refused 258. The other one only lacked a spare approval. |

These runs had no malicious operator, wrong clock or full-size round.

## Leads that nobody has reproduced with a control

| Lead | Basis |
|---|---|
| Healthy operators report `no_quorum`, or a margin of 0, or are ready while 20 rounds behind. | Seen on a saturated core, with rounds of 1 s |
| Operators that had been restarting served a round's header, and answered 503 for its outputs 15 s later. | Seen once |
| Long polls get 404 just after a full disk. | Seen |
| After a storage failure, transcripts that reach their retention later are not pruned. | Read |
| With five paused operators, `AbandonNetwork` used 13 s of the 15 s after which it proceeds. | Seen |
| `outputs --round N --follow` keeps waiting after the network has ended before round N. | Seen once |
| `ErrUnrecordedRound` lasts if one input list takes over 5 s to download. | Read |
| `SetAsideRounds` may take a timeout on the client's side for a refused payload. | Read |
| A Go worker of 0.3.0 drops a checkpoint's `exceptions`, so a skipped round's inputs could later be recorded as published. | Read |

## Refuted leads

| Lead | Result |
|---|---|
| `operator dkg` on a backup of the keys creates an empty store that counts as intact. | Ran: it refuses a directory that has not signed the network, and creates no `data/` beside a `network.json`. |
| `submit --timeout 2s` ignores its timeout while a quorum is paused. | Ran: it fails after 20 s, which is the limit of one request. The flag bounds only the retries, as the manual says. |
