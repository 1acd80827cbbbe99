# An edited rerun of a partly expired `submit --again` repeated the published lines

Status: fixed

An independent model tester of the wallet fixes found it. A run with `--again` got 512 receipts for 513 lines, and its rerun reported the expiry of the last line. With one line added, the same command published the 512 again.

**Cause.** The state file recorded that some lines had expired, but not which. To let the user resubmit them, the client accepted any other input in the state directory, and any shorter one with `--state FILE`.

**Fix.** The state file lists the hashes of the expired payloads. `--again` applies only to an input that consists of those, each at most as often as it expired.
The client cannot read the payloads of submissions that were encrypted beforehand, so such an input may have at most as many lines as have expired.

**Cost.** One hash for each payload of a run with `--again`, and 16 bytes in the state file for each expired payload, each time a run reports them. The time is not measured.

**Test.** `TestPartlyExpiredRepeatAllowsOnlyItsExpiredPayloads`.
