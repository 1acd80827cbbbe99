# The plans that are slower than with 0.4.0

[An earlier comparison](schedule-principles.md#a-fresh-comparison-with-a-control) left eight plans that stayed slower by over a tenth, and had guessed most of their causes. They were not stored, so we drew new ones, and tested a cause for each.
"0.4.0" is commit 4a86fd96, which has its schedule and today's plan format. Times are simulated.

| Plans | First seed | Count | Slower | Faster | Still slower over six seeds |
|---|---|---|---|---|---|
| Drawn from all 16 families, at 2e235948 | 5,000 | 896 | 32 | 66 | 15 |
| Found by searching 25947ee8 in 11 families, 14 steps each | 7,000 | 176 | 19 | 11 | 3 |

No drawn plan of `large-round` was among the 15, so none needs the permission to wait longer after a freeze. That permission covers none of the following.

| Plans | Factor | Cause, and how we know | Decision |
|---|---|---|---|
| 2 of `moving-faults` | 1.24, 1.35 | **A bug.** An operator that was cut off has four times the timeouts for a while. A budget that a peer had spent then counted as 0.35 when the epoch ended, below the 0.4 for a repeated accusation. | Fixed: a spent budget counts in full. They take 13.1 and 30.9 s, against 13.6 and 30.8 s. Of 360 other plans of moving faults, one became faster and none slower. |
| 9 of `disputing-liars` | 1.11 to 1.18 | **The liars became better.** They run the commit's own replica. That of 0.4.0 dropped its partial input at each change of source, so it signed too late and was excluded early. If only the liars drop those bytes, the nine take 0.94 to 1.07 times as long as with 0.4.0. If only the honest operators do, nothing is gained. | Kept. No real liar would drop them. |
| 1 of `mixing-liars` | 1.69 | Three liars freeze once any operator is excluded, which happens only with this schedule. Without that fault the factor is 1.03, and if it fires in both, 1.11. | Kept |
| 1 of `mixing-liars` | 1.25 | A liar withholds the last byte of its proof. 0.4.0 got the file from other liars. They have sent wrong bytes before, and [verified chunks](verified-chunks.md) now rank them last. The difference begins with that commit. | Kept. They need not serve it. |
| 4 of other families | 1.11 to 1.30 | Races. With 24 more seeds the factors are 0.90, 1.00, 1.05 and 1.08. | No difference |
| 1 of `moving-restarts` | 1.14 | Nine operators restart every 5 s, 0.56 s apart. Single runs take 28 to over 180 s with either schedule. Two sets of 24 seeds give 1.13 and 1.25. The difference begins with 82c11767, the rebuilt schedule. **We did not find the rule.** | Open, as part of [restarts in turn](bugs/restarts-in-turn-block-round.md). That family's mean is 21.9 s, against 31.0 s. |

**So the goal that no round be slower is still missed,** by twelve plans. Eleven of them depend on what the model's liars do, and one is a real loss.
The mean of `disputing-liars` is 4.4% above that of 0.4.0, and no other family's by more than 2%. The search also found a partial cut of 5.25 s, against its family's limit of 5 s. It takes 5.17 s with 0.4.0.

The comparison was not repeated after three later changes. Two of them act only in large rounds, or with a step of a second or more. After the third, f3ae98a9, none of the 280 drawn plans with liars changed by a tenth.
The seeds 200,000 to 211,999 passed on 23ee00db, and 300,000 to 302,899 on f3ae98a9, with all stored plans and scenarios. The seeds 0 to 14,999 passed on 3de53411, which has the release's code.

**A fourth change adds slower plans.** Commit bc040320 readmits everybody in the first epoch of a late round, because liars could otherwise end one epoch after another. That also readmits operators that serve no files.
Of 360 plans of moving faults, seven became slower by over a tenth than before it, and three faster. The worst went from 46 to 120 s, and the same number, six, miss the deadline. The mean of `moving-restarts` rose from 14.4 to 15.4 s.
