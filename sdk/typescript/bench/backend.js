// Measures a back end that authorizes and submits: `node bench/backend.js DIR [SUBMISSION_COUNT]`, after `make build` and `npm run build`.
// DIR is the directory of a running `petrel cluster up --round-duration 1h`.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { Client, parseIssuerKey, parseNetwork, PAYLOAD_SIZE } from "../dist/index.js";
import { ThreadedIssuer } from "../dist/node/index.js";
import { petrelPath } from "../test/support/cluster.js";

const [networkPath, issuerKeyPath] = ["network.json", "issuer.key"].map((name) => join(process.argv[2], name));
const submissionCount = Number(process.argv[3] ?? 60_000);
const CONCURRENT_CALL_COUNT = 3000;

async function measureRate(name, submissions, handleSubmission) {
  const [start, startUsage, startThreadUsage] = [performance.now(), process.cpuUsage(), process.threadCpuUsage?.()];
  const queue = submissions.values();
  await Promise.all(Array.from({ length: CONCURRENT_CALL_COUNT }, async () => {
    for (const submission of queue) await handleSubmission(submission);
  }));
  const rate = Math.round((1000 * submissions.length) / (performance.now() - start));
  const formatCpu = ({ user, system }) => `${((user + system) / 1000 / submissions.length).toFixed(2)} ms`;
  const eventLoopShare = startThreadUsage ? `, ${formatCpu(process.threadCpuUsage(startThreadUsage))} on the event loop` : "";
  console.log(`${name}: ${rate} submissions/s; CPU for each: ${formatCpu(process.cpuUsage(startUsage))}${eventLoopShare}`);
}

const client = new Client(parseNetwork(readFileSync(networkPath, "utf8")));
const issuer = new ThreadedIssuer(client, parseIssuerKey(readFileSync(issuerKeyPath, "utf8")));
const input = Array.from({ length: submissionCount }, () => randomBytes(PAYLOAD_SIZE).toString("hex")).join("\n");
const lines = execFileSync(petrelPath, ["encrypt", "--network", networkPath], { input, encoding: "utf8", maxBuffer: Infinity });
const submissions = lines.trim().split("\n").map((line) => Buffer.from(line, "base64"));
console.log(`Node.js ${process.version}, ${availableParallelism()} CPUs, ${submissions.length} submissions`);
await measureRate("authorize", submissions, (unsigned) => issuer.authorize(unsigned));
const ids = new Set();
await measureRate("authorize and submit", submissions, async (unsigned) => ids.add((await client.submit(await issuer.authorize(unsigned))).submission_id));
assert.equal(ids.size, submissionCount);
