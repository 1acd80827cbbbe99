# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, and what failed. An entry describes the
code of its time, so the [manual](../README.md#documentation) takes precedence. Language models wrote all entries and made all reviews.

Each file in [bugs/](bugs) records one bug: its finder, symptom, cause, fix, cost and test, and whether it is fixed or [open](../docs/known-issues.md).

## Intake, agreement and recovery

| Entry | Subject |
|---|---|
| [intake](intake.md) | Accepting submissions, and building the input set |
| [overload](overload.md) | Refusing submissions when unready or overloaded |
| [admission-capacity](admission-capacity.md) | Admitting only what the operators can mix in time and hold in memory |
| [issuer-shares](issuer-shares.md) | Keeping a part of each round for each issuer |
| [receipt-latency](receipt-latency.md) | The slowest times to a receipt |
| [control-traffic](control-traffic.md) | Sending only what has changed in statuses and repeated messages, and relaying records once |
| [receipts-under-failures](receipts-under-failures.md) | Receipts with four operators down, when a region returns, and after a restart of all |
| [busy-entry](busy-entry.md) | An entry under 13,000 single requests a second |
| [on-time-rounds](on-time-rounds.md) | Publishing every submission with a receipt before the cutoff in that round |
| [markers](markers.md) | Changing the rules of a running network |
| [flood-quotas](flood-quotas.md) | What malicious operators can make a peer store |
| [agreement](agreement.md) | Deciding one input set with four faulty operators |
| [release-rule](release-rule.md) | When it is safe to decrypt |
| [supermajority](supermajority.md) | Quorums above two thirds, which need no waits for safety |
| [recovery](recovery.md) | Returning with an old or empty disk |
| [readiness](readiness.md) | When an operator counts as ready |
| [archive-and-intake-structure](archive-and-intake-structure.md) | Dividing the archive and the intake machine by their state |
| [operator-structure](operator-structure.md) | Splitting the operator and the link, and peer protocol 4 |
| [round-summary](round-summary.md) | Measuring where the time of a round goes |
| [parallel-ci](parallel-ci.md) | Running the test suites side by side |
| [pool-membership](pool-membership.md) | The calls between a pool's machines, joining, and forming layouts |
| [amendments](amendments.md) | Changing settings, and successor networks |
| [handover-proof](handover-proof.md) | Finding a successor after the old operators have stopped |

## Scheduling, transfers and storage

| Entry | Subject |
|---|---|
| [pool-intake](pool-intake.md) | Submissions, batches and the input list on a pool's workers |
| [pool-bursts](pool-bursts.md) | What delayed receipts on a pool's workers |
| [next-limits](next-limits.md) | Two full labels, an outage, unequal pools, shared uplinks, distance and a flood, on real processes |
| [worker-loss](worker-loss.md) | Seven faults of a worker in every phase, their cost in a large round, and random faults |
| [pool-full-size](pool-full-size.md) | 6,000,000 rows on 36 machines, and where the time goes |
| [ranges-by-speed](ranges-by-speed.md) | Giving a slow worker fewer rows |
| [worst-day](worst-day.md) | Failures at the peak, on separate machines |
| [pool-scaling](pool-scaling.md) | Pools of sixteen |
| [goals](goals.md) | The goals of release 0.5.0, each with its figure |
| [slow-workers](slow-workers.md) | Why one slow worker slowed every round |
| [pool-mixer](pool-mixer.md) | Running a round on several machines |
| [wait-budgets](wait-budgets.md) | Bounding the time that a round waits for each peer |
| [failover](failover.md) | Leaving out a failed or slow operator sooner |
| [schedule-principles](schedule-principles.md) | Rebuilding the schedule on five principles, and comparing it with 0.4.0 |
| [large-round-failures](large-round-failures.md) | A withheld list, a lost proof, and an operator that is behind on batches |
| [real-step](real-step.md) | Why the step was too long on real machines, and a slow receiver that blamed its sources |
| [large-round-liars](large-round-liars.md) | Four liars, and four failures in turn, in large rounds |
| [schedule-comparison](schedule-comparison.md) | The cause of each plan that is slower than with 0.4.0 |
| [large-round-waits](large-round-waits.md) | Pauses, slow operators and pools in the schedule of a large round |
| [false-withdrawals](false-withdrawals.md) | Why healthy operators left large rounds on real machines |
| [verified-chunks](verified-chunks.md) | Blaming each wrong chunk on its source, and the bound that follows |
| [round-bound](round-bound.md) | Deriving the 180 s promise against four malicious operators |
| [dispute-order](dispute-order.md) | Serving a disputed list in order, and why four liars still exceed 45 s |
| [small-rounds](small-rounds.md) | The waits between the gate and the header |
| [large-rounds](large-rounds.md) | The cascade, the transfers and the page cache at 2,000,000 rows and more |
| [link-scheduler](link-scheduler.md) | Sending the most urgent bytes first |
| [bulk-transfer](bulk-transfer.md) | Moving files that are still being written |
| [pool-endpoints](pool-endpoints.md) | Files of which a worker owns some extents, and transfers between pools |
| [pool-archive](pool-archive.md) | Keeping transcripts on the workers that mixed them |
| [second-copies](second-copies.md) | Surviving the loss of a worker's disk at every operator |
| [buckets](buckets.md) | Moving old rounds to object storage |
| [age](age.md) | Starting and recovering after 262,800 rounds |
| [pool-catch-up](pool-catch-up.md) | Fetching missed rounds with all workers, and restoring by chunks |
| [pool-downloads](pool-downloads.md) | Serving transcripts and outputs from the workers' APIs |
| [transport](transport.md) | Connections between operators |
| [storage](storage.md) | Keeping confirmed writes, and detecting their loss |
| [publication](publication.md) | Signing headers and storing transcripts |
| [parallel-lookups](parallel-lookups.md) | Answering lookups in parallel, from a stored index |
| [backfill](backfill.md) | Fetching missed transcripts |
| [performance](performance.md) | Finding the bottleneck of a round |
| [performance-one-machine](performance-one-machine.md) | The runs of release 0.5.0 on one machine, its missed goals, and a memory excess under overload |

## Cryptography and formats

| Entry | Subject |
|---|---|
| [group-and-ciphertext](group-and-ciphertext.md) | The choice of the group and the ciphertext |
| [projected-shuffle](projected-shuffle.md) | Proving shuffles on two columns |
| [pool-proofs](pool-proofs.md) | Shuffling, proving and verifying on several machines |
| [threshold-decryption](threshold-decryption.md) | Making, proving and combining decryption shares |
| [key-generation](key-generation.md) | The ceremony |
| [key-epochs](key-epochs.md) | Rotating the encryption key, and erasing its shares |
| [key-epoch-clients](key-epoch-clients.md) | How the TypeScript SDK and the commands follow a rotation |
| [roster-changes](roster-changes.md) | Replacing, adding and removing operators of a running network |
| [roster-clients](roster-clients.md) | How clients follow a roster change, and what retired keys can still sign |
| [kernel](kernel.md), [kernel-avx2](kernel-avx2.md) | Arithmetic with AVX-512 and with AVX2 |
| [kernel-reencoding](kernel-reencoding.md) | Encoding a shuffled point without a square root |
| [kernel-ports](kernel-ports.md) | How the CPU's execution ports and memory limit the kernels |
| [encrypted-shares](encrypted-shares.md) | Sending decryption shares before the gate opens |
| [cpu-and-memory](cpu-and-memory.md) | An operator's CPU time, page faults and memory in release 0.3.0 |
| [pool-cpu](pool-cpu.md) | The CPU time of a row on 36 machines, affine additions and smaller changes, and why 105 µs is out of reach |
| [cheaper-proofs](cheaper-proofs.md) | A chained proof with its prototype, seed escrow and precomputed decryption, none of them built |
| [formats](formats.md) | The encodings of receipts, headers and transcripts |
| [second-verifier](second-verifier.md) | A verifier written from the specification alone |

## Clients, auditors and deployment

| Entry | Subject |
|---|---|
| [client-structure](client-structure.md) | Dividing the Go client, and the duplication that stays |
| [client](client.md) | The Go client, the commands and the load generator |
| [call-times](call-times.md) | The time of every command and call, and a faster `receipt verify` |
| [public-api](public-api.md) | Which Go names are public |
| [wallet-clients](wallet-clients.md) | The TypeScript client and the example wallet |
| [typescript-backend](typescript-backend.md) | 3,000 submissions a second from Node.js |
| [expiry-and-refunds](expiry-and-refunds.md) | When a refund is safe, and how amounts are proved |
| [payout-loop](payout-loop.md) | Paying or refunding each withdrawal once |
| [payout-outbox](payout-outbox.md) | Staged settlements, the outbox, grouped charges and purging |
| [charge-latency](charge-latency.md) | Where a charge waits at 30,000 a second, and what makes its slowest 1% |
| [payout-typescript](payout-typescript.md) | The Go verifier in a Node.js worker, and the port of the outbox |
| [tokens](tokens.md) | Blind tokens, their key epochs, and spent tokens in the outbox |
| [verifier-pool](verifier-pool.md) | Verifying a round on several machines, and the input set in bounded memory |
| [verified-outputs](verified-outputs.md) | Checking proofs before printing outputs |
| [streamed-verification](streamed-verification.md) | Verifying a transcript while it downloads |
| [monitor](monitor.md) | An auditor that keeps state between runs |
| [shared-downloader](shared-downloader.md) | One downloader, one pipeline for verifying rounds, and a new monitor on a long history |
| [mirror-storage](mirror-storage.md) | Mirrors in buckets and behind real servers, and load balancers before an operator |
| [explorer](explorer.md) | The explorer's verdicts and times |
| [api-limits](api-limits.md) | Sharing the public API among clients |
| [deployment](deployment.md) | Backups, proxies and releases |
| [manual-readability](manual-readability.md) | Sentences of the manual that needed a second reading |
| [manual-structure](manual-structure.md) | Short guides, the size of the manual, code for older programs, and the duplicates that stay |

## Testing

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | Testing with malicious operators |
| [resource-model](resource-model.md) | Link rates and CPU time in the simulation |
| [slowest-round-search](slowest-round-search.md) | Searching for the faults that delay a round most |
| [removal-experiment](removal-experiment.md) | Whether a test fails when each safety rule is removed |
| [fault-suite-load](fault-suite-load.md) | How many clusters the fault tests run at once |
| [load-generator](load-generator.md) | Sending 100,000 requests a second, and checking 6,000,000 in bounded memory |
| [fix-costs](fix-costs.md) | What the fixes of 0.4.0 cost |
| [replaced-tests-review](reviews/replaced-tests-review.md) | Whether the changed tests are as strict as before |
| [tests-of-fixes](tests-of-fixes.md) | What independent testers ran against 0.4.0, and their open leads |
| [promise-check](promise-check.md) | Checking the promises with independent code |
| [newcomer-trial](newcomer-trial.md) | Following the manual and the packages of 0.5.0 without reading the code |
| [upgrade-trial](upgrade-trial.md) | Upgrading from 0.4.0 under its wallets, and which stored data the tests open |

## Reviews

| Entry | Question |
|---|---|
| [cryptography-review](reviews/cryptography-review.md) | Does the cryptographic code match the specification? |
| [mix-argument-review](reviews/mix-argument-review.md) | Does the security argument for the mix hold? |
| [integrity-review](reviews/integrity-review.md) | Can a wrong output pass a verifier? |
| [privacy-review](reviews/privacy-review.md) | Can four operators trace a row? |
| [savings-review](reviews/savings-review.md) | Do the optimizations of release 0.3.0 weaken the gate? |
| [pools](reviews/pools.md) | Can four operators get a share from a pool, learn its permutation, or stall it? |
| [replaced-tests-0.5](reviews/replaced-tests-0.5.md) | Is every test that changed after release 0.4.0 as strict? |
| [schedule](reviews/schedule.md) | Does the schedule's page predict its behaviour, and is it as strict as in release 0.4.0? |
| [schedule-predictions](reviews/schedule-predictions.md) | Does a new reader of the schedule's page predict three failures? |
| [replaced-tests-after-1d17f89](reviews/replaced-tests-after-1d17f89.md) | Is every test that changed after commit 1d17f89 as strict? |
| [pool-secrets](reviews/pool-secrets.md) | Do the pool's optimizations leak a share or a permutation? |
| [payout-outbox](reviews/payout-outbox.md) | Can the outbox pay twice, lose a payment, or both pay and refund? |
| [tokens](reviews/tokens.md) | Can anybody create a coin, spend a token twice, or link one to its account? |
| [sums-ranges-schedule](reviews/sums-ranges-schedule.md) | Do the affine sums, the ranges by speed or the faster schedule give a liar anything? |
| [stall-review](reviews/stall-review.md) | Can a round stall, exceed its bound or exclude an honest operator? |
| [on-time-review](reviews/on-time-review.md) | Can a submission with a receipt before the cutoff miss its round? |
| [assumptions-review](reviews/assumptions-review.md) | Do the state machines' assumptions hold? |
| [operations-review](reviews/operations-review.md) | Can a procedure of the manual halt a network or lose data? |
| [wallet-review](reviews/wallet-review.md), [payout-review](reviews/payout-review.md) | Can a wallet pay twice, or both pay and refund? |
| [structure-review](reviews/structure-review.md) | Do the code, the commands and the manual agree? |
| [test-review](reviews/test-review.md) | Is every changed test as strict as it was? |
| [test-reliability](reviews/test-reliability.md) | Which tests depend on luck or on an idle machine? |
| [limit-decisions](reviews/limit-decisions.md) | Which accepted limits of release 0.3.0 break a promise? |
| [key-epochs-review](reviews/key-epochs-review.md) | Can key rotation or a supermajority tag a client, lose a receipt or keep a share? |
| [rosters](reviews/rosters.md) | Can a roster change tag a client, admit a forged roster or lose a receipt? |
| [pool-promises](reviews/pool-promises.md) | Can a lost worker lose a receipt or cause a wrong answer? |
| [release-pools](reviews/release-pools.md) | Do pools, admission by capacity and settlement in ranges keep the promises? |
| [release-keys](reviews/release-keys.md) | Do key epochs, roster changes and the schedule keep the promises? |
| Leads in [storage](reviews/leads-storage.md), [mixing](reviews/leads-mixing.md), [wallets](reviews/leads-wallet.md) and [audit tools](reviews/leads-audit.md) | Which suspected bugs of release 0.3.0 were real? |

## Replaced designs

| Entry | Design | Replaced by |
|---|---|---|
| [serial-cascade](serial-cascade.md) | The scheduler of release 0.1.0 | [cascade](cascade.md) |
| [cascade](cascade.md) | The scheduler of release 0.2.0 | [wait-budgets](wait-budgets.md), for its timeouts |
| [minimum-round-size](minimum-round-size.md) | Holding submissions back for the next round, in release 0.2.0 | [on-time-rounds](on-time-rounds.md) |
| [shuffle-proof](shuffle-proof.md) | The proof of transcript format 1 | [projected-shuffle](projected-shuffle.md) |
| [hashed-chunk-transfer](hashed-chunk-transfer.md) | The file transfer of release 0.1.0 | [bulk-transfer](bulk-transfer.md) |
| [performance-0.1](performance-0.1.md) | The bottlenecks of release 0.1.0 | [performance-0.2](performance-0.2.md) |
| [performance-0.2](performance-0.2.md) | The bottlenecks of release 0.2.0 | [performance](performance.md) |

## Goal numbers

Entries of release 0.5.0 use [its goals](goals.md). Earlier ones use the numbers below. Unless stated otherwise, a goal concerns a round of 60,000 submissions on the
[reference cluster](../docs/performance.md#method).

| Goal | What is measured |
|---|---|
| G1 | The time from the cutoff to publication, with nine shuffles |
| G2 | The same time when operators are down, slow or fail during the round |
| G3 | The time and memory for millions of submissions |
| G4 | The time to a receipt at 3,000 submissions a second |
| G5 | The time to a receipt when the busiest operator fails |
| G6 | The time to a receipt at 30,000 submissions a second |
| G7 | The time to verify a transcript |
| G8 | G1 with all nine operators on one 8-core machine |
| G9 | One operator's CPU time and received bytes in G1 |
| G10 | G1 with slower CPUs, slower links or more operators |
