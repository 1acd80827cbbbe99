# The explorer showed false times and dropped pasted items

Status: fixed

An independent model tester of the explorer found these faults in Chromium, on release 0.3.0.

| Fault | Cause | Fix |
|---|---|---|
| A pause of the serving operator counted as its peers' shuffle time | Nothing recorded the pause | After 5 s without a status update, the operator adds the event `resumed` to its unfinished rounds. The page shows no times for them. |
| Operators that had shuffled said that they were down | One text for every missing time | A text for an operator that took part |
| Items vanished, merged or changed order | A damaged receipt absorbed the text around it, and any brace began one | The parser keeps IDs in order, and ends a receipt at its closing brackets |
| "No quorum" for 2 s after a pause | The operator had not heard its peers yet | The page reads a first unready status again after 3 s |
| The default view opened an empty round | It searched only the list | It searches up to 1,000 rounds |
| "0 have few copies" | A fixed sentence | Zero counts are omitted |

Cost: an outage shows 3 s later, and a page of an idle network sends up to 1,000 more requests, one at a time. Tests: `sdk/typescript/test/explorer-answers.test.js`, and `TestPauseMarksOnlyUnfinishedRounds` in `internal/operator/roundtrace`.
