# Plaintexts under another name made every honest operator panic

Status: fixed

An independent model tester of privacy found it, with unchanged honest operators.

With nine shufflers and a row count divisible by nine, a slice's plaintexts are as large as a column. Malicious operators served them as the hint, or as private copies of columns.
Every honest operator then panicked while it fixed the transcript, and did so again after a restart.

The cascade looked up the transcript's files by hash alone, and took the first match of any kind. The mixer then found no file of plaintexts among them.

The lookup by hash is gone. The transcript and each check of evidence name their files, and go ahead only if each name has its signed hash. No format changes, and there is no extra work.

The test is `cascade.TestTranscriptTakesEachFileByItsName`. The simulation now checks the name and hash of every file of a transcript, and its liars have the tactic `serveOtherFile`.
