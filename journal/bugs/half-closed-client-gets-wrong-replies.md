# A client that half-closed got wrong replies

Status: fixed

Found by an independent model tester of the core. It got an immediate 429 or 404, or no body, because net/http cancels a request at the end of its input.

A request now ends when the server closes or evicts its connection. An abandoned long poll therefore keeps its connection for up to 50 s, and is [evicted first](abandoned-polls-evict-requests.md).

Test: `api.TestLongPollOutlastsAHalfClose`.
