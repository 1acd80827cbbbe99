// The verifier beside sources that are damaged, unavailable or malicious.
import assert from "node:assert/strict";
import { appendFile, cp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { parseNetwork } from "../dist/protocol/index.js";
import { findFile } from "../dist/verify/files.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { readDecidedIds } from "../dist/verify/inputs.js";
import { verifyLocation } from "../dist/verify/round-verifier.js";
import { createMirror, serveDirectory } from "./support/mirror.js";
import { createTemporaryDirectory, dropConnection, limitToPaths, refuseWith, startNetwork, startServer } from "./support/network.js";
import { runVerifier, transcriptVectors, writeTranscript } from "./support/transcripts.js";

const NEXT_DAY = { NODE_OPTIONS: "--import=data:text/javascript,Date.now=()=>+new%20Date()+864e5" };

/** Returns the exit code, and the class or else the network of the last line. */
async function runAudit(mirror, flags, environment) {
  const { exitCode, stdout } = await runVerifier(`--network ${mirror}/network.json --json --threads 1 ${flags}`.split(" "), environment);
  const result = JSON.parse(stdout.trim().split("\n").at(-1));
  return [exitCode, result.class ?? result.network_id];
}

test("a quorum decides that a round is pruned or invalid, once the mirror has answered", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(["a"]);
  let unavailablePath;
  const mirror = await serveDirectory(t, await createMirror(t, net, 1), (path) => path === unavailablePath);
  const verifyRound = (options) => createRoundVerifier({ threadCount: 1, ...options })(net.createClient(), header, {});
  net.setFault(limitToPaths(/manifest/, () => Response.json({})));
  await assert.rejects(verifyRound(), { failure: { class: "manifest" } });
  net.setFault(refuseWith(410, "pruned"));
  for (unavailablePath of ["/network.json", "/rounds/1/outputs.bin"]) await assert.rejects(verifyRound({ mirror }), { name: "RequestError", message: /the mirror did not serve/ });
  unavailablePath = undefined;
  assert.equal((await verifyRound({ mirror })).header.round, 1);
  net.setFault(dropConnection, [3]);
  await assert.rejects(verifyRound({ mirror: `${mirror}/absent` }), { failureClass: "pruned" });
});

test("a follower waits for a last holder that restarts, and only once for one that has stopped", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound(["a"]);
  const readFirstOutput = (client) => client.followOutputs({ verifyRound: createRoundVerifier({ threadCount: 1 }) }).next();
  net.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")), [1, 2]);
  net.setFault(dropConnection, [3]);
  const reported = [];
  const client = net.createClient({ retryTimeoutMs: 6000, onRetry: (error) => reported.push(error) });
  await assert.rejects(readFirstOutput(client), { failureClass: "pruned" });
  const [refusal] = reported.splice(0);
  await assert.rejects(client.retryDuringOutage(() => Promise.reject(refusal)), { failureClass: "pruned" });
  assert.deepEqual(reported, []);
  assert.equal((await readFirstOutput(net.createClient({ onRetry: () => net.setFault(undefined, [3]) }))).value.round, 1);
});

test("an aborted signal ends a verification", async (t) => {
  const net = await startNetwork(t, 3);
  const [header, controller] = [await net.publishRound(["a"]), new AbortController()];
  await assert.rejects(createRoundVerifier({ threadCount: 2, onProgress: () => controller.abort() })(net.createClient(), header, controller), { name: "AbortError" });
});

test("undecided batches are refused before their IDs are read", async (t) => {
  const directory = await createTemporaryDirectory(t);
  const record = Buffer.alloc(136 + 40 * 4096); // Its IDs have the wrong label and root.
  for (const [offset, value] of [[0, 1n], [8, 1n], [64, 4096n]]) record.writeBigUInt64BE(value, offset);
  await writeFile(join(directory, "batches.bin"), record);
  const readIds = () => readDecidedIds(parseNetwork(transcriptVectors.network), { value: { seals: [] } }, undefined, findFile(directory, "batches.bin"));
  assert.throws(readIds, /1 batches, of which at most 0 lead to a decided one/);
});

test("a URL and a directory get the verdict of the offline verifier", async (t) => {
  const network = parseNetwork(transcriptVectors.network);
  const fileClasses = ["manifest", "wrong_network", "file_set", "file_content", "format", "header"];
  for (const { name, expected } of transcriptVectors.cases.filter(({ expected }) => fileClasses.includes(expected.class))) {
    const directory = writeTranscript(t, name);
    for (const location of [directory, await serveDirectory(t, directory)]) {
      await assert.rejects(verifyLocation(network, location, { threadCount: 1 }, t.signal), { failure: expected }, `${name} at ${location}`);
    }
  }
});

test("the audit of a mirror covers its successor", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound();
  const successor = await net.startSuccessor();
  const header = await successor.publishRound(["a"]);
  const mirror = await createMirror(t, net, (await net.createClient().getLatestRound()).round);
  const part = join(mirror, "successor");
  await rm(part, { recursive: true, force: true });
  const flags = `--mirror ${mirror} --from 1`;
  assert.deepEqual(await runAudit(mirror, flags), [1, "stale_mirror"]);
  await cp(await createMirror(t, successor, 1), part, { recursive: true });
  assert.deepEqual(await runAudit(mirror, `${flags} --successor ${part}/network.json`), [0, header.network_id]);
  assert.deepEqual(await runAudit(mirror, flags, NEXT_DAY), [1, "stale_mirror"]);
  await writeFile(join(part, "latest.json"), Buffer.of(0xfb));
  assert.deepEqual(await runAudit(mirror, flags), [1, "header"]);
  await writeFile(join(part, "latest.json"), `${JSON.stringify(await successor.signHeader({ ...header, output_root: "ab".repeat(32) }))}\n`);
  assert.deepEqual(await runAudit(mirror, flags), [1, "fork"]);
  await appendFile(join(part, "rounds/1/outputs.bin"), "x");
  assert.deepEqual(await runAudit(mirror, flags), [1, "file_content"]);
});

test("an audit up to the latest round needs a quorum, and reads receipts in UTF-16", async (t) => {
  const net = await startNetwork(t, 3);
  const receipt = await net.createClient().submit(net.createSubmission("a"));
  await net.publishRound();
  const directory = await createMirror(t, net, 1);
  await writeFile(join(directory, "receipts"), `\ufeff${JSON.stringify(receipt)}\r\n`, "utf16le");
  const flags = `--from 1 --receipts ${directory}/receipts`;
  assert.equal((await runAudit(directory, flags, NEXT_DAY))[0], 0);
  net.setFault(dropConnection, [2, 3]);
  assert.deepEqual(await runAudit(directory, flags, NEXT_DAY), [1, "unavailable"]);
});

test("a mirror's URL can have a password", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(["a"]);
  const fileUrl = await serveDirectory(t, await createMirror(t, net, 1));
  const url = await startServer(t, async (request, response) => {
    if (request.headers.authorization !== `Basic ${Buffer.from("user:p@ss\u00e9").toString("base64")}`) return void response.writeHead(401).end();
    const answer = await fetch(fileUrl + request.url);
    response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
  });
  net.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")));
  const verified = await createRoundVerifier({ mirror: url.replace("//", "//user:p%40ss\u00e9@") })(net.createClient(), header, {});
  assert.equal(verified.header.header_hash, header.header_hash);
});

test("a mirror's status 408 is an outage, and no verdict on a pruned round", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(["a"]);
  const mirror = await startServer(t, (_, response) => response.writeHead(408).end());
  net.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")));
  await assert.rejects(createRoundVerifier({ mirror })(net.createClient(), header, {}), { name: "RequestError", code: "unreachable" });
});
