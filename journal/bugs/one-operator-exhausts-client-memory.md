# One operator could exhaust the memory of a Go client

Status: fixed

An independent model tester of wallets answered `/v1/amendments` and lookups with 16 MiB of empty objects. The payout worker, `submit` and `lookup` ran out of memory at 2 GiB.

**Cause.** Every document could have 16 MiB, and decoding turns the three bytes `{},` into hundreds before anything is verified.

**Fix.** Each kind of document has its own size limit: 64 KiB for a receipt, 1 MiB for a round, lookup or status, and 8 MiB for amendments. A batch's limit follows its count.
Before decoding, the client also refuses a document with more than one value for each 64 bytes of that limit.

**Cost.** One more pass over each response, which is not measured. A list of amendments can have 131,072 values.

**Test.** `TestResponseOfEmptyObjectsTakesLittleMemory`.
