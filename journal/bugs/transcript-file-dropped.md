# A file was deleted after it had entered the transcript

Status: fixed

An independent model tester of privacy found it, with six unchanged operators and three malicious ones.

After a chain was verified, its last shuffler withdrew. The first one signed another hash of its column A for the shorter chain, which shares that file. Honest operators
deleted the column, fetched it again, put it into the first chain's transcript, and deleted it again in the same planning pass. They all halted with `job_failed`.

Nothing tied a stage to one hash of its column A, and the mixer deleted a file even if the transcript referred to it.

A proof record with a second hash for a stage's column A is now an equivocation: it is ignored, and its signer is accused. The mixer also keeps the content of every file of
the transcript until the round is discarded, whatever happens to its name, and still checks it for damage. That can keep one chain's files on disk for longer. No format changes.

The tests are `cascade.TestSecondHashOfColumnADeletesNoFile` and `mixer.TestTranscriptKeepsDroppedFile`. The simulation's liars have the new tactic `signOtherColumnA`.
