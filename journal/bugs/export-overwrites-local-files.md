# One operator made export overwrite local files

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. One operator signed a manifest with `header.json`, `network.json` and `issuer.key`. `petrel export --out .` replaced the user's two files and reported a saved transcript. Four operators with short manifests also cost every reader four download timeouts in each round.

The cause had three parts. Offers were ranked by the fewest bytes that lack a quorum of holders, so a manifest won by omitting files. A download took any name that the manifest gave. And `export` checked nothing but hashes.

A manifest must now list the seven fixed files, and only names of the specification, before anything is downloaded. Offers rank by the bytes that a quorum shares, and ties follow the client's order of operators, not the order of answers. Ranking alone cannot tell a false `records.json` from a true one, because honest operators differ there. So `Export` verifies a transcript that no quorum offers, unless the user selected its operator. It replaces or deletes only transcript files that an earlier manifest in the directory lists.

Cost: such an export takes as long as `verify` (not measured). No format changes.

Tests: `TestOneOperatorDoesNotChooseTheExportedFiles`, `TestExportChangesOnlyFilesOfAnEarlierExport` and `TestShortManifestIsTriedAfterTheCompleteOnes` in `client`.
