# Each failed sort of the outputs left a file

Status: fixed

An independent model tester of the cascade suspected it from the code.

Each attempt to sort a round's outputs preallocates a file for them. A failed attempt kept its file until the round ended, and is retried every second, so a nearly full disk could stay full.

A failed or cancelled attempt now deletes its file, at no cost. The test is `mixer.TestFailedSortLeavesNoFile`.
