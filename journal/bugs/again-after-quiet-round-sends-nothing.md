# After a quiet round, the next `submit --again` sent nothing

Status: fixed

An independent model tester of wallets found it. A `submit --again --wait` got `awaiting_submissions`, waited, and succeeded. The next `--again` resumed that run and exited with 0, so one payment was never made.

**Cause.** `SubmitOnce` decided whether the run had ended before `OnReport`, in which the command waits.

**Fix.** It looks the submissions up again after the report. That lookup accepts a header that the client has already verified, so operators that publish a moment later cannot make it disagree with the report.
If it fails, the run fails and is resumed. An `--again` run that fails before it saves anything now says that its retry needs the flag.

**Cost.** Up to two more input lists are downloaded in this case. The time is not measured.

**Test.** `TestRepeatThatEndsDuringTheReportIsConcluded`, for publication and for expiry.
