import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { FileStore } from "../dist/node/index.js";
import { computeMerkleRoot } from "../dist/protocol/index.js";
import { advanceClock, createTemporaryDirectory, decodePayload, dropConnection, encodePayload, holdRequest, limitToPaths, refuseWith, startNetwork } from "./support/network.js";

/** Returns the next `count` outputs as "ROUND:INDEX TEXT". */
async function readOutputs(outputs, count) {
  const lines = [];
  while (lines.length < count) {
    const { value } = await outputs.next();
    lines.push(`${value.round}:${value.index} ${decodePayload(value)}`);
  }
  return lines;
}

test("lookup reports only what a proof shows", async (t) => {
  const net = await startNetwork(t);
  const client = net.createClient();
  const networkId = net.network.network_id;
  const sent = { networkId, id: (await client.submit(net.createSubmission("a"))).submission_id };
  const unsent = { networkId, id: client.getSubmissionId(net.createSubmission("b")) };
  assert.deepEqual(await client.lookup(sent), { status: "pending" });
  await assert.rejects(client.getRound(1), { code: "not_found" });
  const [published, expired] = [sent, unsent].map((id) => client.waitForPublication(id));
  await net.publishRound();
  assert.equal((await published).round, 1);
  assert.deepEqual(await client.lookup(unsent), { status: "pending" });
  await net.publishRound();
  assert.equal((await expired).status, "expired");

  const { proof } = await expired;
  for (const falseProof of [undefined, proof, { rounds: proof.rounds.map(({ header }) => ({ header })) }, { rounds: proof.rounds.slice(1) }]) {
    net.setFault(() => Response.json({ submission_id: sent.id, status: "expired", proof: falseProof }));
    await assert.rejects(client.lookup(sent), { code: "invalid_response" });
    net.setFault(undefined, [5]);
    assert.equal((await net.createClient().lookup(sent)).status, "published");
  }
  net.setFault(() => Response.json({ status: "unknown" }), [1, 2]);
  assert.equal((await net.createClient().lookup({ networkId, id: ` ${sent.id.toUpperCase()}\n` })).status, "published");
  await assert.rejects(client.lookup({ networkId, id: "1-../status" }), /the submission ID must be/);
  await assert.rejects(client.lookup(unsent.id), /networkId is missing/);
});

test("an expiry that conflicts with any operator's header is a fork", async (t) => {
  const net = await startNetwork(t, 9);
  const client = net.createClient();
  const sent = { networkId: net.network.network_id, id: (await client.submit(net.createSubmission("a"))).submission_id };
  const published = await net.publishRound();
  const emptyRoot = computeMerkleRoot([]);
  const first = await net.signHeader({ ...published, input_count: 0, input_root: emptyRoot, output_root: emptyRoot });
  const second = await net.signHeader({ ...first, round: 2, previous_header_hash: first.header_hash });
  const expiry = { status: "expired", proof: { rounds: [{ header: first }, { header: second }] } };
  const serveFork = ({ path }) => Response.json({ "/v1/rounds/1": first, "/v1/rounds/2": second }[path] ?? expiry);

  // The only holder of the true header has failed before, answers long after a quorum, and has no round 2.
  net.setFault(dropConnection, [9]);
  await client.refreshConfiguration();
  net.setFault(serveFork);
  net.setFault(({ forward }) => waitForDelay(800).then(() => forward()), [9]);
  const assertFork = (method) => assert.rejects(client[method](sent), { name: "ForkError", first, second: published });
  await Promise.all(["lookup", "waitForPublication"].map(assertFork));

  // Neither a header without a quorum's signatures nor a frozen operator blocks a refund.
  net.setFault(() => Response.json({ ...published, signatures: published.signatures.slice(0, 4) }), [9]);
  await assertFork("lookup"); // The first client remembers the fork.
  net.setFault(holdRequest, [8]);
  assert.deepEqual((await net.createClient().lookup(sent, { signal: AbortSignal.timeout(15_000) })).headers, [first, second]);
});

test("followRounds yields every header, and links the first one to its cursor", async (t) => {
  const net = await startNetwork(t, 3);
  const headers = [await net.publishRound(["a"], [{ final_round: 4 }])];
  while (headers.length < 5) headers.push(await net.publishRound());
  const listRounds = async (options) => {
    const rounds = [];
    for await (const { header, outputs } of net.createClient().followRounds(options)) rounds.push([header.round, ...outputs.map(decodePayload)]);
    return rounds;
  };
  assert.deepEqual(await listRounds(), [[1, "a"], [2], [3], [4], [5]]);
  assert.deepEqual(await listRounds({ after: headers[3] }), [[5]]);
  await assert.rejects(listRounds({ after: await net.signHeader({ ...headers[1], output_root: "ab".repeat(32) }) }), { name: "ForkError" });
});

test("getInputIds returns the IDs that the header commits to", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const receipts = await Promise.all(["a", "b"].map((text) => client.submit(net.createSubmission(text))));
  const header = await net.publishRound();
  assert.deepEqual(await client.getInputIds(header), receipts.map((receipt) => receipt.submission_id).sort());
  net.setFault(() => new Response(new Uint8Array(80)));
  await assert.rejects(client.getInputIds(header), { code: "invalid_response", message: /root of the inputs/ });
});

test("getInputIds refuses a signed list that is not strictly ascending", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(["a", "b"]);
  for (const rows of [[2, 1], [1, 1]].map((values) => values.map((value) => Buffer.alloc(40, value)))) {
    net.setFault(() => new Response(Buffer.concat(rows)));
    await assert.rejects(net.createClient().getInputIds({ ...header, input_root: computeMerkleRoot(rows) }), /not strictly ascending/);
  }
});

test("altered outputs and the header of another round are refused", async (t) => {
  const net = await startNetwork(t);
  const header = await net.publishRound(["a", "b"]);
  await net.publishRound();
  for (const [texts, message] of [["ax", /root of the outputs/], ["ba", /root of the outputs/], ["a", /size of the outputs/], ["abb", /exceeds 512 bytes/]]) {
    net.setFault(() => new Response(Buffer.concat([...texts].map(encodePayload))));
    await assert.rejects(net.createClient().getOutputs(header), { code: "invalid_response", message });
    net.setFault(undefined, [5]);
    assert.deepEqual((await net.createClient().getOutputs(header)).map(decodePayload), ["a", "b"]);
  }
  net.setFault(() => Response.json(header));
  await assert.rejects(net.createClient().getRound(2), { code: "invalid_response", message: /round is 1, expected 2/ });
});

test("followOutputs waits out an outage and resumes after any output", async (t) => {
  const net = await startNetwork(t);
  await net.publishRound(["b", "a", "a"]);
  await net.publishRound();
  const onRetry = t.mock.fn(() => net.setFault(undefined, [4]));
  const outputs = net.createClient({ onRetry }).followOutputs();
  const expected = ["1:0 a", "1:1 a", "1:2 b", "3:0 c"];
  assert.deepEqual(await readOutputs(outputs, 3), expected.slice(0, 3));
  net.setFault(dropConnection);
  const [{ value }] = await Promise.all([outputs.next(), net.publishRound(["c"])]);
  assert.equal(value.id, `${net.network.network_id}:3:0`);
  assert.equal(onRetry.mock.calls[0].arguments[0].code, "unreachable");

  const followAfter = (after) => net.createClient().followOutputs({ after, allowMissingHeaderHash: true });
  for (const index of [0, 1, 2]) {
    assert.deepEqual(await readOutputs(followAfter(`${net.network.network_id}:1:${index}`), 3 - index), expected.slice(index + 1));
  }
  assert.deepEqual(await readOutputs(net.createClient().followOutputs({ firstRound: 2 }), 1), ["3:0 c"]);
  for (const after of ["", "1:0"]) await assert.rejects(followAfter(after).next(), /expected an output's id: NETWORK_ID:ROUND:INDEX/);
  await assert.rejects(followAfter(`${"ab".repeat(32)}:1:0`).next(), { code: "no_successor" });
  await assert.rejects(net.createClient().followOutputs({ firstRound: 4, signal: AbortSignal.timeout(300) }).next(), { name: "TimeoutError" });
});

test("followOutputs stops on a fork", async (t) => {
  const net = await startNetwork(t);
  await net.publishRound(["a"]);
  const forked = await net.signHeader({ ...(await net.publishRound(["b"])), previous_header_hash: "ab".repeat(32) });
  for (const [operators, conflictingRound] of [[[1], 2], [[1, 2, 3, 4, 5], 1]]) {
    net.setFault(limitToPaths(/rounds\/2/, () => Response.json(forked)), operators);
    const outputs = net.createClient().followOutputs();
    assert.deepEqual(await readOutputs(outputs, 1), ["1:0 a"]);
    await assert.rejects(outputs.next(), { name: "ForkError", message: new RegExp(`round 2 conflicts with .* round ${conflictingRound}$`) });
  }
});

test("an amended address applies three rounds after its adoption", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const outputs = client.followOutputs();
  await net.publishRound(["a"]);
  await outputs.next();
  await net.publishRound(["b"], [{ addresses: [{ operator: 1, api_url: net.directUrls[0] }] }]);
  const omitAmendments = async ({ forward }) => Response.json({ ...(await (await forward()).json()), amendments: [] });
  net.setFault(limitToPaths(/amendments/, omitAmendments), [1, 2]);
  await outputs.next();

  net.setFault(dropConnection);
  advanceClock(t, net, 3);
  await assert.rejects(client.getRound(1), { code: "unreachable" });
  t.mock.reset();
  advanceClock(t, net, 4);
  assert.equal((await client.getRound(1)).round, 1);
});

test("a network without a successor ends", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound([], [{ final_round: 4 }]);
  for (const texts of [[], [], ["last"]]) await net.publishRound(texts);
  const outputs = net.createClient().followOutputs();
  assert.deepEqual(await readOutputs(outputs, 1), ["4:0 last"]);
  assert.equal((await outputs.next()).done, true);
  assert.equal((await net.createClient().waitForPublication({ networkId: net.network.network_id, id: `9-${"ab".repeat(32)}` })).status, "expired");
  advanceClock(t, net, 4);
  await assert.rejects(net.createClient().findOpenNetwork(), { code: "no_successor" });
});

test("following and submitting continue on a successor network", async (t) => {
  const net = await startNetwork(t, 3);
  const store = new FileStore(await createTemporaryDirectory(t));
  const getNetworkId = async (key, options) => (await net.createClient(options).encryptOnce(store, key, encodePayload("a"))).networkId;
  assert.equal(await getNetworkId("before"), net.network.network_id);
  await net.publishRound(["old"]);
  const successor = await net.startSuccessor();
  const successorId = successor.network.network_id;
  const { submission_id: id } = await successor.createClient().submit(successor.createSubmission("new 1"));
  await successor.publishRound(["new 2"]);
  for (const method of ["lookup", "waitForPublication"]) assert.equal((await net.createClient()[method]({ networkId: successorId, id })).status, "published");
  assert.deepEqual(await readOutputs(net.createClient().followOutputs({ allowAnyIssuer: true }), 3), ["1:0 old", "1:0 new 1", "1:1 new 2"]);
  assert.deepEqual(await readOutputs(net.createClient().followOutputs({ allowAnyIssuer: true, allowMissingHeaderHash: true, after: `${successorId}:1:0` }), 1), ["1:1 new 2"]);

  advanceClock(t, net, 5);
  assert.equal(await getNetworkId("before"), net.network.network_id);
  assert.equal(await getNetworkId("after"), successorId);

  // successor.network has the right ID, but other addresses than the operators' copy.
  net.setFault(limitToPaths(/successor/, () => Response.json(successor.network)), [1]);
  assert.equal((await net.createClient().findOpenNetwork()).network.operators[0].api_url, successor.directUrls[0]);
  net.setFault(dropConnection, [2]);
  await assert.rejects(getNetworkId("after"), { code: "successor_unavailable" });
  assert.equal(await getNetworkId("after", { successors: [successor.network] }), successorId);
});

test("a published round is found if every long poll is refused", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound();
  net.setFault(limitToPaths(/\?wait=/, refuseWith(429, "overloaded")));
  assert.equal((await net.createClient().waitForRound(1, { signal: AbortSignal.timeout(15_000) })).header_hash, header.header_hash);
});
