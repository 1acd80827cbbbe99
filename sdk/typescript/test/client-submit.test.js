import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchNetwork, parseIssuerKey } from "../dist/index.js";
import { decodePayload, dropConnection, dropReply, encodePayload, holdRequest, refuseWith, startNetwork, startServer } from "./support/network.js";

test("the Go operators accept and decrypt what this client encrypts", async (t) => {
  const net = await startNetwork(t, 9);
  const client = net.createClient();
  const payloads = [new Uint8Array(256), new Uint8Array(256), Uint8Array.from({ length: 256 }, (_, index) => index), new Uint8Array(256).fill(0xff)];
  for (const payload of payloads) {
    const unsigned = client.encrypt(payload);
    const receipt = await client.submit(client.authorize(unsigned, net.issuerKey));
    assert.equal(client.verifyReceipt(JSON.parse(JSON.stringify(receipt))).submission_id, client.getSubmissionId(unsigned));
    await assert.rejects(client.submit(unsigned), { code: "unauthorized" });
  }
  await net.publishRound();
  const outputs = await client.getOutputs(await client.getRound(1));
  assert.deepEqual(outputs.map((output) => output.payload), payloads);
});

test("encryption and authorization refuse invalid input", async (t) => {
  const { createClient, issuerKey, issuerKeyText } = await startNetwork(t, 3);
  const client = createClient();
  const [original, other] = ["a", "b"].map((text) => client.encrypt(encodePayload(text)));
  const replaceBytes = (offset, bytes) => Uint8Array.from(original, (byte, index) => bytes[index - offset] ?? byte);
  for (const [name, submission, message] of [
    ["relabelled", replaceBytes(8, [2]), /E1/],
    ["spliced", replaceBytes(41, other.subarray(41, 73)), /E1/],
    ["columns reordered", replaceBytes(41, [...original.subarray(73, 105), ...original.subarray(41, 73)]), /E1/],
    ["for another network", (await startNetwork(t, 3)).createSubmission("a"), /E1/],
    ["for a later round", client.encrypt(encodePayload("a"), 3), /label is 3, expected 0 to 2/],
    ["truncated", original.subarray(1), /size is 528, expected 529/],
  ]) {
    assert.throws(() => client.authorize(submission, issuerKey), { name: "VerificationError", message }, name);
  }
  for (const payload of [new Uint8Array(255), new Uint8Array(257), "x".repeat(256)]) assert.throws(() => client.encrypt(payload), /payload.*256/);
  assert.throws(() => client.encrypt(encodePayload("a"), 0), /label is 0/);
  assert.deepEqual(parseIssuerKey(`\ufeff ${issuerKeyText.toUpperCase()}\r\n`), issuerKey);
  assert.throws(() => parseIssuerKey(issuerKeyText.replace("issuer", "identity")), /^VerificationError: not an issuer key: .* digits$/);
});

test("submit refuses a false answer and moves to the next operator", async (t) => {
  const net = await startNetwork(t);
  const [submission, foreign] = ["mine", "foreign"].map((text) => net.createSubmission(text));
  let redirectedCount = 0;
  const redirectUrl = await startServer(t, (_, response) => response.end(String(++redirectedCount)));
  const removeSignature = async ({ forward }) => {
    const receipt = await (await forward()).json();
    return Response.json({ ...receipt, signatures: receipt.signatures.slice(1) });
  };
  for (const [fault, code, message] of [
    [dropConnection, "unreachable", /connection failed/],
    [dropReply, "unreachable", /connection failed/],
    [() => new Response("", { status: 502 }), "unreachable", /HTTP 502/],
    [() => new Response("<p>Log in", { headers: { "Content-Type": "text/html; charset=utf-8" } }), "invalid_response", /HTML page/],
    [() => Response.redirect(redirectUrl, 307), "invalid_response", /redirects are not followed/],
    [() => Response.json(null), "invalid_response", /receipt.version is missing/],
    [() => new Response(new Uint8Array(17 << 20)), "invalid_response", /exceeds 65536 bytes/],
    [({ path, forward }) => forward(path, foreign), "invalid_response", /receipt's submission_id/],
    [removeSignature, "invalid_response", /number of ack signatures is 2/],
    [refuseWith(400, "expired"), "invalid_response", /HTTP 400/],
  ]) {
    await t.test(message.source, async () => {
      net.setFault(fault);
      await assert.rejects(net.createClient().submit(submission), { name: "RequestError", code, message, isTimeout: false });
      net.setFault(undefined, [5]);
      const client = net.createClient();
      assert.equal((await client.submit(submission)).submission_id, client.getSubmissionId(submission));
    });
  }
  assert.equal(redirectedCount, 0);
  assert.deepEqual((await net.createClient().getOutputs(await net.publishRound())).map(decodePayload), ["foreign", "mine"]);
});

test("only a quorum of permanent refusals ends a request", async (t) => {
  const net = await startNetwork(t);
  net.setFault(refuseWith(410, "expired"), [1, 2, 3]);
  await assert.rejects(net.createClient().submit(net.createSubmission("a")), { code: "expired", message: /^\P{C}*expired at operators 1,2,3$/u });
  assert.deepEqual(net.countRequests(), [1, 1, 1, 0, 0]);
  net.setFault(undefined, [3]);
  await net.createClient().submit(net.createSubmission("a"));
});

test("a retry hint is obeyed, capped and limited by the retry timeout", async (t) => {
  const net = await startNetwork(t, 3);
  const submission = net.createSubmission("a");
  const { requests } = net.proxies[0];
  net.setFault(refuseWith(500, "internal"));
  net.setFault(({ forward }) => (requests.length === 1 ? refuseWith(429, "overloaded", 86_400)() : forward()), [1]);
  await net.createClient().submit(submission);
  assert.ok(requests[1].time - requests[0].time >= 5000);
  assert.deepEqual(requests[1].body, requests[0].body);

  net.setFault(refuseWith(503, "no_quorum"));
  await assert.rejects(net.createClient({ retryTimeoutMs: 1500 }).submit(submission), { code: "no_quorum", isTimeout: true });
});

test("frozen operators are overtaken, and then probed one at a time", async (t) => {
  const net = await startNetwork(t);
  const client = net.createClient({ hedgeDelayMs: 400 });
  const submission = net.createSubmission("a");
  net.setFault(holdRequest, [1, 2]);
  const start = performance.now();
  await client.submit(submission, { signal: AbortSignal.timeout(19_000) }); // Below the stall timeout.
  assert.ok(net.proxies[2].requests[0].time - start >= 400 + 800);
  await Promise.all(Array.from({ length: 6 }, () => client.submit(submission)));
  assert.ok(net.countRequests()[0] <= 2, `request counts ${net.countRequests()}`);
});

test("a stalled response fails, and a signal ends a request", async (t) => {
  const net = await startNetwork(t, 3);
  const submission = net.createSubmission("a");
  await assert.rejects(net.createClient().submit(submission, { signal: AbortSignal.abort() }), { name: "AbortError" });
  assert.deepEqual(net.countRequests(), [0, 0, 0]);
  net.setFault(holdRequest);
  net.setFault(() => new Response(new ReadableStream({ start: (controller) => controller.enqueue(Uint8Array.of(123)) })), [1]);
  await assert.rejects(net.createClient().submit(submission, { signal: AbortSignal.timeout(100) }), { name: "TimeoutError" });
  await assert.rejects(net.createClient({ hedgeDelayMs: 1 }).submit(submission), { code: "unreachable", message: /stalled.*operators 1,2,3/ });
});

test("fetchNetwork refuses a valid network file with another ID", async (t) => {
  const [trusted, other] = [await startNetwork(t, 3), await startNetwork(t, 3)];
  const expectedId = trusted.network.network_id;
  assert.equal((await fetchNetwork(`${trusted.directUrls[0]}/v1/network`, expectedId)).network_id, expectedId);
  await assert.rejects(fetchNetwork(`${other.directUrls[0]}/v1/network`, expectedId), { name: "VerificationError", message: /network_id is/ });
});
