# Clients across key rotations

[Key epochs](key-epochs.md) began with only the Go client and verifier following them. The TypeScript SDK, the explorer and the remaining commands came next. The TypeScript side was written from
[the specification](../docs/spec-key-epochs.md) and its vectors, and agreed with all 61 cases of `vectors/key-epochs` on the first run.

## TypeScript

| Question | Options | Choice |
|---|---|---|
| How the verifier gets a round's key | A key argument on every proof function, or a copy of the network with the key | The copy (`applyKey`). Only `getJointCommitments` and the encryption challenge read it, so no shuffle or decryption code changed, and worker threads get it with the network. |
| What a client keeps | A schedule of past keys, or the highest header | The header and at most two keys. An issuer takes labels within one of the open round, and a key's last label has closed before a header drops that key. |
| Absent key members | Zero defaults, as for other optional members, or no property | No property. With defaults, `JSON.stringify(network)` would gain `key_epoch_duration_seconds`, which wallets of 0.4.0 refuse even in a network that never rotates. |
| `encryptOnce` with a `label` | Stay offline, or refresh if the key is undetermined | Refresh. The call already asked for amendments after saving, so this only moves a request. It also covers a network that turned rotation on after its genesis. |

Commitments are taken also from an answer whose header is not newer. Otherwise the fastest operator could omit them, and the client would ignore every honest answer of that round.

## Offline encryption

`petrel encrypt` has no proxy flag, and a request for the key would show the operators who encrypts and when. So it stays offline. The first plan was to use the newest known key and print a warning. But from the
second epoch on, the plain command would then exit with 0 and print only submissions that get refused. It now refuses a label that no header determines once the newest key is scheduled to be replaced.
TypeScript's `encrypt` does so only while it has no header at all, because a long-lived client of a stalled network with a blocked rotation still holds the right key.

Neither can detect an early rotation, or a network that turned rotation on later. There the issuer's check refuses the submission before any charge.

## Evidence in an upgraded network

The network file does not show a marker that was adopted later. So `petrel verify --evidence` accepted an honest batch of the second key as an `invalid_batch`, if the accuser left out `key_header`.
It now fetches the amendments for just such items. Without an answer it first kept the verdict of 0.4.0, with a warning. Since [the review](reviews/key-epochs-review.md) it refuses.

## What the specification did not say

- Whether a key member that is present with the value zero counts for the header hash. It does not.
- What a client does for a label below `key_first_label`, and when it has no header.
- That a mirror's `amendments.json` has no `keys`.

## Measurements

All on three cores of a busy machine. The networks had three operators, rounds of 1 s and epochs of 20 rounds.

| Run | Result |
|---|---|
| `loadgen` for 40 rounds, with bursts that end 1 ms before each cutoff | 1,197 receipts, 3 refusals as `expired`, no violation. A second generator that started in the second epoch got 60 of 60. |
| 162 runs of `submit --wait` beside it, with `monitor`, `mirror` and `verify --follow` | All 162 receipts honoured. The Go verifier accepted the mirror, and the TypeScript one its rounds around the second rotation. |
| 280 runs of `submit --wait` and 237 of the example wallet, over two rotations | Each payload once in `outputs --follow`. 23,700 coins charged and paid, none refunded. |

None of these runs of `submit` or the wallet missed the last cutoff of a key. `rotation-cluster.test.js` forces that case, and requires its refund.

TypeScript's `encrypt` under the first key took 15.1, 14.7 and 16.1 ms a call, against 15.9, 17.7 and 15.2 ms in 0.4.0 (alternating runs of 100 calls). Checking a new key with a threshold of 2 takes 2.3 to 3.6 ms, once an epoch.
