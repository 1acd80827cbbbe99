# Review: paying twice, or paying and refunding

The question: how can a wallet that follows `docs/integration.md` pay twice, or both pay and refund? A model that wrote none of it read
both clients, the commands and the example, and ran the guide's commands and snippets. It found no way to get one submission both paid
and refunded. Each Go test below failed before its fix. The two TypeScript tests were written with theirs.

| Finding | Fix | Test |
|---|---|---|
| `submit --again` counted as finished once it had its receipts. After a failure in `--wait`, which can take 20 minutes, the same command published every payload again. | The run is concluded only after its report is delivered: `Job.OnReport`. | `TestSubmitAgainThatFailsWhileItWaitsPublishesOnce` |
| The same after a partial expiry, which exits with 1 and so invites a retry | Such a run is never concluded. | `TestPartlyExpiredRepeatIsNeverEncryptedAnew` |
| The default state file is named by the network ID. A rerun with the successor's network file encrypted anew. | It is refused if the predecessor's state file exists. That covers one generation, which is all that a network file names. | `TestRerunWithTheSuccessorsNetworkFilePublishesOnce` |
| Five identity keys could add an issuer or name a successor. The worker paid the outputs, and the back end's alert came afterwards. | `TrustedIssuers`, `trustedIssuers` and `--trusted-issuer`. The guide and the example set it. | `TestAmendmentsCannotCreateOutputsForAWorkerWithTrustedIssuers`, `TestWallet`, `verify-audit.test.js` |
| A label that was authorized during an outage can lie after a final round that is adopted later. It was neither paid nor refunded. | The network's last round settles every charge. | `TestWallet`, `package.test.js` |
| The TypeScript snippet settled a charge as published by a lookup alone, so on a fork it could be neither paid nor refunded. | Both outcomes need headers that the worker consumed. | Found by reading; no test |
| The guide offered `FollowOutputs` to a worker without refunds. Its cursor names no header. In a trial, a fork between two runs yielded one submission twice. | The guide resumes from a stored header only. | `TestWallet` covers that path. |

Trusting only the network file's issuers by default was rejected. Every reader would then stop at each ordinary change of an issuer key, to
guard against five compromised operators, which is beyond the fault model.

Still open: `FollowOutputs`, `followOutputs` and `petrel outputs --after` miss a fork between two runs. A header hash in the output ID
would close that, but stored IDs are idempotency keys, so changing them would itself repeat payments.

## Tests that others changed

| Test | Verdict |
|---|---|
| `RerunAfterLostReplies…`, `RerunAfterExpiry…`, `KilledSubmitPublishesOnce`, `SubmitReportsExpiry…` | As strict. Only the reads now succeed, and the assertions are unchanged. |
| `JobRefusesAnUnknownKeyAndFinishesWithAReplacedOne` | As strict. It passes only if the rerun signs again and keeps the ID. |
| `ClientRefusesWhatAProxyAlters` | Stricter: the old case remains beside the new one. |
| The error texts of `lookup` and of hexadecimal input | As strict. Both name a position. |
| `client-saved`, `verify-cli`, `package` | As strict or stricter |
| `explorer`: "Copied" and the verdicts | Stricter: they compare whole lists. One case accepts either of two texts for a lookup without a proof. |
| `explorer`: any count without a quorum | **Weaker, and it hid a fault.** Every peer is then suspected, so two operators of five reported a margin of -2, not -1. The margin is fixed, and the test again requires "4 of 9" and "1 more needed". |
