# Dividing the archive and the intake machine

`archive.Archive` had 120 methods, and one mutex for its jobs, its contents and its growth. `intake.Machine` had 90, and any of them could change any timer. The division changed no behaviour.

| From | Type | Owns |
|---|---|---|
| `Archive`, now 72 methods | `recordStore` | The records' locks and read errors |
| | `inventory` | Which rounds are published, missing, unreachable and retained |
| | `growthMeter`, `evidenceStore` | The sizes of recent rounds; the evidence |
| | `dataDirectory`, `manifestSigner` | Paths; the keys for manifests |
| | `publisher`, `uploader`, `pruner`, `scanner` | The ordered jobs, and one background task each |
| `Machine`, now 52 | `ackCollector`, `holderTracker` | Collections of acks; the waits for holders |
| | `fetcher`, `requestPacer` | Timers and limits of fetches |
| | `auditLog` | Unfinished audits |

Embedding the new types would have left every call as it was, and every field within reach. So they are named fields, except for the evidence, whose methods are public.

The archive's tasks, and the first three parts of intake, still point back to the whole. Their work crosses it: an ack depends on the quota, the cover and the holders. Interfaces for that would have had one
implementation and a dozen methods each. Reads, repairs and the workers' storage remain in `Archive`, because each of them calls the other two.
