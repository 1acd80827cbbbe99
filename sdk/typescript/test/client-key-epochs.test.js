// "The key of a label" in docs/spec-key-epochs.md.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Issuer } from "../dist/index.js";
import { FileStore, NativeIssuer, ThreadedIssuer } from "../dist/node/index.js";
import { createRoundVerifier, verifyEvidence } from "../dist/verify/index.js";
import { petrelPath } from "./support/cluster.js";
import {
  advanceClock, createTemporaryDirectory, decodePayload, dropConnection, editResponse, encodePayload, limitToPaths,
  startNetwork, startRotatingNetwork,
} from "./support/network.js";

/** Returns a network whose open round is the last label of its first key. */
async function startBeforeRotation(t) {
  const net = await startRotatingNetwork(t);
  const firstLabel = await net.adoptKey();
  await net.publishRoundsUntil(firstLabel - 2);
  advanceClock(t, net, firstLabel - 2);
  return { net, firstLabel };
}

const editAmendments = (editDocument) => limitToPaths(/amendments/, editResponse(editDocument));

test("a client with only the network file submits, reads and verifies under three keys", async (t) => {
  const { net, firstLabel } = await startBeforeRotation(t);
  const store = new FileStore(await createTemporaryDirectory(t));
  const verifyRound = createRoundVerifier({ threadCount: 1 });
  async function publishPayload(label, options) {
    const client = net.createClient();
    const saved = await client.encryptOnce(store, `${label}`, encodePayload(`${label}`), options);
    await saved.submit({ authorize: (unsigned) => new Issuer(net.createClient(), net.issuerKey).authorize(unsigned) });
    await net.publishRound();
    const { round, header } = await client.waitForPublication(saved);
    assert.deepEqual([round, (await client.getOutputs(header)).map(decodePayload)], [label, [`${label}`]]);
    await verifyRound(client, header, {});
    advanceClock(t, net, label);
    return header.key_id;
  }
  const keyIds = [await publishPayload(firstLabel - 1), await publishPayload(firstLabel)];
  const thirdLabel = await net.adoptKey();
  await net.publishRoundsUntil(thirdLabel - 1);
  advanceClock(t, net, thirdLabel - 1);
  keyIds.push(await publishPayload(thirdLabel, { label: thirdLabel }));
  assert.equal(keyIds[0], net.network.network_id);
  assert.equal(new Set(keyIds).size, 3);
});

for (const IssuerClass of [Issuer, ThreadedIssuer, NativeIssuer]) {
  test(`${IssuerClass.name} checks concurrent submissions for the key of each label`, async (t) => {
    const { net, firstLabel } = await startBeforeRotation(t);
    const issuer = new IssuerClass(net.createClient(), net.issuerKey, { executable: petrelPath, threadCount: 1 });
    t.after(() => issuer.close?.());
    const client = net.createClient();
    const stale = client.encrypt(encodePayload("stale"), firstLabel);
    await client.refreshConfiguration();
    const valid = [firstLabel - 1, firstLabel].map((label) => client.encrypt(encodePayload("valid"), label));
    const results = await Promise.allSettled([...valid, stale].map((unsigned) => issuer.authorize(unsigned)));
    assert.deepEqual(results.map(({ reason }) => reason?.name), [undefined, undefined, "VerificationError"]);
    for (const { value } of results.slice(0, 2)) await client.submit(value);
    assert.throws(() => client.authorize(stale, net.issuerKey), /proof is false for key/);
  });
}

test("a client takes commitments only for a key that its highest header names", async (t) => {
  const { net, firstLabel } = await startBeforeRotation(t);
  const { net: other } = await startBeforeRotation(t);
  const { keys: otherKeys } = await (await fetch(`${other.directUrls[0]}/v1/amendments`)).json();
  const client = net.createClient();
  const encrypt = () => client.encrypt(encodePayload("a"), firstLabel);
  for (const keys of [undefined, otherKeys]) {
    net.setFault(editAmendments((document) => (document.keys = keys)));
    await client.refreshConfiguration();
    assert.throws(encrypt, /no operator has served the key of label 17/);
  }
  // The header is no newer than the known one.
  net.setFault(undefined, [3]);
  net.setFault(limitToPaths(/amendments/, () => new Response("", { status: 500 })), [1, 2]);
  await client.refreshConfiguration();
  await client.submit(client.authorize(encrypt(), net.issuerKey));
});

test("a header with an altered key ID is refused, and an older header restores no replaced key", async (t) => {
  const { net, firstLabel } = await startBeforeRotation(t);
  const olderDocument = await (await fetch(`${net.directUrls[0]}/v1/amendments`)).json();
  const client = net.createClient();
  net.setFault(editAmendments(({ header }) => (header.next_key_id = "11".repeat(32))));
  await assert.rejects(client.refreshConfiguration(), /header_hash/);

  net.setFault(undefined);
  await net.publishRoundsUntil(firstLabel);
  const thirdLabel = await net.adoptKey();
  await net.publishRoundsUntil(thirdLabel);
  await client.refreshConfiguration();
  const scope = client.getProofScope(thirdLabel);
  net.setFault(limitToPaths(/amendments/, () => Response.json(olderDocument)));
  await client.refreshConfiguration();
  assert.deepEqual(client.getProofScope(thirdLabel), scope);
  assert.throws(() => client.encrypt(encodePayload("a"), thirdLabel - 1), /the key of label 33 was replaced at label 34/);
});

test("a client without a header encrypts and saves nothing for a label after the first epoch", async (t) => {
  const net = await startRotatingNetwork(t);
  net.setFault(dropConnection);
  const [client, store] = [net.createClient(), new FileStore(await createTemporaryDirectory(t))];
  client.encrypt(encodePayload("a"), 20);
  await assert.rejects(client.encryptOnce(store, "a", encodePayload("a"), { label: 21 }), /scheduled to be replaced/);
  assert.equal(await store.getRecord("submission/a"), undefined);
});

test("without key epochs, a parsed network and header have no member that release 0.4.0 lacks", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound();
  const names = [net.network, await net.createClient().getRound(1)].flatMap(Object.keys);
  assert.deepEqual(names.filter((name) => name.includes("key")), []);
});

test("a refreshed configuration proves the first key of evidence for 16 more rounds", async (t) => {
  const net = await startNetwork(t, 3);
  await net.publishRound();
  const client = net.createClient();
  await client.refreshConfiguration();
  const verifyAt = (round) =>
    verifyEvidence(net.network, { version: 1, kind: "invalid_batch", round, operator: 1 }, "", client.configuration);
  await assert.rejects(verifyAt(17), /the number of batches/);
  await assert.rejects(verifyAt(18), /the key of label 18 is unknown.* up to round 1, expected 2/);
});
