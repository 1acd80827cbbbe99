# A fork can get two input sets decrypted

Status: open

A model's review of the manual and journal listed it. In the simulation, four liars give one isolated honest operator its own decision, and both sides decrypt.

**No protocol with this deadline avoids it.** Take four liars `L`, an honest operator `a`, and the other four honest operators `H`. No message passes between `a` and `H`, from before a round opens until 180 s after its cutoff.

1. Towards `a`, the liars behave as honest operators would if `H` had crashed. They show it a set `X` of submissions, which get receipts. `a` cannot tell this from a run with four crashes, so it must help to publish `X` within 180 s.
2. Towards `H`, they behave as if only `a` had crashed, and show a set `Y`. `H` must publish `Y` for the same reason.
3. The liars choose both sets from the submissions that they have seen, and fill `X` up to `min_round_size`. Each side must publish what has a receipt, so `X` and `Y` cannot be made equal or disjoint.

The outputs of `X` are then known to belong to its few inputs. The argument uses only the deadline with four operators down, the receipts, and that five shares decrypt.
It needs both the liars and the isolation, which is one fault more than the limit of four.

**What it does not show.** It needs an isolation of about 180 s, and the release rule resists only `release_delay`. That gap is a setting: up to 42 s are accepted with the default Δ.
Each further second adds two to every round with three operators down, and no value removes the bug, so the default is unchanged. Always requiring seven confirmations would prevent the leak, and stop all rounds with three down.

**Restarts can isolate too.** An independent model reviewer of the release rule found this in the simulation, also for 0.3.0. Three honest operators get seven confirmations with the liars' help, and release at once.
They then keep restarting behind links of 9 s, so that their decision never arrives, and the other two release after their wait. Real links that slow do not connect, so it would take lossy ones.

**A network can avoid it with more operators.** With [nine of 13](../supermajority.md), step 1 fails: `a` and the liars are no quorum. Both scenarios pass there. The bug stays open for the default.

Expected failures, in `internal/testing/simulation`: `TestIsolatedOperatorAmongLiarsDecryptsNoSecondInputSet`, which isolates the operator for the whole 180 s, and `TestRestartAfterSevenConfirmationsDecryptsNoSecondInputSet`.
