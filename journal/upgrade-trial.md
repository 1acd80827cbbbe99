# The upgrade from 0.4.0

## The trial

Nine operators of 0.4.0 held a ceremony in network namespaces, with rounds of 8 s. These programs of 0.4.0 ran throughout: devices in Go and TypeScript, with a withdrawal every 3 s; the example ledgers of both SDKs, each with a store of its own;
`monitor`, `mirror`, `outputs --state`, `verify --follow` and `petrel-verify --follow`. The new binary was that of bab4b010.

| Step | Result |
|---|---|
| All stop with two receipts outstanding, for 18 s and three cutoffs, and start the new binary | Round 7 published both 1.1 s after the start. Every follower went on by itself. The devices failed as `unreachable` meanwhile, although the manual said that clients retry. It now says what they do. |
| Operator 1 becomes a pool of three | Rounds had nine shuffles. The verifier of 0.4.0 accepted all rounds, also from that operator alone, and 34 of 34 receipts. |
| `--rotate-keys` is adopted in round 18 | Both payout workers, both verifiers, `mirror` and `outputs` exited at round 18 and asked for an upgrade. The monitor repeated that message. |
| Rounds 18 to 37 | Devices and back ends went on, and their withdrawals were published, with nobody to pay them. A lookup of a new submission failed with `malformed header`. |
| The new key applies in round 38 | The operators refused each submission, after the back end had charged for it. They advised to "refresh the configuration", which 0.4.0 cannot do. The message now also names the upgrade. |
| The Go store gets the new ledger, with an outbox. The TypeScript ledger of 0.4.0 gets the new SDK. | Each store had 101 charges, 90 payments and 11 refunds. The payments were exactly the outputs, and all 90 receipts were honoured. The old Go worker then refused its store. The monitor, the mirror and `outputs` resumed from their directories. |
| On copies of the stores, `abandon` of 0.4.0 without force, after round 21 | **It succeeded, and refunded 26 published submissions.** That store pays none of them, so no coin is doubled. [The entry on abandonment](bugs/abandon-healthy-network.md) has the cause, and the fix for later releases. |

`TestPreviousReleaseFollowsRoundsUntilKeyEpochs` keeps the stop at the adopting round under test. We had expected `abandon` to refuse, since the network was serving round 18 to it. Refusing the submissions of old devices from round 18 on would end the unpaid interval, but their bytes equal those of a new wallet.

## The interface

The commands, flags, configuration keys, metrics, OpenAPI file and exported names of 0de9c9d7 were compared with this release's, by their help texts, `apidiff` and the TypeScript compiler.
One flag is gone, `network amend --marker`, and no key, metric or route. The changelog has each removed or changed Go name. In TypeScript, only members that no page showed have changed. Both Go examples of 0.4.0 compile unchanged.

## Stored data

A release in a cell has written the files that the test opens. Bold ones are new: the earlier tests only imitated them, or had none.

| Kind | Written by | Test |
|---|---|---|
| Operators' keys, network files, configurations, data directories, receipts, transcripts | All four | `faulttest.TestUpgradeWithOneOperatorGoneHonoursPendingReceipts` |
| Proposals and drafts | 0.1.0, 0.2.0 | `opstest.TestFormatVersion1KeepsOpening` and its successor |
| Issuer keys, and encrypted ones since 0.2.0 | 0.1.0, 0.2.0, **0.3.0, 0.4.0; all encrypted ones** | Those, and `TestClientFilesOfEveryReleaseOpen` in `cmd/petrel` |
| Mirrors | **0.1.0, 0.2.0,** 0.3.0, **0.4.0** | The same, and `TestMirrorAndMonitorStateOfRelease030OpenWhole` |
| State of `submit` | **All four** | The same |
| State of `monitor` and `outputs`, since 0.3.0 | 0.3.0 for the monitor; **the other three** | The same |
| A TypeScript device's `FileStore`, whose format has not changed since 0.1.0 | **0.4.0** | `client-saved.test.js` |
| Payout stores, since 0.3.0 | 0.3.0 in both languages, 0.4.0 | `releases_test.go` in `client/payout`, `payout-outcomes.test.js`, `payout-outbox.test.js` |
| The example wallet's keys, tokens and databases | 0.4.0 | `tokenkeys_test.go` |

Two kinds ran only by hand. Mirrors of 0.1.0 and 0.2.0 have no `amendments.json`, so `mirror` needs operators to continue them; with upgraded ones, it did. The checkpoint files of 0.4.0 opened in the trial above, in both SDKs.
