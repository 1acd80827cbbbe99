# The TypeScript client found no earlier network after operators had moved

Status: fixed

**Found by** a model that ran every call after moves and handovers. With the successor's file, and fewer than a quorum of its operators at that file's addresses, `lookup` and `encryptOnce`
failed for a submission of the predecessor. They said that too few operators served its network file.

**Cause.** That request needs a quorum, and was the only one that did not follow amended addresses.

**Fix.** It is repeated, like the others, if the amendments show a move. The Go client already did so. The cost is one request for amendments after a failure.

**Test.** `sdk/typescript/test/client-chain.test.js`.
