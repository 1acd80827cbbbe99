// petrel-verify on transcripts that nine operator processes have just published.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { AMENDMENT_DELAY, encodeMessage, parseNetwork, u64 } from "../dist/protocol/index.js";
import { findFile, hashFile } from "../dist/verify/files.js";
import { verifyTranscript } from "../dist/verify/index.js";
import { computeManifestDigest } from "../dist/verify/manifest.js";
import { petrelPath, startCluster } from "./support/cluster.js";
import { runVerifier } from "./support/transcripts.js";

/** A list then has two chunks in its content hash, several tasks and seven rows of padding. */
const LARGE_ROUND_SIZE = 585;

let cluster, network, firstTranscript;

const readJson = (directory, name) => JSON.parse(readFileSync(join(directory, name), "utf8"));

async function runPetrel(command) {
  const options = { cwd: cluster.directory, env: { ...process.env, PETREL_NETWORK: "network.json" }, maxBuffer: 2 ** 26 };
  return (await promisify(execFile)(petrelPath, command.split(" "), options)).stdout;
}

/** Submits `count` payloads with one label, and returns the round that published them. */
async function publishPayloads(count, issuerKey) {
  const receipts = await runPetrel(`submit --issuer-key ${issuerKey} --random ${count} --state state-${count} --wait`);
  return JSON.parse(receipts.split("\n")[0]).published_round;
}

/** Waits until operator 1 has published `round`, and returns a directory with its transcript. */
async function exportRound(round) {
  const response = await fetch(`${cluster.apiUrls[0]}/v1/rounds/${round}?wait=60s`);
  assert.equal(response.status, 200, await response.text());
  await runPetrel(`export --operator 1 --round ${round} --out round-${round}`);
  return join(cluster.directory, `round-${round}`);
}

/** Waits until the network has adopted the amendment at `index`, and returns it with its round. */
async function waitForAmendment(index) {
  for (;;) {
    const { header, amendments } = await (await fetch(`${cluster.apiUrls[0]}/v1/amendments`)).json();
    if (amendments?.[index]) return amendments[index];
    await (await fetch(`${cluster.apiUrls[0]}/v1/rounds/${header.round + 1}?wait=60s`)).text();
  }
}

/** Runs the ceremony of a three-operator successor, and returns the path of its network file. */
async function createSuccessor(finalRound, issuer) {
  const names = ["next-1", "next-2", "next-3"];
  // Each server reserves a free port until the ceremony starts.
  const servers = await Promise.all(names.map(async (name) => {
    const server = createServer().listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    await runPetrel(`operator init --dir ${name} --name ${name} --api-url http://${name}.invalid --peer-address 127.0.0.1:${server.address().port}`);
    return server;
  }));
  const roster = names.map((name) => `${name}/operator.json`).join(" ");
  const proposal = await runPetrel(`network propose --predecessor network.json --final-round ${finalRound} --issuer ${issuer} ${roster}`);
  writeFileSync(join(cluster.directory, "next.json"), proposal);
  const { fingerprint } = JSON.parse(await runPetrel("network inspect --json next.json"));
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  await Promise.all(names.map((name) => runPetrel(`operator dkg --dir ${name} --expect ${fingerprint} --timeout 2m next.json`)));
  return join(cluster.directory, "next-1/network.json");
}

/** Requires petrel-verify to accept `directory` with the result of `petrel verify`, and returns that result. */
async function verifyWithBoth(directory, ...flags) {
  const { exitCode, stdout, stderr } = await runVerifier(["--network", cluster.networkPath, "--transcript", directory, "--json", ...flags]);
  assert.equal(exitCode, 0, stdout + stderr);
  const result = JSON.parse(stdout);
  const expected = JSON.parse(await runPetrel(`verify --json --transcript round-${result.round}`));
  assert.equal(result.header_hash, expected.header.header_hash);
  assert.deepEqual([result.shufflers, result.decrypters], [expected.shufflers ?? [], expected.decrypters ?? []]);
  return result;
}

/** Returns a copy of the first transcript in which operator 1 has edited one file and signed the manifest again. */
function republishFile(name, editContent) {
  const directory = mkdtempSync(join(cluster.directory, "edited-"));
  cpSync(firstTranscript, directory, { recursive: true });
  writeFileSync(join(directory, name), editContent(readFileSync(join(directory, name), "latin1")), "latin1");
  const manifest = readJson(directory, "manifest.json");
  const file = findFile(directory, name);
  Object.assign(manifest.files.find((entry) => entry.name === name), { size: file.size, hash: hashFile(file) });
  const digest = computeManifestDigest(manifest);
  const message = encodeMessage("statement", network.network_id, u64(1), u64(13), u64(manifest.round), u64(0), digest);
  const privateKey = Buffer.from(readFileSync(join(cluster.directory, "operator-1/identity.key"), "utf8").trim().slice(-64), "hex");
  manifest.signature.signature = Buffer.from(ed25519.sign(message, privateKey)).toString("hex");
  writeFileSync(join(directory, "manifest.json"), `${JSON.stringify(manifest)}\n`);
  return directory;
}

before(async () => {
  cluster = await startCluster({ roundDuration: "5s" });
  network = parseNetwork(cluster.networkText);
  firstTranscript = await exportRound(await publishPayloads(5, "issuer.key"));
});

after(() => cluster?.stop());

test("accepts a fresh round, an empty round and a round after an amendment", { timeout: 300_000 }, async () => {
  const [issuer] = (await runPetrel("issuer keygen --out added.key")).match(/[0-9a-f]{64}/);
  const successorPath = await createSuccessor(1000, issuer);
  const successor = parseNetwork(readFileSync(successorPath, "utf8")).network_id;
  const amendment = await runPetrel(`network amend --add-issuer ${issuer} --max-round-size 100000 --successor next-1/network.json`);
  writeFileSync(join(cluster.directory, "amendment.json"), amendment);
  await Promise.all([1, 2, 3, 4, 5].map((operator) =>
    runPetrel(`operator approve --dir operator-${operator} --successor next-1/network.json amendment.json`),
  ));

  const first = await verifyWithBoth(firstTranscript);
  assert.equal(first.input_count, 5);

  const adopted = await waitForAmendment(0);
  // Once this round is published, the amendment applies to the open round.
  const emptyTranscript = await exportRound(adopted.round + AMENDMENT_DELAY - 1);
  const [empty, amendedRound] = await Promise.all([verifyWithBoth(emptyTranscript), publishPayloads(1, "added.key")]);
  assert.equal(empty.input_count, 0);

  const amended = await verifyWithBoth(await exportRound(amendedRound), "--successor", successorPath);
  assert.deepEqual([amended.input_count, amended.final_round, amended.successor], [1, 1000, successor]);
});

test("accepts a round that spans several chunks and tasks", { timeout: 300_000 }, async () => {
  // No round decrypts fewer than min_round_size, so all submissions share a round even if some arrive after the cutoff.
  writeFileSync(join(cluster.directory, "minimum.json"), await runPetrel(`network amend --min-round-size ${LARGE_ROUND_SIZE}`));
  await Promise.all([1, 2, 3, 4, 5].map((operator) => runPetrel(`operator approve --dir operator-${operator} minimum.json`)));
  await exportRound((await waitForAmendment(1)).round + AMENDMENT_DELAY - 1);
  const directory = await exportRound(await publishPayloads(LARGE_ROUND_SIZE, "issuer.key"));
  assert.equal((await verifyWithBoth(directory)).input_count, LARGE_ROUND_SIZE);
});

for (const [description, name, editContent, failureClass, message] of [
  ["deep nesting", "records.json", () => "[".repeat(2 ** 24), "format", /number of values/],
  ["more bytes than the limit", "header.json", (text) => text.padEnd(65_537), "format", /size of header.json is 65537/],
  ["a number above 2^53", "header.json", (text) => text.replace('"input_count":5', `"input_count":${2n ** 60n}`), "format", /input_count/],
  ["a huge input_count", "header.json", (text) => text.replace('"input_count":5', `"input_count":${2 ** 50}`), "header", /input_count/],
  ["a huge row_count", "records.json", (text) => text.replace('"row_count":5', `"row_count":${2 ** 50}`), "shuffle_record", /row_count/],
  ["a huge count", "batches.bin", (bytes) => bytes.slice(0, 64) + "\xff".repeat(8) + bytes.slice(72), "batches", /batch count/],
  ["a truncated header", "batches.bin", (bytes) => bytes.slice(0, 100), "batches", /has 100 bytes, expected at least 136/],
  ["a truncated ID", "inputs.bin", (bytes) => bytes.slice(0, -1), "input_set", /is 199, expected 200/],
  ["a huge label", "submissions.bin", (bytes) => `\x01\xff${bytes.slice(2)}`, "submission_list", /submission 0/],
]) {
  test(`rejects a signed ${name} with ${description}`, async () => {
    const error = await verifyTranscript(network, republishFile(name, editContent), { threadCount: 1 }).catch((reason) => reason);
    assert.equal(error.failure?.class, failureClass);
    assert.match(error.message, message);
  });
}
