# Which accepted limits are bugs

A model's review of the manual and the journal of 0.3.0 listed limits that had been accepted as trust assumptions or costs. A limit is a bug if it breaks a documented promise
under that promise's conditions. Each was compared with the promises by reading; the linked bugs were also run.

| Limit | Decision | Reason |
|---|---|---|
| The minimum round size counts the issuer's own submissions | No bug | Anonymity is promised against observers and four operators. By default they cannot get a submission authorized. No rule of a mix can tell a real user from the issuer's invention. |
| The privacy argument is a sketch | No bug, but a risk | No attack is known. The README says that there has been no audit. |
| Five identity keys can add an issuer or omit a batch | Beyond the fault model | The part that default settings made worse was [a bug](../bugs/outputs-accepts-added-issuer.md). |
| Malicious operators delay every round, and four failures add 20 s | No bug | Both stay within 180 s, and the waits protect receipts and privacy. |
| Outsiders can occupy the peer port | [Bug](../bugs/idle-connections-block-peer-port.md) | It stalled a network with four operators down. A flood that fills the link is outside every promise. |
| A fatal error of the database ends the process | No bug | It counts as a crash, which loses no receipt. The case in which the operator could not start again was [a bug](../bugs/full-disk-cannot-prune.md). |
| Key generation can be aborted, or biased by about six bits | No bug | No operator learns the key, and an aborted ceremony can be rerun. |
| Secrets stay in memory, and old key shares open old rounds | Beyond the fault model | Both need an honest operator's host or five shares. Hidden copies of an erased key were [a bug](../bugs/temporary-key-outlasts-erasure.md). |
| All operators can prune the last copy of a transcript | [Bug](../bugs/pruning-strands-payout-worker.md) | Anybody must be able to verify a round. |
| A revoked issuer works for two more labels | No bug | An amendment applies three rounds after its adoption, so that earlier receipts stay valid. Every return of a revoked key was a bug, such as [this one](../bugs/revocation-undone-by-digest-order.md). |
| A proxy of the operator's own can log an address beside a submission ID | No bug | The operator and the shipped proxy log neither. The link leads to a submission, and not to its output. |
| The order of upgrades from 0.1.0 and 0.2.0 matters | No bug | Released binaries cannot change, and the manual gives the order. A marker that applied too early was [a bug](../bugs/early-marker-halts-network.md). |
| `"signatures-only"` skips the proofs | No bug | It is no default: the TypeScript loop refuses to start without a choice. |
| Submissions expire in quiet hours | No bug | They have no receipt, and a smaller round would not hide its senders. |
