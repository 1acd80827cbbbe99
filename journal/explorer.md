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
