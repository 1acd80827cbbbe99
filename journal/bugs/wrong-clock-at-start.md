# A wrong clock at the start counts as a malicious operator

Status: open

A model's review of the manual and journal listed it. In the simulation, an operator that starts an hour ahead closes a round early if four liars confirm its time.

**Suspension is addressed.** The replica's monotonic time now comes from `CLOCK_BOOTTIME`, so a suspension is a pause: acks time out, and steady time stays right. That costs a system call for each step (not measured). No test suspends a machine, so this part is untested.

**The wrong clock remains.** Four peers confirm the operator's time and four are an hour behind. It would see the same with a right clock and four liars that are behind, and must then close the round, or the liars could stop the network. Only a trusted source of time separates the two cases.

Keeping steady time over a restart within one boot was considered, and not built. It misses the usual case, a wrong clock after a boot. And a restart is the only repair for steady time that has fallen behind.

Expected failure: `TestWrongClockAtStartClosesNoRoundEarly` in `internal/testing/simulation`.
