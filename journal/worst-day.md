# Failures at the peak, on separate machines

## The question

The simulator predicts what a failure costs in a round of 6,000,000 rows, but only one such failure has run on real machines, at half that size and not at its worst moment.
What do these take on R4: a region that is lost in the burst with a fourth operator frozen, four operators that fail in turn, and a lost or slow worker? What do receipts and lookups take meanwhile?
One machine cannot hold nine pools of that size, so this needs R4: 36 machines with 8 cores, and eight for the load. The cases for R1 run as four networks side by side on the same machines.

## Method

The worst moment is the end of the first shuffler's proof, because all shuffles and proofs are then repeated. No log line comes early enough, so the measured build has one added call
before a range writes its proof, which runs a command such as `pkill -STOP`. That patch is not committed. Each run is round 1 of a fresh network.

The first cluster showed [a larger problem](ranges-by-speed.md) in its healthy rounds. Its hosts then became so busy that a generator needed two minutes for 15 s of encryption, and we gave it back.
The second has the same question, and one more: what do ranges by speed gain by themselves, alternately with equal ones?

The second had no AVX-512, so a round took twice as long as on the reference machines. It showed two faults, and measured [a catch-up](pool-catch-up.md#on-r4). The third has the first two questions again.

Eleven more machines run the cases for R1 beside it, alternately with release 0.4.0.
