// Every request of the client beside every kind of faulty operator.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { createRoundVerifier } from "../dist/verify/index.js";
import { dropConnection, holdRequest, refuseWith, startNetwork } from "./support/network.js";

/** Changes the first digit of every hash and signature, the date of every time, and the first byte of a binary file. */
async function alterAnswer({ forward }) {
  const answer = await forward();
  const body = Buffer.from(await answer.arrayBuffer());
  const alteredText = String(body).replace(/"([0-9a-f])(?=[0-9a-f]{63})/g, (_, digit) => (digit === "0" ? '"1' : '"0')).replace(/"20(?=\d\d-\d\d-)/g, '"21');
  const isJson = answer.headers.get("Content-Type")?.includes("json");
  return new Response(isJson ? alteredText : body.map((byte, index) => (index === 0 ? byte ^ 1 : byte)), answer);
}

test("two faulty operators of five change no result, and five give none", async (t) => {
  const [net, foreign] = [await startNetwork(t), await startNetwork(t)];
  const reference = { networkId: net.network.network_id, id: (await net.createClient().submit(net.createSubmission("a"))).submission_id };
  const header = await net.publishRound(["b"], [{ max_round_size: 1000 }]);
  for (const texts of [["c", "d"], []]) await foreign.publishRound(texts);
  const successor = await net.startSuccessor();
  const submissions = ["e", "f"].map((text) => successor.createSubmission(text));
  const pendingReference = { networkId: successor.network.network_id, id: `1-${"ab".repeat(32)}` };
  const submitAll = (client, submissions, options) => Promise.all(submissions.map(async (submission) => (await client.submit(submission, options)).submission_id));
  const getStatus = ({ status }) => status;
  const getHash = ({ header_hash }) => header_hash;
  const requests = {
    submit: [successor, (client, options) => submitAll(client, submissions.slice(0, 1), options)],
    "submit in a batch": [successor, (client, options) => submitAll(client, submissions, options)],
    fetchOpenRound: [successor, (client, options) => client.fetchOpenRound(options)],
    getRound: [net, (client, options) => client.getRound(1, options).then(getHash)],
    getLatestRound: [net, (client, options) => client.getLatestRound(options).then(getHash)],
    waitForRound: [net, (client, options) => client.refreshConfiguration(options).then(() => client.waitForRound(1, options)).then(getHash)],
    getOutputs: [net, (client, options) => client.getOutputs(header, options)],
    getInputIds: [net, (client, options) => client.getInputIds(header, options)],
    "lookup of an input": [net, (client, options) => client.lookup(reference, options).then(getStatus)],
    "lookup of another ID": [net, (client, options) => client.lookup({ ...reference, id: `1-${"ab".repeat(32)}` }, options).then(getStatus)],
    "lookup of a pending ID": [successor, (client, options) => client.lookup(pendingReference, options).then(getStatus)],
    "lookup in the predecessor": [successor, (client, options) => client.lookup(reference, options).then(getStatus)],
    findNetwork: [net, async (client, options) => (await client.findNetwork(successor.network.network_id, options)).network],
    verifyRound: [net, async (client, options) => getHash((await createRoundVerifier({ threadCount: 1 })(client, header, options)).header)],
  };
  const sendRequest = ([target, callClient]) => callClient(target.createClient({ hedgeDelayMs: 400, retryTimeoutMs: 0 }), { signal: AbortSignal.timeout(120_000) });
  const sendAll = async () => {
    const results = await Promise.all(Object.values(requests).map((request) => sendRequest(request).catch((error) => ({ error }))));
    return Object.fromEntries(Object.keys(requests).map((name, index) => [name, results[index]]));
  };
  const expected = await sendAll();
  assert.deepEqual(Object.values(expected).filter(({ error }) => error), []);

  const trickle = () => new Response(new ReadableStream({ pull: (controller) => waitForDelay(100, undefined, { signal: t.signal }).then(() => controller.enqueue(Buffer.alloc(500, " "))) }));
  const oversizedBody = Buffer.alloc(17 << 20, " ");
  for (const [name, fault, isDetectable] of [
    ["refuse connections", dropConnection, true],
    ["are switched off", holdRequest],
    ["trickle", trickle],
    ["send oversized bodies", () => new Response(oversizedBody)],
    ["send documents of another type", () => Response.json([null]), true],
    ["alter their answers", alterAnswer, true],
    ["answer for another network", ({ path, body }) => fetch(foreign.directUrls[0] + path, body && { method: "POST", body }), true],
    ["deny all data", refuseWith(404, "not_found")],
    ["claim to have pruned it", refuseWith(410, "pruned")],
  ]) {
    await t.test(`operators that ${name}`, async () => {
      for (const target of [net, successor]) {
        target.setFault(undefined);
        target.setFault(fault, [1, 2]);
      }
      assert.deepEqual(await sendAll(), expected);
      if (!isDetectable) return;
      for (const target of [net, successor]) target.setFault(fault);
      // No proof exists for a pending ID, so a false claim of that status cannot be detected.
      assert.deepEqual(Object.entries(await sendAll()).filter(([name, result]) => name !== "lookup of a pending ID" && (!result.error || result.error.name === "TimeoutError")), []);
    });
  }
});
