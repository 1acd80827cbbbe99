// Lookups and followers in a chain of networks.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createRoundVerifier } from "../dist/verify/index.js";
import { decodePayload, dropConnection, limitToPaths, refuseWith, shiftDeviceClock, startNetwork } from "./support/network.js";

test("a lookup gives the outcome in the named network, with the file of any network of the chain", async (t) => {
  const networks = [await startNetwork(t, 3)];
  const references = [];
  for (const net of networks) {
    const { submission_id: id } = await net.createClient().submit(net.createSubmission("a"));
    references.push({ networkId: net.network.network_id, id });
    await net.publishRound();
    if (networks.length < 3) networks.push(await net.startSuccessor());
  }
  const newest = networks[2];
  const pending = { networkId: newest.network.network_id, id: `2-${"ab".repeat(32)}` };
  for (const net of networks) {
    const lookUp = async (reference) => (await net.createClient().lookup(reference)).status;
    assert.deepEqual(await Promise.all([...references, pending].map(lookUp)), ["published", "published", "published", "pending"]);
    await assert.rejects(lookUp({ ...references[0], networkId: "ab".repeat(32) }), { name: "SuccessorError" });
  }
});

test("nothing is pending in a network whose URLs are reused", async (t) => {
  const net = await startNetwork(t, 3);
  const { submission_id: id } = await net.createClient().submit(net.createSubmission("a"));
  const successor = await net.startSuccessor();
  net.setFault(({ path }) => fetch(successor.directUrls[0] + path));
  await assert.rejects(net.createClient({ retryTimeoutMs: 0 }).lookup({ networkId: net.network.network_id, id }), { name: "RequestError" });
});

test("followers stop by default at an issuer that an amendment or a successor adds", async (t) => {
  const net = await startNetwork(t, 3);
  const addedIssuer = net.network.operators[0].identity_key;
  await net.publishRound(["real"], [{ add_issuers: [addedIssuer] }]);
  await net.publishRound([], [{ revoke_issuers: [addedIssuer] }]);
  for (const texts of [[], ["label 4"], []]) await net.publishRound(texts);
  const successor = await net.startSuccessor();
  await successor.publishRound(["successor"]);
  const readOutput = async (options, clientOptions) => decodePayload((await net.createClient(clientOptions).followOutputs(options).next()).value);
  assert.equal(await readOutput({}), "real");
  for (const options of [{ firstRound: 2 }, { firstRound: 5 }, { firstRound: 2, verifyRound: createRoundVerifier({ threadCount: 1 }) }]) {
    await assert.rejects(readOutput(options), { name: "UntrustedIssuerError" });
  }
  await assert.rejects(net.createClient().followRounds({ firstRound: 4 }).next(), { name: "UntrustedIssuerError", message: new RegExp(addedIssuer) });
  assert.equal(await readOutput({ firstRound: 2, allowAnyIssuer: true }), "label 4");
  assert.equal(await readOutput({ firstRound: 2, trustedIssuers: [...net.network.issuers, addedIssuer] }), "label 4");
  assert.equal(await readOutput({ firstRound: 5 }, { successors: [successor.network] }), "successor");
});

test("a slow clock keeps no follower at a stale operator", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound();
  shiftDeviceClock(t, -86_400_000);
  net.setFault(limitToPaths(/rounds/, refuseWith(404, "not_found")), [1]);
  assert.equal((await net.createClient({ retryTimeoutMs: 1000 }).waitForRound(1, { signal: AbortSignal.timeout(19_000) })).round, 1);
});

test("the operators' clocks, not the device's, decide whether a successor is ruled out", async (t) => {
  const net = await startNetwork(t, 3);
  const findNetwork = () => net.createClient().findNetwork("ab".repeat(32));
  shiftDeviceClock(t, 86_400_000);
  await assert.rejects(findNetwork(), { code: "no_successor" });
  shiftDeviceClock(t, 0);
  net.setClockOffset(86_400_000);
  await assert.rejects(findNetwork(), { code: "successor_unavailable" });
});

test("a port that fetch blocks is named as the cause", async (t) => {
  const { network, createClient } = await startNetwork(t, 3);
  for (const operator of network.operators) operator.api_url = "http://127.0.0.1:6000";
  await assert.rejects(createClient().getRound(1), { code: "unreachable", message: /fetch refuses the port/ });
});

test("an earlier network is found after the operators have moved", async (t) => {
  const net = await startNetwork(t, 3);
  const { submission_id: id } = await net.createClient().submit(net.createSubmission("a"));
  const successor = await net.startSuccessor();
  await successor.publishRound([], [{ addresses: [1, 2].map((operator) => ({ operator, api_url: successor.directUrls[operator - 1] })) }]);
  for (let round = 2; round <= 4; round++) await successor.publishRound();
  successor.setFault(dropConnection, [1, 2]);
  assert.equal((await successor.createClient().lookup({ networkId: net.network.network_id, id })).status, "published");
});
