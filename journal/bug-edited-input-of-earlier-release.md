# An input that 0.3.0 sent, and that is then edited, is published twice

Status: open

A model that reviewed the fixes of `submit` found it. The [payload index](bug-submit-edited-input-publishes-twice.md) knows no run of an earlier release, so a failed run of 0.3.0,
an upgrade, one corrected line and a rerun published the other lines twice.

**Cause.** Those state files hold one hash of the whole input and the ciphertexts, without their randomness. Whether a ciphertext holds a given payload is exactly what the encryption hides,
so no program can tell an edited input from an unrelated one by reading them.

**Fixed part.** A new index lists the state files beside it whose run lacks a receipt and is under seven days old. Each of them blocks every other input for its chain of networks,
until it is resumed, deleted or seven days old, or the user passes `--again`. The same holds after the index is deleted.

**What remains.** An edit of an input whose run succeeded, or failed earlier than that. Three ways to cover it were designed and rejected, and none was built:

- Blocking on every old state file stops each upgraded program that submits regularly.
- Hashing prefixes and suffixes of the new input finds added lines, but no corrected or removed one.
- Indexing the outputs of each old run's two rounds is exact, but downloads 30 MB for each such label, and fails once an old network is gone.

**Cost.** The first call after the upgrade reads the last seven days' state files once. A user with a failed run of 0.3.0 must act before submitting other inputs.

**Tests.** `TestUnfinishedRunOfRelease030BlocksEditedInputs` and `TestUnindexedRunStopsBlockingNewInputs` fail without the fix. `TestEditedInputOfAFinishedRunOfRelease030IsRefused` is the expected failure.
