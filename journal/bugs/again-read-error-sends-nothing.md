# After a read error, `submit --again` succeeded and sent nothing

Status: fixed

**Found by** an independent model tester of clients. One read of the state file's receipts failed with EIO. The command resumed the previous payment, reported it as published, and exited with 0.

**Cause.** Any error in that part counted as a torn record, so the mark of the concluded run was missed and then truncated.

**Fix.** A failed read is an error, as it already was for the header and the submissions.

**Cost.** None.

**Test.** `client.TestReadErrorIsNotATornRecord`.
