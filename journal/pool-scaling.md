# Pools of sixteen

## The question

Does a round with the same rows for each core take at most 1.25 times as long on 16 workers as on 4? And what have the changes since the first full-size pool, commit 9907aaf, gained together?
Nine pools of 16 are 144 workers, each with connections to 143 others. On one machine, 48 workers on three cores spent two of them on their pings and samples, so only separate machines can answer this.

The smallest cluster that does has 144 machines with one core each, of which 36 stay for the pools of four. A machine is an eighth of one of R4: its link has 250 Mbit/s, and the three regions are 80 ms apart.
About 25 core-hours are left for this, which is four minutes of R4 itself.
