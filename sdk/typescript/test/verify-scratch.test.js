import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Failover } from "../dist/client/failover.js";
import { downloadTranscript } from "../dist/verify/download.js";
import { expectFailure } from "./support/known-bug.js";

test("the next run removes the temporary directory of a killed process", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "petrel-test-"));
  context.after(() => rmSync(directory, { recursive: true }));
  for (const [action, expectedCount] of [['process.kill(process.pid, "SIGKILL")', 1], ["0", 0]]) {
    const program = `import { useTemporaryDirectory } from "${new URL("../dist/verify/scratch.js", import.meta.url)}"; await useTemporaryDirectory(async () => ${action});`;
    spawnSync(process.execPath, ["--input-type=module", "--eval", program], { env: { TMPDIR: directory } });
    assert.equal(readdirSync(directory).length, expectedCount);
    if (expectedCount > 0) await expectFailure("small-wrong-reports", () => assert.deepEqual(readdirSync(directory), []));
  }
});

test("a download that cannot be stored blames no operator", async () => {
  const request = new Failover(3, 2, [], 1000).askAny({ hedgeDelayMs: 1000 }, (_, signal) => downloadTranscript({}, "", 1, join(tmpdir(), "petrel-absent"), signal));
  await assert.rejects(request, { name: "LocalError", message: /TMPDIR selects: .*ENOENT/ });
});
