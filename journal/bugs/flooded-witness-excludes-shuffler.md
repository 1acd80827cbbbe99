# Four liars got a healthy operator diagnosed as slow

Status: fixed

**Found by** the search for the slowest round, in 1 of 24 seeds of `mixing-liars` with 20 steps each. It was not tried on real processes.

**Symptom.** Three honest operators accused a healthy one, which was left out of the shuffles. The round took 17.6 s.

**Cause.** The liars withheld their padding from the victim during a diagnosis, and filled an honest operator's uplink with downloads, so that its padding was late too. Five late senders proved a slow downlink.

**Fix.** A late sender does not count if it was sending at over twice the rate of its own probes. The plan now takes 9.1 s, and 8 searches of 15 steps from it exclude nobody.

**Cost.** Liars that flood the witnesses can hide a slow downlink from the diagnosis. The wait budget then excludes that operator.

**Test.** The plan with seed 3861424638 in `simulation.TestFoundPlans`.
