# verify trusted files that changed while it ran

Status: fixed

An independent model tester of the documented limits found it on release 0.3.0. With a second process swapping a file, `petrel verify` accepted an invented output in about one run of ten. `--receipts` could likewise call a lost receipt honoured, and that needed no key.

The command read a directory in place. The verifier reads a file once for its hash and again for each use, and the receipt check opened `inputs.bin` after the verdict.

A directory now takes the path of a URL: the command verifies a private copy, and reads the input IDs from that copy. The files of saved evidence are copied too. The copy used to stop at the listed size, which would have hidden appended bytes, so it now asks for one byte more.

Cost: room for one transcript in `$TMPDIR`, and the time to copy it (not measured). Tests: `TestVerdictOnADirectoryIgnoresLaterWrites` in `cmd/petrel` and `TestAppendedByteIsNoticedInAFileOfSeveralPieces` in `verify`.

`petrel-verify` also verifies a private copy of a transcript.
