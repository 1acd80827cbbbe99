# `submit` printed nothing for a submission that was published without a receipt

Status: fixed

A model review of the documents and tests found it: a test retried when `submit --wait` exited with 0 and printed nothing. A wallet's script could take that for a failure, or match later lines to the wrong payloads.

**Cause.** The command printed only receipts. A submission can be published without one if the reply is lost, or the round fills late.

**Fix.** It prints a line with `submission_id` and `published_round`, so a successful run has one line for each payload. `receipt verify` names such a line, and counts it as invalid, since it has no signature.

**Cost.** A consumer must allow for lines without signatures.

**Test.** `TestSubmitPrintsAPublicationThatHasNoReceipt`.
