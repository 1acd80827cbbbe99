// Answers that one lying, stale or moved operator must not decide.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Failover } from "../dist/client/failover.js";
import { OperatorError } from "../dist/index.js";
import { Configuration, matchConfiguration } from "../dist/protocol/index.js";
import { advanceClock, dropConnection, editResponse, holdRequest, limitToPaths, refuseWith, startNetwork } from "./support/network.js";

test("an unsigned answer about another network is not taken for amendments", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound([], [{ max_round_size: 1000 }]);
  net.setFault(limitToPaths(/amendments|predecessors/, () => Response.json({ header: { network_id: "00".repeat(32) } })), [1]);
  const client = net.createClient();
  const header = await client.waitForRound(1);
  assert.equal(client.configuration.computeHash(1), header.configuration_hash);
});

test("a false list of amendments is refused before any is applied", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound();
  const tryAdopt = t.mock.method(Configuration.prototype, "tryAdopt");
  assert.throws(() => matchConfiguration(net.network, header, [{ round: 1, amendment: { version: 1, expiry_round: 9 } }]), /configuration hash of round 1/);
  assert.equal(tryAdopt.mock.callCount(), 0);
});

test("each document has a limit on its bytes and on its values", async (t) => {
  const net = await startNetwork(t, 3);
  const submissions = ["a", "b"].map((text) => net.createSubmission(text));
  const reference = { networkId: net.network.network_id, id: net.createClient().getSubmissionId(submissions[0]) };
  async function assertLimit(maxSize, sendRequest) {
    for (const padding of [" ".repeat(maxSize), Array(maxSize / 16).fill([])]) {
      net.setFault(editResponse((document) => Object.assign(document, { padding })));
      await assert.rejects(sendRequest(net.createClient()), { code: "invalid_response", message: /exceeds \d+ bytes|more than \d+ values/ });
    }
  }
  await assertLimit(64 << 10, (client) => client.submit(submissions[0]));
  await assertLimit(128 << 10, (client) => Promise.all(submissions.map((submission) => client.submit(submission))));
  await net.publishRound();
  for (const sendRequest of [(client) => client.getRound(1), (client) => client.getLatestRound(), (client) => client.fetchOpenRound(), (client) => client.lookup(reference)]) {
    await assertLimit(1 << 20, sendRequest);
  }
  await assertLimit(8 << 20, (client) => client.refreshConfiguration());
});

test("an operator that trickles does not extend a request that a quorum has failed", async (t) => {
  const getTime = performance.now.bind(performance);
  const request = new Failover(3, 2, [1, 2, 3], 0).askAny({ hedgeDelayMs: 1, signal: AbortSignal.timeout(15_000) }, async (operator) => {
    if (operator === 1) await holdRequest();
    if (operator === 3) t.mock.method(performance, "now", () => getTime() + 20_000);
    throw new OperatorError("unreachable", "the connection failed");
  });
  await assert.rejects(request, { name: "RequestError", isTimeout: true });
});

test("a minority or a stalled network rules out neither a later round nor a successor", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound();
  const findSuccessor = () => net.createClient().findNetwork("ab".repeat(32));
  net.setFault(dropConnection, [2, 3]);
  assert.equal((await net.createClient().getLatestRound()).round, 1);
  advanceClock(t, net, 6);
  await assert.rejects(findSuccessor(), { code: "successor_unavailable" });
  await assert.rejects(net.createClient().getLatestRound(), { code: "unreachable", message: /round 2 may be published/ });
  net.setFault(undefined);
  assert.equal((await net.createClient().getLatestRound()).round, 1);
  await assert.rejects(findSuccessor(), { code: "successor_unavailable" });
});

test("a follower finds a branch that publishes each round later", async (t) => {
  const net = await startNetwork(t, 3);
  const first = await net.publishRound();
  const second = await net.signHeader({ ...first, output_root: "ab".repeat(32) });
  await net.publishRound();
  const client = net.createClient();
  net.setFault(refuseWith(404, "not_found"), [3]);
  await client.waitForRound(1);
  net.setFault(({ path }) => (path.endsWith("latest") ? Response.json(second) : refuseWith(404, "not_found")()), [3]);
  net.setFault(dropConnection, [2]); // Without a quorum, the comparison has its longer grace period.
  await assert.rejects(client.waitForRound(2), { name: "ForkError", first, second });
});

test("a fork is found in a branch that is several rounds behind", async (t) => {
  const net = await startNetwork(t, 3);
  const forked = await net.signHeader({ ...(await net.publishRound()), output_root: "ab".repeat(32) });
  for (let round = 2; round <= 4; round++) await net.publishRound();
  net.setFault(({ path }) => (/rounds\/(latest|1)$/.test(path) ? Response.json(forked) : refuseWith(404, "not_found")()), [3]);
  await assert.rejects(net.createClient().lookup({ networkId: forked.network_id, id: `3-${"11".repeat(32)}` }), { name: "ForkError" });
  net.setFault(dropConnection, [2]); // Without a quorum, the comparison has its longer grace period.
  await assert.rejects(net.createClient().waitForRound(3), { name: "ForkError" });
});

test("followOutputs refuses a cursor of another branch", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound(["a", "b"]);
  await net.publishRound(["c"]);
  const readNext = async (after, options) => (await net.createClient().followOutputs({ after, ...options }).next()).value;
  const { id, headerHash } = await readNext();
  await assert.rejects(readNext(id), /without the header hash/);
  await assert.rejects(readNext(id.replace(/0$/, "2"), { allowMissingHeaderHash: true }), /names output 2 of round 1, which has 2 outputs/);
  assert.equal((await readNext(`${id}:${headerHash}`)).index, 1);
  await assert.rejects(readNext(`${id}:${"ab".repeat(32)}`), /names header/);
});

test("a client follows a correction of all addresses, also with a slow clock", async (t) => {
  const net = await startNetwork(t, 3);
  const moveOperators = (urls) => net.publishRound([], [{ addresses: urls.map((api_url, index) => ({ operator: index + 1, api_url })) }]);
  const client = net.createClient({ retryTimeoutMs: 1000 });
  await moveOperators(net.directUrls.map((url) => `${url}/mistaken`));
  for (let round = 2; round <= 4; round++) await net.publishRound();
  await client.refreshConfiguration();
  await moveOperators(net.directUrls);
  for (let round = 6; round <= 8; round++) await net.publishRound();
  net.setFault(limitToPaths(/rounds/, dropConnection));
  assert.equal((await client.waitForRound(8)).round, 8);
});

test("concurrent waits share one long poll, and end independently", async (t) => {
  const net = await startNetwork(t, 3);
  const [client, controller] = [net.createClient(), new AbortController()];
  const aborted = client.waitForRound(1, controller);
  const waits = Array.from({ length: 15 }, () => client.waitForRound(1));
  controller.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  const header = await net.publishRound();
  assert.deepEqual(await Promise.all(waits), Array(15).fill(header));
  assert.equal(net.proxies[0].requests.filter(({ path }) => path.includes("wait=")).length, 1);
});
