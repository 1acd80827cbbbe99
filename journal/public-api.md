# The public Go API

## Problem

Package `protocol` of 0.1.0 exported 51 types and 171 functions, most of them for operators only, and four returned internal types.
Transcript format 2 added about a dozen more types. A wallet's author could not tell which names were meant for them, and every change
to a peer record was a change to the public API.

## Options

| Option | Result |
|---|---|
| Move the whole package under `internal/`, and leave aliases | Not built. Only import paths would change, but an alias exposes every method of its type, including those with internal types, and `go doc` shows none of its fields. |
| Keep the record types public as plain data, because evidence contains them | Not built. It keeps over a dozen types that no caller can use, and their methods would have to become functions in another package. |
| Split the package, and make evidence opaque | Built. `protocol` has 34 types and about 105 functions and methods. |

`internal/roundrecord` imports `protocol`, never the reverse. The few methods of public types that took a decision or returned a
committee became functions there. The encoder that both need is `internal/platform/canonical`.

`protocol.Evidence` keeps its JSON members and shows only kind, round and operator, so it also carries a kind from a later release
unchanged. The first version accepted any JSON object, and `petrel verify --evidence network.json` then exited with 1, for evidence
that fails, in place of 2, for the wrong file. It now requires `kind`.

Amendments, configurations, proposals and the table of statement types stay public. Clients need most of them to follow addresses
and successors, and the rest share unexported code with `Network`.

`protocol.TestNoPublicSignatureHasAnInternalType` reads the four public packages and keeps the rule.
