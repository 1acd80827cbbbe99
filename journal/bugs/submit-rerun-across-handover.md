# A rerun of `submit` with another network file published a payload twice

Status: fixed

Independent model testers of wallets, upgrades and the documented limits found three cases: the old file after the successor's, a file two handovers later, and `--state FILE --again` with the successor's file.

**Cause.** The digest that names a run covers the ID of the network file. The guard looked only at the direct predecessor, and `--again` ignored every mismatch.

**Fix.** Before it encrypts, a run looks for its input under the ID of every network in the chain. Successors come from the amendments, and predecessors from the files that the operators serve, each checked against its ID.
The [payload index](submit-edited-input-publishes-twice.md) covers concurrent and edited runs. `--again` never replaces an unfinished `--again` run. File names are unchanged, so old state files resume.

**Cost.** One request for each predecessor, once for each client. The state header has a new optional member. The time is not measured.

**Tests.** `TestRerunWithAnyOtherFileOfTheChainIsRefused` tries each pair of three networks. `TestStateOfRelease030IsResumedAndIndexed` covers old files.
