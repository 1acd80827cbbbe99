# One operator's evidence against itself filled its peers' disks

Status: fixed

**Found by** an independent model tester of malicious operators. [The copying of evidence](evidence-not-recovered.md) caused it, so no release had it.

**Symptom.** One operator signed invalid lists that claimed the largest possible round, and offered them as evidence. Its peers kept them for good, and then refused submissions for lack of space.

**Cause.** Each file could take a quarter of the free space, and nothing bounded their sum. That space was also measured on the disk of the transcripts, which need not hold the evidence.

**Fix.** An operator copies files only while all its evidence fits 1 GiB, and a sixteenth of the free space of the fuller disk. It refuses, before any download, an item with more rows than both its round and the network file's `max_round_size`.

**Cost.** A malicious operator can use up that budget, though only by proving its own guilt. Later evidence with files then stays with its finders, whom `status` names as sole holders. Evidence of a fork or a lost receipt has no files, and is always copied. It has its own worker. Testers of two earlier forms of this fix read that a refused item, or a stalled file, could delay it by many minutes.

**Test.** `replication.TestEvidenceThatAPeerSignsAgainstItselfHasALimit`. The tester's script passes with one disk and with two. With a row count of `max_round_size`, the tester's runs kept their free space too.
