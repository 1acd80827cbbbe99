# A damaged part hides its restored copy

Status: fixed

**Found by** a model's [fault runs on pools](../reviews/pool-promises.md), which overwrote eight bytes of each large file on a worker's disk.

**Symptom.** The operator answered `recovering` for seven files of one round, and fetched them from its peers again and again: 28 log lines for one file in a minute. It served no wrong byte.

**Cause.** A part's name depends only on the file's hash and the part's extents, and a reader takes the first worker that lists it with the right size. A file that one worker had whole was restored whole, under the
same name, to a later worker. `Storage.Add` checked that copy and the coordinator deleted its own. Readers then found the damaged one again, and no scan removed it, because its name was in use.
The existing test damaged a striped part, whose replacement has other extents.

**Fix.** After its check, `Storage.Add` deletes the parts with those names from the other machines. If a worker that was absent returns with a damaged copy, the next repair deletes that.

**Cost.** At most one more call to each machine for a restored file.

**Test.** `parts.TestAddReplacesDamagedPartOnAnotherWorker`.
