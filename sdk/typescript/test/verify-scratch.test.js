import assert from "node:assert/strict";
import { execFile, spawnSync } from "node:child_process";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { startNetwork } from "./support/network.js";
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
  const net = await startNetwork(context, 3);
  await net.publishRound(["a"]);
  const program = `
    import { Client, parseNetwork } from "${new URL("../dist/index.js", import.meta.url)}";
    import { verifyPublishedRound } from "${new URL("../dist/verify/round-verifier.js", import.meta.url)}";
    const client = new Client(parseNetwork(process.argv[1]));
    await verifyPublishedRound(client, await client.getRound(1), { onProgress: console.log }, new AbortController().signal).catch((error) => console.log(String(error)));`;
  const directory = writeFiles(context, {});
  // The first case cannot create the file, and the second cannot write the first chunk of a response.
  for (const [TMPDIR, command, code] of [[join(directory, "absent"), "true", "ENOENT"], [directory, "ulimit -f 0", "EFBIG"]]) {
    const commandLine = [process.execPath, "--input-type=module", "--eval", program, JSON.stringify(net.network)];
    const { stdout } = await promisify(execFile)("/bin/sh", ["-c", `${command} && exec "$0" "$@"`, ...commandLine], { env: { TMPDIR } });
    assert.match(stdout, new RegExp(`^LocalError: .*TMPDIR selects: .*${code}`));
  }
});
