# The explorer's verdicts and times

**Problem.** The page was built for operators. A user with a submission ID got "the text is not JSON", a pending receipt had no
time and never updated, and in an outage the page showed stale states as current.

| Question | Options | Choice |
|---|---|---|
| How to split pasted text | A split at `}{` (0.1.0) lets a truncated line swallow the next. A split at lines breaks indented JSON. | Count brackets, and restart at a line that begins with `{` or an ID. A test truncates a receipt at every index. `petrel-verify --receipts` shares the code. |
| When is `published_at` a catch-up time? | A threshold on the delay would also hide real delays. The header has no time, and the content security policy forbids asking peers. | Show it only if `usage` is set (the process ran throughout) and `decided` precedes `header_certified`. An operator that was paused briefly and then decided still shows its own late time. |
| The margin | 0.1.0 counted peers in the page, which could not see a full disk. | `failure_margin` of the status, so that the page cannot disagree with it. |
| Rounds that cannot start | The status lists only rounds that have begun. | The list is filled up to the last cutoff. |
| Which cascade does a timeline show? | The header's version is 1 in both, and the manifest can be pruned. | A published round without slice events is drawn as sequential. |
| `#round=12,` | Refuse it, or drop the punctuation. | Drop it: the link came from a sentence. `0` and `1e3` are refused. |

**"Copied" vanished** because a refresh compared its new content with the live page, which the click had changed. It now compares
with its own last content. The old test asserted the reset, and so had kept the fault.

**Found only in the screenshots:** the verification bar began at a proof of a failed attempt, the form's button stretched to the
height of the help text, and "Served by 1 University of Waterloo" read as a count.

**Left:** an expiry on the page rests on one operator's signed headers. The page refunds nothing, and cannot ask the others.

## Causes, the chart and mistyped IDs

**Problem.** The page showed a round of 40.8 s above a timeline of 5.6 s, because the timeline omitted a late start. Of two IDs in one
sentence, a mistyped one got no verdict: the parser reported other text only for lines without an ID.

| Question | Options | Choice |
|---|---|---|
| A mistyped ID | Look up corrections: one missing digit has about 1,000. Warn about all other text: that hides the one warning that matters. | A second pass over the text between IDs joins words that are 80% hexadecimal, and quotes each result. A test makes nine kinds of error at every index. A transaction hash gets this verdict too. |
| IDs in unknown JSON | `{"withdrawals": [A, B]}` got no lookup. | Search all its strings, but omit hashes without a label. |
| The focus at a cutoff | Move it to the container; restore it by element ID; keep the round. | Keep the round. With a restored focus, Enter would copy the command of another round. |
| The chart's data | A new endpoint; one request for each round. | The requests: 144 at the default duration, only while the chart is on screen, and at most 1,440. An endpoint would cover a day of shorter rounds. |
| Rounds that share a column | The mean, a sample, or the maximum. | The maximum, on an axis that is never clipped. An outage of hours then flattens the other bars. |
| A missed round in the chart | Omit it, as the list does, or draw the time until the operator caught up. | Draw it hatched. A gap would hide the rounds of an outage. |
| A pause below 5 s | Subtract it from the bars, or state no durations. | No durations: a stored delay has a length, but no position in the timeline. |
| The pools of peers | The status has only the serving operator's, and the content security policy forbids asking peers. | Each page shows its own pool. |

**Failed:** the chart's legend always had the word "Overdue", which the test for false alarms rejected. It now has only the kinds in use.
In the screenshots, a duration before an operator's index read as "1.5 s 3 Oslo", and the chart was two screens down without a link to it.

**On a real cluster** of five pools with two workers each, we stopped processes with SIGSTOP around a round of 300 rows:

| Stopped | Round | The page said |
|---|---|---|
| The serving operator, 2 s | 2.2 s | It was paused for 2.0 s and skipped. The other four rows were untimed. |
| Three operators, 15 s | 15.7 s | No quorum for 13.8 s, and a late start of 14.7 s |
| One peer, 6 s | 1.9 s | The round waited 1.5 s for that peer, which sent nothing. |

**Cost.** A round's document had 4 kB there, so 144 of them are about 0.6 MB. On 1.9 MB of prose with 20,000 IDs, half of them mistyped, the
parser took 257, 233 and 168 ms, alternately with 148, 119 and 110 ms for release 0.4.0. On 1.9 kB, both stay below 5 ms.
