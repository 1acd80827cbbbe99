# Expiries, refunds and amounts

## A valid proof of a false expiry

Four liars and one operator that returned after a long absence signed two empty rounds. `lookup` took the first valid proof and said
`expired`, while four reachable operators held the header that published the submission.

| Option | Outcome |
|---|---|
| Reuse `CompareRound` | Rejected on reading it. It returns 500 ms after a quorum has answered and skips operators that failed before, and the false header's signers are a quorum. The test's honest operator has failed once and answers after 700 ms. |
| Require answers from all nine, or from seven | Only reasoned about. No expiry could be reported with three operators down. |
| Ask all, wait 3 s for each | Built. A frozen operator costs 3 s for each call, whatever the number of IDs. |
| Remember every verified header | Built too. It catches two histories that are never reachable at the same time. |

A false closing amendment is a second way to expire a label, with one header, so the round that adopted it is compared as well.

None of this helps a new process that reaches only the false history. Money therefore does not depend on it: the example's back end
settles from the worker's stored headers. The client checks the chain only within one process, so the worker also checks each header
against its stored predecessor. Comparing a lookup's headers with the stored ones was the other option. Input lists won because
they also reconcile the round and refund devices that never return.

## `submit --again`

The advice "run the same command again" was false with `--again`. Changing the text would not have helped a script that retries. The state
file now records that `--again` started the run, and such a run is resumed until each line has a receipt or an outcome. "Until each
has a receipt" was the first idea, and would have blocked `--again` for ever after an expiry; hence the end marker.

## Issuer keys

`Authorize` was offline, and the network file knows neither added nor revoked keys. Refusing by the file alone would break every
back end with an added key. Asking only for an unknown key misses a revoked one, which is the likelier mistake after a rotation. It now asks once a
round, best effort; an amendment applies three rounds after adoption. `Encrypt` asks only for an unknown key, and stays offline otherwise.

## The label

The median of the first five answers belongs to the liars if four of the five are theirs. Agreement on `open_round` within one lets
them shift the label by a round. The client therefore waits for five clocks within a quarter of a round of each other. There is no fallback to the device's
clock: with fewer than five operators no receipt is possible anyway.

## Tokens

The VOPRF's token is 64 bytes. A blind RSA signature would let the worker do without the private key, but at 2048 bits it fills the whole
payload. A token alone would let its owner have any number of submissions authorized and fill a round, so each charge has one live submission.
The worker commits a whole round at once, in place of one sync for each output.

The balance test with `-withdrawals 10000` on three operator processes, one run of 326 s: 7,437 device crashes, 2,039 absences of two rounds,
1,464 expiries of authorized submissions and 223 SIGKILLs of the back end or the worker. 375,850 coins were charged and as many paid, and every account
matched. The devices are goroutines that stop at a random request and resume from their database; only the smaller tests kill a device's process.
