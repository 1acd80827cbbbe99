# Copies of submissions took an operator past its memory limit

Status: fixed

An independent model tester of the core protocol sent each of 60,000 submissions to all nine operators at once. Before the cutoff, one reached 122% of a limit that fits the round, against 86% without copies.

Each entry batches its own copy, and the pads and reserves of the next shuffle were sized by the batches. They now cover at most a quarter more than the distinct submissions. The same run then peaked at 87%.

The decision on link probes before a cutoff still counts copies. It takes no memory, and was left unchanged.

Test: `mixer.TestCopiesGetNoPrecomputedPads`. It counts the mixer's pads, and only the tester's script covers the memory of a process.
