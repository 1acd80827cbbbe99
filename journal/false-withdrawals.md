# Healthy operators that left a large round

## Problem

In [three runs on 36 machines](pool-full-size.md), four shuffles were missing. We blamed the baseline, which compares probes and processor tests before the cutoff.

That guess was wrong. In the traces, each missing operator recorded its own exclusion first, in the same millisecond as its input set. So each had withdrawn as undersized:
its self-test predicted over 60 s, and twice the quorum's time.

The self-test ran every 5 s, and sized itself from the previous result. The first has 256 rows, and measures mostly the calls to the workers. So an estimate needed several samples to settle,
and the load of these fresh networks began first. We infer that the busy entries and the machines with stolen time never got a fair sample; the samples were not logged.
The same estimate limits admission, which refused rows from 4,850,000 on in one of the runs.

## Changes

| Change | Reason |
|---|---|
| The first twelve self-tests of a pool are 250 ms apart. | The estimate settles within 3 s of the start. |
| An operator withdraws only after twelve self-tests beside idle intake. | One that starts during a burst knows nothing of its speed. Its budget still limits the delay. |
| It withdraws at a third of the quorum's speed, not at half. | One worker at half speed halves a pool's figure. Such a pool delays only its own shuffle and proof, since five others suffice to verify and decrypt. |
| Intake counts as busy by the growth of the open round, not by the bytes from peers. | An entry receives little from its peers, however busy it is. |
| A baseline beside busy intake can only improve a report. | That load ends at the cutoff. |
| An early processor test that looks slow is repeated every 2 s. | On four workers the test takes about 12 ms, and one such sample decided a round that began up to two minutes later. |

We also considered a test after the cutoff. Building the input set and the pads occupies the cores just then, so it would be no fairer.

The scenarios "load that ends at the cutoff excludes nobody" and "passing slowdown during the early baseline excludes nobody" had eight shuffles before these changes, and have nine.
An operator with a tenth of its cores is still left out.
