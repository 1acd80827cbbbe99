# A TypeScript device could not finish a withdrawal after a handover

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. With the old file, `waitForPublication` never returned. With the successor's, `encryptOnce` threw.

Lookups asked only the operators, and only successors could be opened. A lookup now builds its proof from the mirror's headers and input lists, and finds predecessors. Without a mirror, the wait for an ended network fails after `retryTimeoutMs`. A record of an unrelated network still gives its ID.

Cost: such a lookup downloads up to two input lists, of 40 bytes for each input. Test: "a device finishes a withdrawal after a handover, with either network file" in `sdk/typescript/test/client-handover.test.js`.
