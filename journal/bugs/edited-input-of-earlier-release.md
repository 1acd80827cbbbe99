# An input that 0.3.0 sent, and that is then edited, is published twice

Status: open

A model that reviewed the fixes of `submit` found it. The [payload index](submit-edited-input-publishes-twice.md) knows no run of an earlier release, so a failed run of 0.3.0,
an upgrade, one corrected line and a rerun published the other lines twice.

**Cause.** Those state files hold one hash of the whole input and the ciphertexts, without their randomness. Whether a ciphertext holds a given payload is exactly what the encryption hides,
so no program can tell an edited input from an unrelated one by reading them.

**Fixed part.** A new index lists the state files beside it whose run lacks a receipt and is under seven days old. Each of them blocks every other input for its chain of networks,
until it is resumed, deleted or seven days old, or the user passes `--again`. The same holds after the index is deleted.

Once such a run is published, its payloads are among the outputs of its label's round and the next. So the index also takes in those rounds for the four newest state files, as soon as they are published,
and an input that shares a line with them is refused. That finds added, removed, corrected and reordered lines, whether the run succeeded or not, and at any age.
While those rounds are unread, the start and the end of a new input are hashed at the length of each of the four runs. That finds appended or prepended lines, also after the network's end.

**What remains, and why.**

- A run that succeeded and is not published yet. Until then, an input with a removed or corrected line and an unrelated input look the same to anybody who cannot decrypt. Refusing both would stop every upgraded program that submits regularly.
  Finding lines inserted in the middle would take one hash of the input for each position.
- Older runs, runs of a network that has ended, and rounds with over 250,000 outputs. Each round of 60,000 is a download of 15 MB, so a year of state files would take 800 GB before the first submission.
- A run of 0.3.0 after the index was created, as an independent model tester of fixes showed once. Only a new index lists the directory. Finding later runs needs a listing at every call,
  and a record of the indexed state files, which changes the index's format. That was not tried.

**Cost.** The first call after the upgrade reads the last seven days' state files, and downloads the outputs of up to eight rounds. It fails, with nothing sent, while it cannot get them. Outputs show no sender,
so another user's equal payload in those rounds is refused too, until `--again`. A user with a failed run of 0.3.0 must act before submitting other inputs.

**Tests.** `TestUnfinishedRunOfRelease030BlocksEditedInputs`, `TestUnindexedRunStopsBlockingNewInputs`, `TestExtendedInputOfAnUnpublishedRunOfRelease030IsRefused` and `TestEditedInputOfAPublishedRunOfRelease030IsRefused` fail without the fixes.
`TestEditedInputOfAFinishedRunOfRelease030IsRefused`, which corrects a line before the round is published, is the expected failure.
