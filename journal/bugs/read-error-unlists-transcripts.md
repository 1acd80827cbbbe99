# Four seconds of read errors unlisted intact transcripts

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** Reads of some `.record` files failed for 4 s at the only operator without a retention. It answered 410 for those rounds from then on, although their files still verified.

**Cause.** Any read error counted as damage. The repair wrote a record without files, and asked only peers for them.

**Fix.** A record must be unreadable for 30 s before it is replaced, and readers get 503 meanwhile. The repair of a record first checks the stored lists against the
header, and the other files against the stored manifest. That also brings back the rounds that 0.3.0 has unlisted, and those of a copy without hidden files.

**Cost.** The repair of a bad sector in a record starts 30 s later. A rebuilt record has a new `published_at` and no timeline, as before.

**Tests.** `archive.TestReadErrorsThatPassChangeNothing` and `archive.TestLostRecordIsRebuiltFromTheStoredFiles`.
