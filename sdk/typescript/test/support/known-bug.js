import assert from "node:assert/strict";

/**
 * Runs `assertPromise`, which asserts the behaviour that the bug in journal/bugs/NAME.md breaks.
 * The test fails if no assertion fails, or on any other error. Its set-up belongs before this call.
 */
export async function expectFailure(name, assertPromise) {
  await assert.rejects(
    async () => assertPromise(),
    assert.AssertionError,
    `known bug ${name} did not show: make this a regular test, and update its journal file and docs/known-issues.md`,
  );
}
