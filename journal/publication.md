# Publication and the archive

## Problem

Rounds must appear in order and with one header everywhere, although operators can hold different chains of shuffles, crash between any two
writes, miss any number of rounds, and have files decay.

## Decisions

**Three states.** A round is *endorsed* when the operator has synced its transcript and signed the header, *certified* when any five have
signed, and *published* when the archive serves it. The archive gives an endorsed round's files to peers, because any five running
operators include only one signer for certain.

**One record for each round is the commit point.** `rounds/N/.record` holds the header and each file's hash, and is replaced atomically
after the files are synced. Transcripts are hard links to the mixer's files, so publication copies nothing.

**Catch-up takes headers first.** Taking part in the next round needs only the header chain and the last round's lists. Older lists and all
transcripts follow in the background ([backfill.md](backfill.md) has the later changes). A header authenticates the input IDs and outputs, but not the shuffles, so a peer's
transcript passes the whole verifier before the operator signs a manifest for it. Fetching everything before rejoining was only reasoned
about: the outage would grow with the archive.

**A grace period.** An operator that sees a certified header while it is still decrypting continues for 2 s plus 100 µs a row, because
adopting a transcript costs about as much as the round.

**Every served chunk is hashed.** A failed check gives 503, or ends a response that has begun, and queues a repair. The repair first seeks
the same bytes, which keeps the manifest. If no peer has them, or the record itself is damaged, it adopts a peer's transcript, and this
operator's manifest can change. A scrub checks one round a minute.

**Retention counts rounds, not hours,** so a clock that jumps ahead deletes nothing.

## What review and tests found

| Defect | Cause | Change | Test |
|---|---|---|---|
| A restarted operator named round 1 as the latest while the network had published 139 | Recovery ended with the peers' replies, before the headers arrived | It is `recovering` until it forms a quorum with peers that are not ahead. Waiting for the highest claim would let one liar block it. | `TestCatchUpAfterManyRounds` |
| `published_at` could decrease from one round to the next | Catch-up stamped rounds in concurrent writers | Times are assigned in order before the writes | `TestPublicationTimesStayInOrderAfterInterruptedCatchUp` |
| No transcript was repaired while rounds overlapped or one was stuck | Backfill waited for an idle moment without a limit | It waits one round duration at most | `TestBackfillSkipsFaultyPeers` |
| Peers were sent damaged files | They check what they receive, so the sender did not, and never noticed | Peers read through the same check | `TestDamageIsRepairedAndNeverServed` |

Each was found by reading. Only the first was also observed on running processes before its fix.

`TestRestartsAtRandomInstants` found a round that never published: only two operators endorsed it. The other seven had restarted, fetched
their own earlier share from a peer, and so skipped the verification that their gate requires. The cascade now verifies first.
