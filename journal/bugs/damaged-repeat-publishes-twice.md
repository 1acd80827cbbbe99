# The retry of a `submit --again` with a damaged state file published twice

Status: fixed

**Found by** an independent model tester of clients, from the code. A run with `--again` sends its payloads and fails, and its state file is then damaged. The same command line encrypted them anew.

**Cause.** `--again` replaced every damaged state file, although a retry has that flag too.

**Fix.** It does so only if the file's header shows a run without the flag.

**Cost.** The damaged file of a finished `--again` run has to be removed by hand.

**Test.** `client.TestDamagedRepeatIsNotEncryptedAnew`.
