// Bursts of submissions and large downloads on a slow link.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Endpoints } from "../dist/client/endpoints.js";
import { OperatorError } from "../dist/index.js";
import { computeMerkleRoot, splitBytes } from "../dist/protocol/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { startLink } from "./support/link.js";
import { startNetwork } from "./support/network.js";

const LINE_SIZE = 709;
const REQUEST_TIMEOUT_MS = 20_000;
const waitForDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** Submits `count` copies at once. `answerBatch(operator, batch)` runs when a request has arrived, and returns its results. */
async function submitBurst(t, { bytesPerSecond, count, timeoutMs, answerBatch = (_, batch) => waitForDelay(200).then(() => batch) }) {
  const net = await startNetwork(t, 9);
  const [client, submission, link] = [net.createClient({ hedgeDelayMs: 400 }), net.createSubmission("a"), startLink(t, bytesPerSecond)];
  t.mock.method(Endpoints.prototype, "postSubmissions", (operator, signal, batch) => {
    const controller = new AbortController();
    signal.addEventListener("abort", () => controller.abort());
    const stall = waitForDelay(REQUEST_TIMEOUT_MS).then(() => Promise.reject(new OperatorError("unreachable", "the response stalled")));
    return Promise.race([link.transfer(200 + LINE_SIZE * batch.length, controller.signal).then(() => answerBatch(operator.index, batch)), stall]).finally(() => controller.abort());
  });
  const results = await link.runUntilSettled(Promise.allSettled(Array.from({ length: count }, () => client.submit(submission))), timeoutMs);
  t.diagnostic(`${link.timeMs} ms, ${(link.transferredSize / (LINE_SIZE * count)).toFixed(2)} times the submissions' size`);
  return { link, errorCodes: new Set(results.flatMap(({ reason }) => reason?.code ?? [])) };
}

for (const [bytesPerSecond, count] of [[12_000, 1500], [125_000, 6000]]) {
  test(`${count} submissions cross an uplink of ${bytesPerSecond} bytes a second about once`, async (t) => {
    const { link, errorCodes } = await submitBurst(t, { bytesPerSecond, count, timeoutMs: (1500 * LINE_SIZE * count) / bytesPerSecond });
    assert.deepEqual(errorCodes, new Set());
    assert.ok(link.transferredSize < 1.3 * LINE_SIZE * count, `${link.transferredSize} bytes were sent`);
  });
}

test("the upload window opens on a fast link, also beside frozen operators", async (t) => {
  const answerBatch = (operator, batch) => waitForDelay(operator <= 2 ? 2 * REQUEST_TIMEOUT_MS : 200).then(() => batch);
  assert.deepEqual((await submitBurst(t, { bytesPerSecond: 1e8, count: 6000, timeoutMs: 10_000, answerBatch })).errorCodes, new Set());
});

test("an operator that slows down gradually does not close the upload window", async (t) => {
  const answerBatch = (operator, batch) => waitForDelay(operator === 1 ? Math.min(200 + performance.now(), 15_000) : 200).then(() => batch);
  assert.deepEqual((await submitBurst(t, { bytesPerSecond: 1e8, count: 4000, timeoutMs: 20_000, answerBatch })).errorCodes, new Set());
});

async function submitToSmallRound(t, frozenOperator, timeoutMs) {
  const storedSubmissions = new Set();
  async function answerBatch(operator, batch) {
    if (operator === frozenOperator) await waitForDelay(2 * REQUEST_TIMEOUT_MS);
    for (const submission of batch) storedSubmissions.add(submission);
    await waitForDelay(storedSubmissions.size < 1000 ? 2000 : 200);
    const shortfall = { submissionCount: storedSubmissions.size, minRoundSize: 1000 };
    return storedSubmissions.size < 1000 ? batch.map(() => new OperatorError("overloaded", "awaiting_submissions", { shortfall })) : batch;
  }
  assert.deepEqual((await submitBurst(t, { bytesPerSecond: 1e8, count: 1000, timeoutMs, answerBatch })).errorCodes, new Set());
}

test("submissions that await the minimum round size do not block the others", (t) => submitToSmallRound(t, undefined, 10_000));

test("a frozen operator does not keep a round below its minimum size", (t) => submitToSmallRound(t, 1, 15_000));

for (const [code, answerBatch] of Object.entries({
  unreachable: () => new Promise(() => {}),
  no_quorum: (_, batch) => waitForDelay(200).then(() => batch.map(() => new OperatorError("no_quorum", "too few peers"))),
})) {
  test(`the timeouts of a burst do not add up while all operators fail with ${code}`, async (t) => {
    assert.deepEqual((await submitBurst(t, { bytesPerSecond: 1e8, count: code === "unreachable" ? 500 : 50, timeoutMs: 150_000, answerBatch })).errorCodes, new Set([code]));
  });
}

/** Serves `getContent(url)` through `link`. `getMaxRate(url)` is the rate of that server. */
function mockDownloads(t, link, getContent, getMaxRate = () => Infinity) {
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    const content = getContent(url);
    const chunkSize = Math.min(link.bytesPerSecond, getMaxRate(url)) / 10;
    let offset = 0;
    async function pull(controller) {
      const chunk = content.subarray(offset, (offset += chunkSize));
      if (chunk.length === 0) return controller.close();
      await link.transfer(chunk.length, signal, getMaxRate(url));
      controller.enqueue(chunk);
    }
    return new Response(new ReadableStream({ pull }));
  });
}

async function downloadOutputs(t, bytesPerSecond, getMaxRate, timeoutMs) {
  const net = await startNetwork(t, 9);
  const content = new Uint8Array(256 * 8000);
  const header = { round: 1, input_count: 8000, output_root: computeMerkleRoot(splitBytes(content, 256)) };
  const link = startLink(t, bytesPerSecond);
  mockDownloads(t, link, () => content, (url) => getMaxRate(1 + net.proxies.findIndex((proxy) => url.startsWith(`${proxy.url}/`))));
  assert.equal((await link.runUntilSettled(net.createClient({ hedgeDelayMs: 400 }).getOutputs(header), timeoutMs)).length, 8000);
  t.diagnostic(`${link.timeMs} ms, ${link.transferredSize} bytes`);
  return link.transferredSize / content.length;
}

test("a list crosses a slow downlink about once", async (t) => {
  const copyCount = await downloadOutputs(t, 30_000, () => Infinity, 90_000);
  assert.ok(copyCount < 1.2, `${copyCount} copies were received`);
});

test("four operators that trickle do not pass for a slow downlink", async (t) => {
  await downloadOutputs(t, 500_000, (operator) => (operator <= 4 ? 8000 : Infinity), 50_000);
});

test("a transcript crosses a slow downlink about once, from the operators or from a mirror", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(Array.from({ length: 150 }, String));
  const fetchFile = async (name) => new Uint8Array(await (await fetch(`${net.directUrls[0]}/v1/rounds/1/transcript/${name}`)).arrayBuffer());
  const files = new Map([["manifest.json", await fetchFile("manifest.json")]]);
  for (const { name } of JSON.parse(Buffer.from(files.get("manifest.json"))).files) files.set(name, await fetchFile(name));
  const totalSize = [...files.values()].reduce((sum, { length }) => sum + length, 0);
  const link = startLink(t, 10_000);
  mockDownloads(t, link, (url) => files.get(url.split("/").at(-1)) ?? Buffer.from(JSON.stringify(net.network)));
  for (const mirror of [undefined, "http://127.0.0.1/mirror"]) {
    link.transferredSize = 0;
    const controller = new AbortController();
    const verification = createRoundVerifier({ threadCount: 1, mirror, onProgress: () => controller.abort() })(net.createClient(), header, controller);
    await assert.rejects(link.runUntilSettled(verification, 600_000), { name: "AbortError" });
    assert.ok(link.transferredSize < 1.3 * totalSize, `${link.transferredSize} bytes were received for ${totalSize}`);
  }
});
