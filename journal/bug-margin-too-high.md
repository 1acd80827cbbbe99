# The failure margin counts slow operators

Status: open

A model's review of the manual and journal listed it. The margin counts every connected operator that reports no fault. In the simulation, a round misses its deadline at a margin of 0 if one of the five is extremely slow. Packet loss is ignored too.

No fix was tried. The cascade's measurements compare an operator with its peers, and do not say whether it would miss the deadline. A fix needs that estimate, and a status field apart from readiness, because load must not make an operator unready.

Expected failure: `TestMarginOmitsOperatorThatIsTooSlow` in `internal/testing/simulation`.
