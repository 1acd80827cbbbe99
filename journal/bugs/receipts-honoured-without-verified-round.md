# Receipts were honoured by a round that was not verified

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. `verify --round 1 --receipts FILE` reported receipts of round 5 as honoured, although no operator had a valid transcript of round 5.

Receipts that the selected rounds did not decide were decided by a lookup, which proves an input but says nothing about the outputs.

The command now verifies each round that a lookup names, and only a verified round honours a receipt. Calling such receipts undecided would have broken `--round L` for a submission that round `L+1` published.

Cost: the verification of those rounds. Test: `TestChangedFileAtTheOperatorsGetsAVerdictAndHonoursNoReceipt` in `cmd/petrel`.

`petrel-verify` also verifies each publishing round. The test is in `sdk/typescript/test/verify-audit.test.js`.
