# Rounds of millions of rows

## Problem

A round of 2,000,000 rows took 71 s, against a goal of 50. Its cascade took 26 to 32 s, although a list crosses a link in 5.3 s.

Each figure below is one round on the same nine machines, in seconds after the cutoff by the operators' clocks. A round occupies them for three minutes, so the builds
ran one after another and did not alternate. The fastest host needed about 300 core-seconds for a round, and the slowest about 500. Which hosts were slow changed between
runs, and that alone moves publication by several seconds. So each change is judged by its own phase, or by its share of a `perf record -a` profile.
Our time limit stopped the load generator before it had compared the payloads, except where the results say otherwise.

## The limits

A column of 64 MB takes 0.53 s on a link, and a hop may send it only once it is whole. The first column crosses eight hops, and nine columns follow it. That is 17 column
times, or 9.3 s with the delays, after about 1 s for the input set.

The median operator needs 340 to 360 core-seconds, and its machine's tunnels another 25. On eight cores that is 46 to 48 s. A late shuffler has almost nothing to compute until the
first column reaches it, which adds 3 s. So on these hosts, 50 s leaves no room for any other wait.

## Why the cascade was slow

We expected fresh pages, or a collapse of the link scheduler's estimate. A log of the scheduler showed no collapse, and five hosts had reserved all their pages before the cutoff.
The socket statistics showed the cause. Once the first shufflers had finished, the late ones fetched their columns `A`, on three connections from each. That overflowed their
incoming links. Each connection of the hop from the seventh shuffler to the eighth then had 10 to 18 segments in retransmission, and the next hop stood still for two seconds.
A sender's priorities cannot prevent that, because the competing bytes come from other senders.

| Change | Its own effect | Last stage | Published |
|---|---|---|---|
| None (b801b3f) | | 25.9 | 71.2 |
| Columns `A` are fetched after the own input list (f15e1c8) | No hop stands still. This build also stored a column while computing the next (27b08c1) and saved a square root (f10c9ef), which were not timed apart. | 14.7 | 62.2 |
| The cheaper transfers and the eviction of the next sections | | 15.9, 15.7 | 59.0, 58.5 |
| All blocks are reserved before the cutoff (dca6a88) | 2.9 fewer core-seconds after it, and 0.3 GiB more at the peak. Encrypted shares and faster sums came in the same build. | 15.3 | 55.8 |
| A waiting hop warms up its connections (049db48), and the input files and the proof's nonces yield to the first column (c5cac32) | That column reaches the last shuffler after 6.5 s in place of 7.9. Slow start had cost about 0.5 s on each hop between regions. | 14.9 | 55.9 |
| Only column `A` of the last list is fetched before the own input (ff96869) | A loss by itself. That column now waited behind the lists, so late shufflers began their shares up to 5.8 s after it existed. | 14.9, 15.0 | 62.8, 58.1 |
| That column is as urgent as the lists (74907dd) | 0.7 s for both changes | 14.2 | 58.6 |

In the last three rounds, three or four hosts were slow, and one slice began 3 to 6 s after the first, for lack of its fifth share. Holding back the columns `A` had lost in release 0.2.0, for
60,000 rows at 100 Mbit/s. Large rounds on slow links were not measured.

## Transfers

With the cascade shortened, the cores were 96% busy until the gate opened. Transfers took 69 of a median machine's 410 core-seconds. These are the core-seconds of one machine:

| Build | Tunnel | HTTP/2 and TLS | Storing pieces | Go's scheduler |
|---|---|---|---|---|
| A piece is two frames and six TLS records, each in its own packet | 22.2 | 17.2 | 6.9 | 16.1 |
| One frame under `TCP_CORK` (c835b22), and a list's readers wake once for each MiB (8e4f8cb) | 19.5 | 15.8 | 6.8 | 16.7 |
| Four pieces in each write and read (df823c0, a5b6c28) | 15.2 | 12.1 | 4.4 | 13.2 |

A second machine went from 67.2 to 61.5 and 54.2 in total. We had expected 18 core-seconds from the cork alone, and 6 from waking readers less often.
The second gain was not visible.

## The page cache

| Writing 1 GiB to a new file, twice on one machine | Seconds | CPU seconds |
|---|---|---|
| Buffered, 64 KiB at a time | 5.6, 5.1 | 7.1, 6.4 |
| `O_DIRECT`, 64 KiB / 1 MiB at a time | 2.5, 2.2 / 0.57, 0.47 | 1.8, 1.4 / 0.24, 0.21 |
| `RWF_DONTCACHE` | 1.2, 0.63 | 1.05, 0.63 |
| Buffered, and evicted 16 MiB behind the writer | 0.80, 0.76 | 0.89, 0.82 |

Direct I/O needs long writes and a cache of our own, because every piece is read again at once. `RWF_DONTCACHE` needs a recent Linux, and does not wait for the reader.
So files that are read once are evicted behind their reader (4691c45). A round's page cache fell from 7.3 to 5.3 GiB. That gains no time on a host that has reserved its pages before the
cutoff. In the first run, four hosts had not, and the slowest took about 5 GiB of fresh pages during the round.

## Disk space

The peak stayed at 3.78 kB a row for 2,000,000 rows. For 5,000,000 it rose from 4.07 to 4.23 kB, in a build whose first five gates shared every slice.
The transcript takes 2.17 kB, three lists 0.96, and the shares 0.35 or more. The rest is mostly the store. These options were rejected on paper:

| Option | Saves | Why not |
|---|---|---|
| Read the input list from the submissions file | 0.29 kB | A new first shuffler would read that whole file for each column, at each restart. |
| Delete the input list and the own output once a chain is verified | 0.54 kB | Peers that lack the chain can still start another attempt, which needs both. |
| Keep shares in memory | 0.35 kB | They would take 1.6 to 2.5 GiB of the 2.1 that a round of 5,000,000 has left. |

Admission's reservation of disk space had omitted the shares, so it was below these peaks. It now includes 0.58 kB a row for them.

## Results

These builds include the work on [the kernel](kernel.md) and on decryption.

| Case | Goal | Build | Published | Peak memory |
|---|---|---|---|---|
| 2,000,000 | 50, 7 GiB | 3a7291b | **57.9** | 6.25 GiB |
| The same, with all payloads compared | | 60f1e95 | **53.9, 54.3** | 6.3 GiB |
| 2,000,000, while the first shuffler is killed or frozen after 21, 44, 66 and 87 s | 150 | Like c5cac32 | 140.0 | 6.6 GiB |
| 5,000,000 | 130, 16 GiB | a5b6c28, with shares from the first five gates | **140.8** | 13.9 GiB |
| 500,000, with every second operator on release 0.2.0 and all payloads compared | | 3a7291b | 17.5 | 2.7 GiB |

The four failures came 2 to 6 s into proofs that take about 9 s. At the last possible moment, we estimate 15 s more, which would miss the goal.

The changes that also apply to small rounds cost them nothing. Six alternating rounds of 60,000 each took a median of 2.65 s with and without them, and receipt p99 was 207 and 206 ms.

## Left

- The last slice begins 4 to 6 s after the first, because its fifth share comes from a slow host. At 5,000,000 rows, most cores were idle for about 5 s for the same reason.
  We let extra shares precede the own combination (fa864f7, removed in bef1dbf). The slices then began within 3.1 s, but the round took 54.6 s, because the cores were the limit.
- Sorting and storing the outputs begins after the last slice, and takes 1 to 1.8 s, or 3 s at 5,000,000 rows. Doing it for each slice as it arrives might save half of that.
- In the round of 57.9 s, one hop between regions seems to have run at about 70 MB/s. We did not find the cause.
