# A TypeScript client read the wrong part of its mirror

Status: fixed

An independent model tester of the clients found it on release 0.3.0. With a successor's file and the mirror's top directory, a worker hung at the next handover.

The client appended its paths to the URL as given. It now finds its part by the network files, as the verifier does, and remembers it.

Cost: one download of a network file for each level. Test: "a worker finds its network below the top directory of the mirror" in `sdk/typescript/test/client-handover.test.js`.
