import assert from "node:assert/strict";
import { test } from "node:test";
import { FileStore } from "../dist/node/index.js";
import { runPayoutLoop } from "../dist/payout/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { advanceClock, createTemporaryDirectory, decodePayload, dropConnection, encodePayload, holdRequest, limitToPaths, refuseWith, startNetwork, startServer } from "./support/network.js";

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
  const options = { successors: [successor.network] };
  net.setFault(dropConnection);
  successor.setFault(limitToPaths(/predecessors/, () => Response.json({ ...proof, header: beforeClosing.header })));
  await assert.rejects(findSuccessor(options), { code: "unreachable" });
  successor.setFault(undefined, [3]);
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
  const { net, successor, findSuccessor } = await startEndedNetwork(t);
  net.setFault(({ path }) => fetch(successor.directUrls[0] + path));
  await findSuccessor();
});

test("a client finds each network of two handovers through the operators of the last", async (t) => {
  const { net, successor, proof } = await startEndedNetwork(t);
  const third = await successor.startSuccessor();
  await third.publishRound();
  const firstHandover = limitToPaths(new RegExp(`predecessors/${net.network.network_id}`), () => Response.json({ ...proof, network: net.network }));
  third.setFault(firstHandover);
  net.setFault((request) => firstHandover({ ...request, forward: () => fetch(third.directUrls[0] + request.path) }));
  await net.createClient().findNetwork(successor.network.network_id);
  successor.setFault(dropConnection);
  net.setFault(undefined);
  const reference = { networkId: net.network.network_id, id: `1-${"11".repeat(32)}` };
  assert.equal((await successor.createClient({ successors: [third.network] }).lookup(reference)).status, "expired");
});

/** Serves the layout of a mirror from the real API. `intercept(url, response)` returns true for a request that it handles. */
function startMirror(t, { net, successor }, intercept = () => false) {
  return startServer(t, async ({ url }, response) => {
    if (intercept(url, response)) return;
    const path = url.replace("/successor", "").replace(/^(\/\w+)\.json/, "$1").replace(/rounds\/\d+/, "$&/transcript");
    const answer = await fetch(`${(url.startsWith("/successor") ? successor : net).directUrls[0]}/v1${path}`);
    response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
  });
}

/** Runs a worker until it has consumed a round of the successor. The timeout is below that of a stalled request, so a held request counts as one that trickles for ever. */
async function expectPayments(handover, expected, client) {
  const [paid, stop] = [[], new Error("every output is paid")];
  async function commit(settle) {
    const { checkpoint, outputs, header } = settle(handover.checkpoint, []);
    handover.checkpoint = checkpoint;
    paid.push(...outputs.map(decodePayload));
    if (header.network_id === handover.successor.network.network_id) throw stop;
  }
  const options = { verifyRound: createRoundVerifier(), allowAnyIssuer: true, allowUnchargedInputs: true, signal: AbortSignal.timeout(19_000) };
  await assert.rejects(runPayoutLoop(client, { loadCheckpoint: async () => handover.checkpoint, commit }, options), stop);
  assert.deepEqual(paid, expected);
}

/** Returns a fault that applies `fault` to the first `count` requests. */
function limitToCount(count, fault) {
  return (request) => (count-- > 0 ? fault(request) : request.forward());
}

/** Leaves one old operator, which denies every round, and returns a mirror that is unavailable for the first request. */
function hideHandover(t, handover) {
  handover.net.setFault(dropConnection);
  handover.net.setFault(({ path }) => (path.endsWith("amendments") ? Response.json({}) : refuseWith(404, "not_found")()), [1]);
  let requestCount = 0;
  return startMirror(t, handover, (_, response) => requestCount++ === 0 && response.destroy());
}

test("a payout worker finishes an ended network from a mirror, which also serves the successor's file", async (t) => {
  const handover = await startEndedNetwork(t);
  const { net, successor } = handover;
  const options = { mirror: await startMirror(t, handover), onRetry: assert.ifError };
  net.setFault(dropConnection);
  successor.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")));
  await expectPayments(handover, ["old", "new"], net.createClient(options));
  await successor.publishRound(["second"]);
  await expectPayments(handover, ["second"], successor.createClient(options));
  await successor.publishRound(["third"]);
  await expectPayments(handover, ["third"], net.createClient({ ...options, successors: [successor.network] }));
  successor.setFault(undefined);
  await successor.publishRound(["fourth"]);
  await expectPayments(handover, ["fourth"], net.createClient({ successors: [successor.network] }));
});

test("a client turns to the mirror when the old operators stop between two calls", async (t) => {
  const handover = await startEndedNetwork(t);
  const options = { mirror: await startMirror(t, handover) };
  const header = await handover.net.createClient().getRound(1);
  handover.net.setFault(dropConnection);
  assert.deepEqual((await handover.net.createClient(options).getOutputs(header)).map(decodePayload), ["old"]);
  assert.equal((await handover.net.createClient(options).getRound(1)).header_hash, header.header_hash);
  assert.equal((await handover.net.createClient(options).getLatestRound()).round, handover.proof.header.round);
});

test("a worker finds its network below the top directory of the mirror", async (t) => {
  const handover = await startEndedNetwork(t);
  const part = await startMirror(t, handover);
  const mirror = await startServer(t, async ({ url }, response) => {
    if (!url.startsWith("/successor")) return response.end(JSON.stringify({ network_id: "ab".repeat(32) }));
    const answer = await fetch(part + url.replace("/successor", ""));
    response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
  });
  handover.net.setFault(dropConnection);
  await expectPayments(handover, ["old", "new"], handover.net.createClient({ mirror, onRetry: assert.ifError }));
});

test("a device finishes a withdrawal after a handover, with either network file", async (t) => {
  const net = await startNetwork(t, 3);
  const store = new FileStore(await createTemporaryDirectory(t));
  const openWithdrawal = (client) => client.encryptOnce(store, "key", encodePayload("a"));
  const saved = await openWithdrawal(net.createClient());
  await saved.submit({ authorize: (unsigned) => net.createClient().authorize(unsigned, net.issuerKey) });
  await net.publishRound(["b", "c", "d", "e"]);
  const successor = await net.startSuccessor();
  const options = { mirror: await startMirror(t, { net, successor }), onRetry: assert.ifError };
  const withdraw = async (client) => {
    const resumed = await openWithdrawal(client);
    await resumed.submit();
    return (await client.waitForPublication(resumed, { signal: AbortSignal.timeout(30_000) })).status;
  };
  net.setFault(dropConnection);
  assert.equal(await withdraw(net.createClient(options)), "published");
  assert.equal(await withdraw(successor.createClient(options)), "published");
  await assert.rejects(withdraw(net.createClient({ successors: [successor.network], retryTimeoutMs: 0 })), /has ended, so set the option mirror/);
  assert.equal((await openWithdrawal((await startNetwork(t, 3)).createClient())).id, saved.id);

  net.setFault(() => Response.json({ status: "pending" }), [1]);
  for (const [label, digit] of [[1, "0"], [1, "8"], [1, "f"], [99, "0"]]) {
    assert.equal((await net.createClient(options).lookup({ networkId: saved.networkId, id: `${label}-${digit.repeat(64)}` })).status, "expired");
  }
});

test("the old operators correct a successor's addresses that came from a mirror", async (t) => {
  const handover = await startEndedNetwork(t);
  const { net, successor } = handover;
  successor.setFault(dropConnection); // successor.network has the addresses of the proxies, and the operators' copy the direct ones.
  const mirror = await startMirror(t, handover, (url, response) => url === "/successor/network.json" && response.end(JSON.stringify(successor.network)));
  net.setFault(limitToPaths(/successor/, dropConnection));
  await expectPayments(handover, ["old", "new"], net.createClient({ mirror, onRetry: () => net.setFault(undefined) }));
});

// The cases run one at a time, so that the CPU time of one does not count against the timeout of another.
test("no single server holds a worker", { concurrency: 1 }, (t) => Promise.all(Object.entries({
  async "a mirror that stalls a transcript or a list"(t, { net }) {
    const client = net.createClient({ mirror: await startServer(t, () => {}), hedgeDelayMs: 40 });
    const options = { signal: AbortSignal.timeout(19_000) };
    await client.refreshConfiguration(options);
    const [header] = await Promise.all([client.waitForRound(1, options), client.getRound(1, options)]);
    const [outputs] = await Promise.all([client.getOutputs(header, options), createRoundVerifier()(client, header, options)]);
    assert.deepEqual(outputs.map(decodePayload), ["old"]);
  },
  async "an old operator that hides the end"(t, handover) {
    await expectPayments(handover, ["old", "new"], handover.net.createClient({ mirror: await hideHandover(t, handover), retryTimeoutMs: 1000 }));
  },
  async "an old operator that denies a consumed handover"(t, handover) {
    await expectPayments(handover, ["old", "new"], handover.net.createClient());
    await handover.successor.publishRound(["second"]);
    await expectPayments(handover, ["second"], handover.net.createClient({ mirror: await hideHandover(t, handover) }));
  },
  async "an old operator that stalls the comparison of a mirrored header"(t, handover) {
    const client = handover.net.createClient({ mirror: await startMirror(t, handover) });
    handover.net.setFault(holdRequest);
    await client.refreshConfiguration();
    assert.equal((await client.waitForRound(1, { signal: AbortSignal.timeout(19_000) })).round, 1);
  },
  async "a successor's operator that stalls the proof during an outage"(_, { net, successor }) {
    net.setFault(limitToCount(3, dropConnection));
    successor.setFault(holdRequest);
    const [client, options] = [net.createClient({ successors: [successor.network] }), { signal: AbortSignal.timeout(19_000) }];
    await client.retryDuringOutage(() => client.refreshConfiguration(options), options);
    assert.equal(client.configuration.getSettings(Infinity).successor, successor.network.network_id);
  },
  async "an operator that stalls after the others have failed"(_, { net }) {
    const header = await net.createClient().getRound(1);
    for (const [count, fault] of [[1, refuseWith(404, "not_found")], [2, dropConnection]]) {
      for (const operator of [1, 2]) net.setFault(limitToCount(count, fault), [operator]);
      net.setFault(holdRequest, [3]);
      assert.equal((await net.createClient({ hedgeDelayMs: 40, retryTimeoutMs: 1500 }).getOutputs(header, { signal: AbortSignal.timeout(19_000) })).length, 1);
    }
  },
}).map(([name, runTest]) => t.test(name, async (t) => runTest(t, await startEndedNetwork(t))))));

test("a long poll asks again the operators whose answers were invalid", async (t) => {
  const { net } = await startEndedNetwork(t);
  advanceClock(t, net, 2);
  net.setFault(limitToCount(2, () => new Response("", { status: 404 })));
  net.setFault(refuseWith(404, "not_found"), [3]);
  assert.equal((await net.createClient({ hedgeDelayMs: 400 }).waitForRound(1, { signal: AbortSignal.timeout(19_000) })).round, 1);
});

test("a comparison ends after a minute without a valid answer", async (t) => {
  const net = await startNetwork(t, 3);
  const getTime = performance.now.bind(performance);
  net.setFault(holdRequest);
  net.setFault(() => dropConnection(t.mock.method(performance, "now", () => getTime() + 60_000)), [1]);
  await assert.rejects(net.createClient().getLatestRound({ signal: AbortSignal.timeout(19_000) }), { code: "unreachable" });
});

test("a wait for a later round ends if the network ends before it", async (t) => {
  const net = await startNetwork(t, 3);
  const [networkId, signal] = [net.network.network_id, AbortSignal.timeout(30_000)];
  const createClient = () => net.createClient({ retryTimeoutMs: 1000 });
  const output = createClient().followOutputs({ firstRound: 9, allowAnyIssuer: true, signal }).next();
  const lookup = createClient().waitForPublication({ networkId, id: `9-${"11".repeat(32)}` }, { signal });
  let pollCount = 0;
  await new Promise((resolve) => net.setFault(limitToPaths(/rounds\/9\?wait/, () => {
    if (++pollCount === 2) resolve();
    return holdRequest();
  })));
  await (await net.startSuccessor()).publishRound(["new"]);
  assert.deepEqual(await Promise.all([output.then(({ value }) => decodePayload(value)), lookup.then(({ status }) => status)]), ["new", "expired"]);
});

test("a cursor after the network's last round is refused", async (t) => {
  const { net } = await startEndedNetwork(t);
  const outputs = net.createClient().followOutputs({ after: `${net.network.network_id}:9:0:${"11".repeat(32)}`, allowAnyIssuer: true });
  await assert.rejects(outputs.next(), /round 9, but the network ended before it/);
});
