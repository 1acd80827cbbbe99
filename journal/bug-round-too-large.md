# A round can be too large to finish

Status: open

A model's review of the manual and journal listed it. In the simulation, four liars that fill their quota at each honest operator give a label 2,000 inputs at a `max_round_size` of 100. They need that many authorized submissions, or open admission. Also, nothing compares `max_round_size` with the operators' memory or speed.

No fix was tried. Each of those inputs has a receipt, from one honest ack and four malicious ones, so cutting the input set would lose receipts. [The quotas' entry](flood-quotas.md) explains why a limit on acks was rejected.

Expected failure: `TestLiarsCannotEnlargeRoundBeyondTwiceMaximum` in `internal/testing/simulation`.
