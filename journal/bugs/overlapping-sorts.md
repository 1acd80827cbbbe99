# A cancelled sort made its successor fail

Status: fixed

`TestDifferentPlaintextsForDifferentPeersBlameNobody` failed once in a whole test run: two honest operators logged "the payloads of plaintexts are not routed", and repeated the job.

A sort starts before the slices' checks end, so false plaintexts from a combiner lead to a second sort. The cascade starts that one before it cancels the first. A worker kept one routed run for each file, which
either sort could replace or take. The job IDs then differed, so no wrong output was possible, but the operator lost a retry delay.

A worker now keeps each job's run under that job's ID. A run that no sort takes stays until its file is dropped. Test: `TestConcurrentSortsKeepTheirOwnRouting`, which failed before the fix.
