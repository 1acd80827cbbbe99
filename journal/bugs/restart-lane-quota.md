# A crash loop used up the lanes of a label

Status: fixed

Found by an independent model tester who checked recorded histories. After 32 restarts in one round, a ready operator gave no receipt. Each process opened a lane, and nobody acks a 33rd.

From its 24th lane of a label, an operator records its last header with each batch, and the next process continues that lane. Abstention after a loss of data deletes the record.

The cost is one new store key. A rollback that nothing detects, after 24 restarts in one label, can now fork a lane and so leave `forked_lane` evidence. That is why earlier restarts still open a new lane.

Test: `admission.TestEntryGivesReceiptsAfterMoreRestartsThanItsTipQuota`.
