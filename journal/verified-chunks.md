# Verifying each chunk against the signed hash

Status: a design, not built. The pool's mixer was being rewritten at the same time, and a chunk can span two workers there.

## Problem

A download is checked only at its last byte. So wrong bytes from several sources blame nobody, and each liar can waste a whole transfer. A late round therefore never resumes a file,
and downloads private copies from all holders at once. That needs `transfer/copies.go`, `sources/attribution.go`, `job.CopyFile` and `File.Holder`.

## Options

- **Chunk hashes in the signed record's message.** They take 3.4 kB for a list of 60,000 rows, but 333 kB for 6,000,000. Every relay of the record would carry them, and the state machine would have to check them.
- **The mixer gets them from the source.** The state machine passes only the signed hash, as it does everywhere else. We chose this one.

## Design

`job.Fetch` gets a field `Hash`. The cascade restarts a running fetch with it once the record has arrived. The mixer then does this:

1. It asks the source for the chunk hashes, and checks that they give `Hash`. A relay has them from its own fetch.
2. It checks the chunks that arrived before the signature. If one differs, it reports that, and blames nobody, because the producer may have shuffled again. The cascade drops the file, which restarts its readers.
3. Readers and peers see a further chunk only once it is verified. The first wrong chunk, or a wrong list of hashes, ends the job with `Rejected` and the source's index. Verified chunks stay.
4. `Progress` counts verified bytes only.

Every download can then be resumed from any source, in a late round too, and the four parts above can go. A relay passes on unverified bytes only before the signature.

Withholding still needs disputes, and a delay on a chain of relays still has no single culprit. So a late round must still avoid relays, and keep its limit on the step.

## What it would gain

This is a calculation. A lying source could waste a stall timeout and the first half of a step, in place of a whole step. With the budget shrunk to match, the terms *Budgets* and *Sources*
of the bound would fall by about 7 s together, from 174.8 s. *Disputes* must be derived again first: without parallel copies, a witness tries lying holders one after another.
