# The test of bad transfer keys waited for a key that never came

Status: fixed

**Found by** an independent model tester, who ran the suite in fresh clones on eight cores.

**Symptom.** `TestBadTransferKeysAreReplaced` waited 180 s for a malicious operator to announce a key, although the round was published.

**Cause.** The test was wrong, not the system. An operator encrypts its shares only while its gate is closed, and only once every shuffler's `Status` for the
round has said that it reads them. Otherwise it sends plain shares, and has no key. A round of 12 rows on fast cores can reach the gate first.
We printed the state at each gate's opening. In the failing run, all four malicious operators lacked a `Status` and had no encrypted share. In each of the
eleven passing runs before it, at least one had.

**Failed attempt.** Commit 793165d assumed that the honest operators published too early, and held back their header signatures. That turned a quick failure into this wait.

**Fix.** The test holds back the commits until every malicious operator has an encrypted share and a verified chain. It is now stricter: each of the four must alter a key.
It passed 20 of 20 runs of one case and 20 of 20 of both on eight cores, and 5 of 5 on two.

**Cost.** None.

**Test.** `byzantinetest.TestBadTransferKeysAreReplaced`.
