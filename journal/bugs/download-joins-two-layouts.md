# A download joined the bytes of two layouts

Status: fixed

A model reviewer of the pool [found it](../reviews/pools.md) by reading, and reproduced it. No release had it.

When a source lost a worker in the middle of a transfer, the downloader fetched the new announcement and asked for the missing bytes. The new layout computes the file again, with another
permutation, key or nonces. The cascade deletes a partial file without a signed hash when its download fails, for that very reason, but saw no failure.
The result was a list that wasted a shuffle, or a share that made its honest author look invalid. Neither gives evidence, which needs the signed hash.

A download now follows a new layout only until its first byte. After that it stores the announcement, and fails. Two workers can still get their ranges from different layouts, if one
has finished before the other starts. The hash, the share's proofs or the check row then reject the file.

`bulk.TestDownloadDoesNotJoinTheBytesOfTwoLayouts` covers it.
