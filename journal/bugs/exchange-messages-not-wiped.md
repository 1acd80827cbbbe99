# Received rows of an exchange stayed in memory

Status: fixed

The author of the exchange reported it as a limit, and [the review](../reviews/pools.md) fixed it. No release had it.

A worker dropped the messages of each column unwiped. With the public output, they show from which range each row has come, so a later memory dump could narrow down a finished round's permutation.
The receiver now clears them after unpacking, which writes about 350 bytes a row and was not timed. `shuffle.TestReceivedColumnMessagesAreWiped` covers it.

The buffers of an exchange that fails are still dropped unwiped, as are the seed's messages and its AES key schedule. Workers must therefore run without swap and core dumps.
