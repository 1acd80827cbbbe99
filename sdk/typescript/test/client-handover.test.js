import assert from "node:assert/strict";
import { test } from "node:test";
import { runPayoutLoop } from "../dist/payout/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { decodePayload, dropConnection, holdRequest, limitToPaths, startNetwork, startServer } from "./support/network.js";

async function startEndedNetwork(t) {
  const net = await startNetwork(t, 3);
  await net.publishRound(["old"]);
  const fetchAmendments = async () => (await fetch(`${net.directUrls[0]}/v1/amendments`)).json();
  const beforeClosing = await fetchAmendments();
  const successor = await net.startSuccessor();
  await successor.publishRound(["new"]);
  const findSuccessor = async (options) => assert.deepEqual((await net.createClient(options).findNetwork(successor.network.network_id)).network.issuers, successor.network.issuers);
  return { net, successor, beforeClosing, proof: await fetchAmendments(), findSuccessor };
}

test("a successor's operators prove the handover once the old ones are gone", async (t) => {
  const { net, successor, beforeClosing, proof, findSuccessor } = await startEndedNetwork(t);
  const serveProof = (document, operators) => successor.setFault(limitToPaths(new RegExp(`^/v1/predecessors/${net.network.network_id}$`), () => Response.json(document)), operators);
  const options = { successors: [successor.network] };
  net.setFault(dropConnection);
  serveProof({ ...proof, header: beforeClosing.header });
  await assert.rejects(findSuccessor(options), { code: "unreachable" });
  serveProof(proof, [3]);
  await findSuccessor(options);
  net.setFault(() => Response.json(beforeClosing), [1]); // The last old operator hides the closing amendment.
  await findSuccessor(options);
  net.setFault(holdRequest);
  assert.equal((await net.createClient(options).findOpenNetwork({ signal: AbortSignal.timeout(15_000) })).network, successor.network);

  const records = new Map();
  const store = { getRecord: async (key) => records.get(key), addRecord: async (key, record) => records.set(key, record).get(key) };
  const saved = await net.createClient(options).encryptOnce(store, "key", new Uint8Array(256), { signal: AbortSignal.timeout(15_000) });
  assert.equal(saved.networkId, successor.network.network_id);
});

test("a successor that has taken over the old addresses needs no option", async (t) => {
  const { net, successor, proof, findSuccessor } = await startEndedNetwork(t);
  net.setFault(({ path }) => (path.includes("predecessors") ? Response.json(proof) : fetch(successor.directUrls[0] + path)));
  await findSuccessor();
});

test("a payout worker finishes an ended network from a mirror", async (t) => {
  const { net, successor } = await startEndedNetwork(t);
  const mirroredPaths = [];
  const mirror = await startServer(t, async ({ url }, response) => {
    mirroredPaths.push(url);
    const path = url.replace("/successor", "").replace(/^(\/\w+)\.json/, "$1").replace(/rounds\/\d+/, "$&/transcript");
    const answer = await fetch(`${(url.startsWith("/successor") ? successor : net).directUrls[0]}/v1${path}`);
    response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
  });
  net.setFault(dropConnection);
  const [paid, stop] = [[], new Error("both outputs are paid")];
  let checkpoint;
  async function commit(settle) {
    const settlement = settle(checkpoint, []);
    checkpoint = settlement.checkpoint;
    if (paid.push(...settlement.outputs.map(decodePayload)) === 2) throw stop;
  }
  const options = { verifyRound: createRoundVerifier(), allowAnyIssuer: true, allowUnchargedInputs: true };
  await assert.rejects(runPayoutLoop(net.createClient({ mirror, onRetry: assert.ifError }), { loadCheckpoint: async () => checkpoint, commit }, options), stop);
  assert.deepEqual(paid, ["old", "new"]);
  assert.ok(mirroredPaths.includes("/successor/rounds/1/manifest.json"));
});
