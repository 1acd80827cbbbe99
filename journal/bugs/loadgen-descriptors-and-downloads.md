# The load generator ran out of descriptors, and abandoned slow downloads

Status: fixed

Both were seen on 36 machines with eight generators. The causes come from reading the code, and the fixes were tested only on loopback.

**Descriptors.** At 12,500 single requests a second, five generators could not create a scratch file. Requests were limited to 16,384, but each host also kept up to 4,096 idle connections, and hedges and lookups added more.
Requests in progress and idle connections now share 3/4 of the descriptor limit, and a dial first closes idle connections beyond that. Closing each connection while requests wait was rejected, because it would consume ephemeral ports under overload.

**Downloads.** `--timeout` limited the whole download, and a second operator was asked only after a second for each 2 MiB, which for 6,000,000 outputs exceeds the default timeout.
The timeout now restarts whenever an attempt has more of a list than any earlier one, and the hedge delay is at most a quarter of it. A failed attempt still restarts at offset 0.

**Duplicate summaries.** A run record now has a random ID, so a history and its summary are recognised as one run. Comparing paths or file hashes would miss that case.
