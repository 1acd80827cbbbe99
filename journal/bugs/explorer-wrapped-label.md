# The explorer called a wrapped ID expired

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. A mail had wrapped a published ID between two digits of its label, and the page advised a refund. Quoted-printable escapes also became part of the label.

The parser joined lines only within the hash, and took the rest of the label for a whole ID. It now decodes quoted-printable text, and returns every reading of an ID whose start or end is unclear. The hash covers the label, so the page accepts a reading only if the network has published or holds it. Otherwise it asks for the ID on one line.

Cost: up to four lookups for one item. An expired ID that directly follows a number must be pasted again alone. Test: "each pasted item gets one verdict, and no ID is guessed" in `sdk/typescript/test/explorer-answers.test.js`, in Chromium.
