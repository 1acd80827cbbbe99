# Do pools, admission by capacity and settlement in ranges keep the promises?

A model that wrote none of this code reviewed it before release 0.5.0. Each of these defects had a failing test before its fix.

| Defect | State |
|---|---|
| [A lost worker ended the speed measurements](../bugs/lost-worker-ends-self-tests.md) | Fixed |
| [The capacity counted operators that were down](../bugs/capacity-counts-stopped-operators.md) | Fixed |
| [A restarted entry admitted the capacity twice](../bugs/restart-forgets-late-submissions.md) | Fixed |
| [A malicious entry closed another wallet's share](../bugs/malicious-entry-closes-share.md) | Fixed for `max_round_size`, and open for the measured capacity |
