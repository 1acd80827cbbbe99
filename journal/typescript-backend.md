# A TypeScript back end at 3,000 submissions a second

**Problem.** 0.1.0 sent one request for each submission, checked five signatures for each receipt, and checked proofs with `bigint`
on the event loop. Under load, every slow call hedged to all nine operators. 3,000 a second allows 2.67 ms of CPU on eight
cores, of which 0.33 ms on the event loop.

## Authorization

| Option | CPU for each | On the event loop | Verdict |
|---|---|---|---|
| `@noble/curves` on threads, with batched equations | Not built | | Decoding 13 points cannot be batched, and was estimated to exceed the budget alone. |
| libsodium (WebAssembly) on threads, one message a call; OpenSSL signs and verifies from the event loop | 2.11 ms | 0.24 ms | The wrong guess: asynchronous `crypto.sign` and `crypto.verify` led the event loop's profile. |
| The thread also signs, and up to 16 calls share a message | 1.10 ms | 0.04 ms | Chosen |

These are single runs of `bench/backend.js` on an overloaded machine, the first with the profiler on. The two changes of the last row
were not timed separately. The equations stand once, in `verifySubmissionProof`, which takes the group as a parameter. libsodium
refuses to return the identity from a multiplication, so the adapter handles that case.

## Batching and hedging

Go batches above the failover, and tracks each batch's remainder. Here the batcher sits below it, one for each operator, so the retry rules
and abort signals of single calls apply unchanged. A batch collects for 50 ms for each request in progress. A fixed number of request
slots was rejected: batches held by `awaiting_submissions` would block the very ones that reach the minimum.

Four calls may hedge at once. That alone would leave all others at a frozen operator until the 20 s stall timeout, so leaving an operator
that another call has overtaken is free. With nine slow operators, 600 calls send at most 632 copies.

## Decisions beside it

- **`authorize` stays synchronous,** since 0.1.0's guide uses its result directly. It can then know only the amendments fetched so far, so
  `findNetwork`, which that guide calls first, now refreshes them twice a round.
- **The open round** needs a quorum of clocks within 10 s. The median of the first five answers can be four liars' choice. The offset is
  not cached, because a user who corrects the clock would turn it into an error of the same size.
- **`verifyRound` is a function,** not a flag, so that browser bundles do not import the verifier and its Node.js modules.

## Result

On eight idle cores, with nine operators on other cores of the same machine, one process authorized and submitted 60,000 at 4,211, 5,086
and 3,817 a second. Each took 1.2 to 1.35 ms of CPU, 0.2 ms of it on the event loop, which is the limit. In alternating runs, 0.1.0 reached
49, 55 and 66 a second with eight concurrent calls.
