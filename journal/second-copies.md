# Two copies of each part

## Problem

A pool kept each part once, and every operator divides a round's rows in about the same way. So one lost worker disk at each operator lost every transcript since the pools began,
although each still had three quarters of the bytes. With four workers, that is four times as many disks that can cause it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Restore by chunks from several peers | It fails when the lost workers had the same range. Rounds below 20,480 rows are wholly on the first worker everywhere. |
| Rotate the ranges by operator | Independent disk failures can still meet on one range. |
| Parity across workers | A third more disk with four workers, in place of twice. But parts differ in size and number by round, and a read during a reboot would need a decoder. It is the next step if disks without a bucket matter. |
| The second copy before the header is signed | It puts 13 GB on the LAN inside a round of 6,000,000 rows. Five operators hold that round anyway. |
| **A second copy after publication** | Chosen. No descriptor names a worker, so readers already take any copy. |

## Details

- A worker pulls from the holder, between rounds. All parts of one worker go to the next one in a ring, unless another has a sixteenth more free space. Two lost workers that are not neighbours then lose nothing.
- A part has no hash of its own. So a check hashes the file from the first copy of each part, and again from the last, and a failing side loses all its copies. The scrub does the same, since no reader ever touches a last copy.
- Old rounds are not copied while a member has been absent for under 10 minutes, or each reboot would copy that worker's history. A new round is copied at once.
- The scan queues rounds that lack a copy, and such a round does not count against its 16 rounds a second.

The coordinator's LAN traffic across a loaded cutoff was 75 bytes a row with the copies (one run), under its limit of 100.

## Limits

- Workers need twice the disk. A bucket avoids that for all but three rounds.
- Damage in a first copy of one part and a last copy of another fails both checks, and the file comes from a peer.
- A leaving worker hands over only parts that no other has. The second copies follow from the scan.
- The coordinator's disk has the only descriptors and ID files, like the one disk of an operator without workers.
