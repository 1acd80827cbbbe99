# One failure of the mirror ended the payout loop

Status: fixed

An independent model tester of recent changes found it on release 0.3.0. The operators had pruned a round, and the mirror answered one request with 503. The loops of both SDKs ended, and advised the mirror that they already had.

The mirror's error was discarded, and the operators' `pruned` is final. The Go client now reports an outage if the operators have pruned the round or serve invalid transcripts while the mirror is unreachable or unreadable, so followers retry. A mirror that lacks the round still ends them.

Cost: none. Test: `TestFollowerRetriesTheMirrorForAPrunedRound` in `cmd/petrel`.

The TypeScript `createRoundVerifier` follows the same rule. Its test is in `sdk/typescript/test/verify-sources.test.js`.
