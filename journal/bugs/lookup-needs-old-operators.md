# A lookup with the old file failed for a successor's submission

Status: fixed

**Found by** a model that ran every command after moves and handovers. With the old operators gone, `lookup` with the old network file failed for an ID that the successor had published,
although `--successor` or the reused URLs led `submit` to that network. A stopped network in the middle of a chain hid the later ones too.

**Cause.** The search ended at the first network that did not answer. A proof of publication is decisive without the others.

**Fix.** If a network that has ended does not answer, the search goes on in its successor. An ID that is published nowhere, and that the silent network can hold, still gives an error that names it.

An independent model tester showed that the first version made `WaitForPublication` wait in the successor for an old label, after a short outage of the old operators. It now waits there only for labels after the old network's end.

**Cost.** One search of the successors before that error.

**Test.** `client.TestLookupFindsALaterNetworkWithoutTheOldOperators`.
