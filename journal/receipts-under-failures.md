# Receipts while operators fail and return

Release 0.4.0 had a p99 of 0.5 to 1.1 s with four operators down, and of 2 s when a region returned. Here nine single processes shared four threads of a busy machine. Proxies delayed each direction between
three regions by 40 ms, and clients had no delay. Each row is one run of 300 submissions a second, in requests of five, unless it says otherwise.

## The wait for six holders

| Operators | Build | p50, ms | p99, ms |
|---|---|---|---|
| Nine | As it is | 164 | 254 |
| | Without the wait | 145 | 307 |
| Five, since before the load | As it is | 115 | 167 |
| | Without the wait | 112 | 195 |

The wait costs about 20 ms, and nothing once the absent peers are known. A remote operator hears from the entry's region just as the batch arrives, and from its own region at once, which makes six.
Five processes are faster here only because they share the cores with fewer others.

## Four down: the client's first choice

With 80 ms between all operators, four frozen, and 9% of the requests starting at those, p90 was 171 ms and p99 899 ms. For single requests they were 225 and 613 ms. The operators' steps were as fast as with nine.
The tail is requests that start at a silent operator. The hedge follows after 0.4 s, and after another 0.8 s if the second choice is silent too. That matches the slowest requests, at 1.46 and 1.58 s.

This was left as it is. A probe that hedges at once would always lose against a nearer operator, so a preferred one would never return. A client that remembers failures pays once in 2 s, which at thousands of
requests a second is far below 1%. So **this does not explain the p99 at 15,000 a second on separate machines,** where a receipt also waits for the slowest of five busy machines. That was not measured again.

For 1.5 s after four operators freeze, the others still wait for them, and receipts take 0.8 to 0.9 s.

## A region returns

Five operators took 1,200 a second in requests of 40. Three more started 12 s before the cutoff, with 19,000 submissions to fetch.

| Build | p50 in the three seconds after the start, ms | Highest p99 of those, ms | Shuffles |
|---|---|---|---|
| Before | 1,330; 1,280; 911 | 1,600 | 8 |
| Returning operators say that they are catching up | 571; 396; 388 | 720 | 8 |

A returning operator counted as connected with its first message. It holds no new batch until it has the whole lane, so every ack of the five waited for the timeout of 750 ms. The rest is the fetching, on the same four threads.

The receiver cannot tell this by itself: a peer that announces no new tip may just have seen no batch. So the sender says it, while it has open fetches after its start or after missing a quorum. Peers can cause
fetches at will, and an operator for which nobody waits weakens the receipts. So that ends with the first moment without a fetch, or after 30 s.

In the second run, the link probes 4 s before the cutoff saturated the proxies, and p99 reached 2.5 s there, against 1.0 s in the first. The whole run's p99 was therefore worse: 2.1 against 1.45 s.

## After all nine have restarted

At a few hundred single requests a second, each becomes a batch of its own. That costs every operator a frame, a verification pass, a sync and a signature. Saturated cores therefore stayed saturated, and hedges added to the load.
The interval between batches followed only the rate of submissions. It now also grows with the time for which the oldest batch has waited for a quorum.

All nine were killed for 3 s under 1,000 single requests a second, which is more than these threads serve in time. The runs alternated.

| Build | p50, s | p99, s | p50 in the last second, 17 s after the restart | Published in the next round |
|---|---|---|---|---|
| With the longer interval | 1.95, 1.94 | 6.8, 6.5 | 1.08, 1.11 | 248, 35 |
| Without | 4.29 | 10.6 | 3.52 | 2,619 |

The generator shared those threads, and does not retry while every operator refuses connections. So this shows that the backlog drains, and is no repetition of the promise check's 90 s.
