# One operator's answer broke status and trace

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. A time with the offset `+24:00` made `status --json` print nothing, and a trace with 300,000 spans kept `trace` busy for over 45 s.

Go parses that offset but refuses to print it, and the layout of overlapping spans is quadratic.

A status that cannot be encoded, and a trace of more than 8,192 entries, are now invalid responses of that operator. An operator records at most 2,560.

Cost: none. Test: `TestOneAnswerBreaksNeitherStatusNorTrace` in `cmd/petrel`.
