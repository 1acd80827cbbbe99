# An edited input made `submit` publish the unchanged lines twice

Status: fixed

An independent model tester of the documented limits found it. A run of 99 lines failed because the round needed 100. With one line added, the rerun succeeded, and 199 payloads were published.

**Cause.** The default state file is named by one digest of all payloads, so any edit looked like a new job.

**Fix.** The state directory has an index from each payload's hash to the jobs that hold it. A new job is checked and entered in one transaction, before it encrypts. An entry counts while its state file exists
or its job holds the lock, so a job that failed before saving blocks nothing. A job that shares a payload with an earlier one is refused, unless it has `--again` and the earlier one is not an unfinished `--again` run.
It is refused rather than resumed, because the shared line can also be a second payment, which resuming would lose in silence. The index is a bbolt file, whose lookups do not scan earlier runs.

**Limits.** A new `--state FILE` still starts a new run: that is how a caller names a payment. State files of earlier releases hold no hash of single payloads, so they enter the index when they are resumed ([what remains](edited-input-of-earlier-release.md)).
A partly expired `--again` run of `--encrypted` submissions limits the next one by its line count alone: their payloads are unknown, and the user has encrypted them anew.

**Cost.** One more library, two more syncs for each run, which concurrent runs of a process share, and the index's disk space. Whoever can read the index can test single payloads, not only whole inputs.
Entering 60,000 payloads took 0.2 to 0.9 s in three single runs on three busy cores, with up to 1.1 million earlier ones. The file then had 266 MiB.
Resubmitting expired lines now needs `--again`.

**Tests.** `TestEditedInputIsRefused` and its neighbours in `client/rerun_test.go`, and `TestSubmitNamesTheLinesOfAnEarlierInput`.
