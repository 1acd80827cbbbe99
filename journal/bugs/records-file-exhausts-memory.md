# A records file within its size limit exhausted memory

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. A `records.json` of 120 MiB with padded `null` elements crashed `monitor` and `outputs` under a limit of 4 GiB.

The guard allowed one value for each 12 bytes, padding included, and each value decoded to a structure of hundreds of bytes.

One pass without allocation now precedes the decoder. It refuses white space, more than 4,096 elements in the arrays that follow the roster or the manifest, and more elements in the other arrays than valid ones could fit in the text. Concurrent verifications parse one document above 4 MiB at a time.

Cost: that pass (not measured). An invalid file with such an array now has the class `format`. Tests: `TestPaddedRecordsAreRefusedBeforeDecoding` and `TestRecordsWithLongValidArraysParse` in `internal/roundrecord`.
