# A fork can get two input sets decrypted

Status: open

A model's review of the manual and journal listed it. In the simulation, four liars give one isolated honest operator its own decision, and both sides decrypt.

No fix keeps the deadline with four operators down. The isolated operator sees exactly what it would see if the liars were honest and the other four had crashed, so it must decrypt within 180 s. The other side sees one crash, and must do the same. A longer `release_delay` only lengthens the isolation that is needed. Always requiring seven confirmations would prevent the leak, and stop all rounds with three down. Nothing was changed.

Expected failure: `TestIsolatedOperatorAmongLiarsDecryptsNoSecondInputSet` in `internal/testing/simulation`.
