import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readdirSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Failover } from "../dist/client/failover.js";
import { TranscriptCopy } from "../dist/verify/scratch.js";
import { runVerifier, transcriptVectors, writeFiles, writeTranscript } from "./support/transcripts.js";

const validCase = transcriptVectors.cases.find(({ expected }) => !expected.class);

test("a verifier that is killed leaves nothing in TMPDIR", (context) => {
  const directory = writeFiles(context, {});
  const program = `
    import { parseNetwork } from "${new URL("../dist/index.js", import.meta.url)}";
    import { verifyLocation } from "${new URL("../dist/verify/round-verifier.js", import.meta.url)}";
    const onDownloaded = () => process.kill(process.pid, "SIGKILL");
    await verifyLocation(parseNetwork(process.argv[1]), process.argv[2], { onDownloaded }, new AbortController().signal);`;
  const programArguments = [JSON.stringify(transcriptVectors.network), writeTranscript(context, validCase.name)];
  const { signal, stderr } = spawnSync(process.execPath, ["--input-type=module", "--eval", program, ...programArguments], { env: { TMPDIR: directory } });
  assert.equal(signal, "SIGKILL", String(stderr));
  assert.deepEqual(readdirSync(directory), []);
});

test("a download that cannot be stored is neither bad usage nor an invalid transcript", async (context) => {
  const directory = writeFiles(context, {});
  writeFileSync(join(directory, "network.json"), JSON.stringify(transcriptVectors.network));
  const flags = ["--json", "--network", join(directory, "network.json"), "--transcript", writeTranscript(context, validCase.name)];
  const { exitCode, stdout } = await runVerifier(flags, { TMPDIR: join(directory, "absent") });
  assert.deepEqual([exitCode, JSON.parse(stdout).class], [1, "unavailable"]);
  assert.match(stdout, /TMPDIR selects: .*ENOENT/);
});

test("a download that cannot be stored blames no operator", async (context) => {
  const original = tmpdir();
  process.env.TMPDIR = join(writeFiles(context, {}), "absent");
  context.after(() => (process.env.TMPDIR = original));
  const request = new Failover(3, 2, [], 1000).askAny({ hedgeDelayMs: 1000 }, async () => new TranscriptCopy());
  await assert.rejects(request, { name: "LocalError", message: /TMPDIR selects: .*ENOENT/ });
});
