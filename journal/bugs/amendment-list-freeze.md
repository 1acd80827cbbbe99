# An unsigned list of amendments froze a TypeScript client

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. One answer with 275,000 invented amendments blocked the event loop for minutes.

The client built the settings, in quadratic time, before it compared their hash with the header. The hash now comes first. Documents also have limits near their real sizes: 64 KiB for a receipt, 1 MiB for a round, lookup or status, and 8 MiB for amendments. Their values are counted before parsing.

Cost: each amendment is hashed twice. Tests: "a false list of amendments is refused before any is applied" and "each document has a limit on its bytes and on its values" in `sdk/typescript/test/client-sources.test.js`.
