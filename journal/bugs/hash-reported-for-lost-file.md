# A job could report the hash of a file that was lost

Status: fixed

A model reviewer of the pool [found it](../reviews/pools.md) by reading, and reproduced it with a delayed response. No release had it.

When a layout ends, the mixer reports its hashed files as damaged, and forgets the others. If the workers had just returned a hash, the file could be forgotten first and its job succeed afterwards.
The cascade then counted the file as held, and every later job on it would wait for ever on an empty one. Nothing wrong could be signed, since such a file has no hash for the gate.

The hash is now stored under the mixer's mutex, and only while the file's layout lives. `mixer.TestHashOfALostFileIsNotReported` covers it.
