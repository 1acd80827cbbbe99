# A wrong private copy was never downloaded again

Status: fixed

An independent model tester of privacy found it, with eight unchanged operators and a malicious one.

The malicious shuffler gave four operators its column A under the name of its column B, and a few wrong bytes under the right name. The other four accused it, took those
four for holders of column A, and copied the wrong bytes from them. With four accusers and four open gates, the round stood still for as long as the shuffler stayed connected.

There were two causes. A status message listed hashes without file names, so an honest operator seemed to offer a file that it did not have. And a private copy that ended
with a wrong hash counted as finished, so its holder was not asked again.

A status message now has the name of each file, and omits private copies. A wrong copy is deleted at once and requested again after a second, which also covers holders that run 0.3.0 and send no names.
The same mistake blamed an honest relay for the bytes of a malicious origin, if the relay got the right file before the download ended. A source now answers for wrong content only if it was
the origin or a holder when it was first asked.

The cost is 34 bytes for each file in a status message. Earlier releases ignore the new field. A malicious holder can now send one wrong copy a second while a file is overdue. Speed was not measured.

The tests are `TestStatusOffersContentOnlyUnderItsName`, `TestLateRoundDownloadsOverdueListFromAllHolders` and `TestRelayIsNotBlamedForUncheckedBytes` in package `cascade`.
The simulation's liars have the new tactics `serveOtherFile` and `signInputAsOutput`.
