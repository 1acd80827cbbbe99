# A receipt could show one ID and prove another

Status: fixed

An independent model tester of recent changes found it on release 0.3.0. A receipt with a false `submission_id`, followed by the signed one as `Submission_ID`, was reported as valid and honoured.

Go's JSON decoder matches names in any letter case, and the last one wins. An object that showed a false ID around a true receipt passed too.

Both commands now call a receipt invalid if an object has two names that the decoder takes for the same, or if an outer ID differs from the inner one. Unknown members stay allowed.

Cost: a second pass over each receipt that is not byte for byte an operator's text (not measured). Test: `TestReceiptThatShowsAnotherIDIsInvalid` in `cmd/petrel`.

The explorer and `petrel-verify` refuse such a receipt too. The test is in `sdk/typescript/test/explorer-answers.test.js`.
