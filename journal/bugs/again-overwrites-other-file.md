# `submit --again --state FILE` destroyed any file

Status: fixed

An independent model tester of network changes passed the issuer key as `--state`. The refusal suggested `--again`, which replaced the key.

**Cause.** `--again` ignored every `ErrInvalidState`, and a damaged state file gave the same error as another kind of file.

**Fix.** Only a regular file with a state header of a known version is replaced. No message suggests `--again` for a file that does not parse.

**Cost.** A state file whose header is damaged has to be removed by hand.

**Test.** `TestRepeatReplacesOnlyAStateFile`.
