# Long polls delayed a browser's new withdrawals

Status: fixed

An independent model tester of the clients found it on release 0.3.0. While a page waited for 15 submissions of a slow round, a new one took 21 s to get its receipt.

Each wait had its own long poll, and a browser has six connections to an operator. Concurrent waits of a client for one round now share a poll.

Cost: none. Test: "concurrent waits share one long poll, and end independently" in `sdk/typescript/test/client-sources.test.js`.
