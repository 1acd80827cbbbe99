# The failure margin counted an operator whose worker nobody could reach

Status: fixed

**Found by** [the newcomer's trial](../newcomer-trial.md), with a mistyped `--peer-address`. A closed firewall has the same effect. Of three operators, one had such a worker, and `petrel status` said that one more may fail.
After that failure, submissions still got receipts, and their round was unpublished when we stopped it, a minute later.

**Cause.** The margin omits a peer whose coordinator accepts no connection, but nothing reported a failed dial of a worker. The pool itself sees no fault.

**Fix.** Every 5 s, a coordinator fetches each peer's announcement, and sends an empty request to each of its workers. After three failures in a row, that peer counts as undialable, like one whose coordinator is.
So the margin omits it, and rounds of 8,192 to 200,000 rows leave it out in advance. Three checks outlast the 5 s for which a pool announces a silent worker. A late answer is no failure, since a round can fill the link.

| Rejected | Why |
|---|---|
| Workers report their own failed dials to their coordinator | They dial only when there is traffic, so the margin would recover between rounds. |
| Omit an operator that the last round left out | Every restart would then lower the margin until the next round with inputs. |

**Cost.** One small request every 5 s to each peer and each of its workers, and one connection from each coordinator to each worker. A firewall that blocks only the paths between workers passes the check, and raises only `PetrelShufflesSkipped`.

**Test.** `workertest.TestMarginOmitsAnOperatorWithAnUnreachableWorker`.
