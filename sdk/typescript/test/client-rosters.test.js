// "Proving a roster" in docs/spec-rosters.md.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ForkError, Issuer } from "../dist/index.js";
import { createNativeVerifier, FileStore } from "../dist/node/index.js";
import { abandonNetwork, SqlOutbox, wrapSqlite } from "../dist/payout/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { settleRounds } from "./support/books.js";
import { petrelPath } from "./support/cluster.js";
import { recordPayments, sqlite, sqliteSkipReason } from "./support/ledger.js";
import {
  advanceClock, createTemporaryDirectory, decodePayload, dropConnection, editResponse, encodePayload, limitToPaths, NEW_OPERATOR as NEW,
  refuseWith, startRotatingNetwork,
} from "./support/network.js";
import { runVerifier } from "./support/transcripts.js";

const fetchAmendments = async (url) => (await fetch(`${url}/v1/amendments`)).json();

/** Returns a network whose open round is the last label of its first roster. */
async function startBeforeChange(t, members, threshold) {
  const net = await startRotatingNetwork(t);
  const { firstLabel, operators } = await net.changeRoster(members, threshold);
  await net.publishRoundsUntil(firstLabel - 2);
  advanceClock(t, net, firstLabel - 2);
  return { net, firstLabel, operators };
}

async function createSubmission(net, text, label) {
  const client = net.createClient();
  await client.refreshConfiguration();
  return client.authorize(client.encrypt(encodePayload(text), label), net.issuerKey, label);
}

for (const [description, members, threshold] of [
  ["one replaced", [1, NEW, 3], 2],
  ["grown and renumbered", [3, NEW, 2, NEW, NEW], 3],
  ["a supermajority", [2, 3, 1, NEW], 4],
  ["all replaced", [NEW, NEW, NEW], 2],
]) {
  test(`each call of a new client crosses a roster change: ${description}`, async (t) => {
    const { net, firstLabel } = await startBeforeChange(t, members, threshold);
    const { createClient, network: { network_id: networkId } } = net;
    const [last, late] = await Promise.all(["last", "late"].map((text) => createSubmission(net, text, firstLabel - 1)));
    const store = new FileStore(await createTemporaryDirectory(t));
    const saved = await createClient().encryptOnce(store, "saved", encodePayload("saved"), { label: firstLabel });
    await createClient().submit(last);
    // The new roster refuses its first label until the last round of the old one is published.
    const inFlight = saved.submit({ authorize: (unsigned) => new Issuer(createClient(), net.issuerKey).authorize(unsigned) });
    const publication = createClient().waitForPublication(saved);
    await net.publishRound();
    await inFlight;

    const batch = await Promise.all(["a", "b"].map((text) => createSubmission(net, text, firstLabel)));
    const sender = createClient();
    const [receipt] = await Promise.all(batch.map((submission) => sender.submit(submission)));
    assert.deepEqual(sender.verifyReceipt(receipt), receipt);
    assert.throws(() => createClient().verifyReceipt(receipt), { name: "VerificationError" });
    await assert.rejects(createClient().submit(late), { code: "expired" });

    const header = await net.publishRound();
    advanceClock(t, net, firstLabel);
    assert.equal((await publication).round, firstLabel);
    for (const [submission, status] of [[last, "published"], [late, "expired"], [batch[0], "published"]]) {
      assert.equal((await createClient().lookup({ networkId, id: sender.getSubmissionId(submission) })).status, status);
    }
    for (const method of ["getRound", "waitForRound"]) assert.equal((await createClient()[method](firstLabel)).header_hash, header.header_hash);
    assert.equal((await createClient().getLatestRound()).header_hash, header.header_hash);
    for (const verifyRound of [createRoundVerifier({ threadCount: 1 }), createNativeVerifier({ executable: petrelPath })]) {
      const texts = [];
      for await (const output of createClient().followOutputs({ firstRound: firstLabel - 1, verifyRound })) {
        if (texts.push(decodePayload(output)) === 4) break;
      }
      assert.deepEqual(texts, ["last", "a", "b", "saved"]);
    }
  });
}

test("a self-certified roster is refused", async (t) => {
  const { net, firstLabel } = await startBeforeChange(t, [1, 2, NEW], 2);
  await net.publishRoundsUntil(firstLabel);
  const { header: { signatures } } = await fetchAmendments(net.directUrls[0]);
  for (const editDocument of [
    (document) => delete document.rosters,
    ({ rosters }) => (rosters[0].header.signatures = signatures),
    ({ rosters }) => (rosters[0].roster.operators[2].api_url = "http://127.0.0.1:1"),
  ]) {
    net.setFault(limitToPaths(/amendments/, editResponse(editDocument)), [1, 2]);
    net.setFault(dropConnection, [3]);
    const client = net.createClient();
    await assert.rejects(client.getRound(firstLabel), { code: "invalid_response" });
    assert.equal(client.configuration.network.roster_chain, undefined);
  }
});

test("a retired roster cannot rewind a client", async (t) => {
  const { net, firstLabel, operators } = await startBeforeChange(t, [NEW, NEW, NEW], 2);
  await net.publishRoundsUntil(firstLabel + 1);
  const [warnings, rosterStore] = [[], new FileStore(await createTemporaryDirectory(t))];
  const restartClient = () => net.createClient({ rosterStore, onRetry: (error) => warnings.push(error) });
  await restartClient().refreshConfiguration();
  const genuine = await fetchAmendments(operators[0].api_url);

  // The thief has every key and address of the first roster.
  const forgeHistory = async (publishRounds) => {
    await publishRounds(await net.forkNetwork([1, 2, 3]));
    return fetchAmendments(net.directUrls[0]);
  };
  const closing = await forgeHistory((fork) => fork.publishRound([{ final_round: 5, successor: "11".repeat(32) }]));
  const continued = await forgeHistory(async (fork) => {
    for (let round = 1; round <= firstLabel + 5; round++) await fork.publishRound();
  });
  const conflicting = await forgeHistory((fork) => fork.changeRoster([1, 2, NEW], 2));

  const client = restartClient();
  await client.getRound(1); // It reads the store.
  client.adoptAmendments(closing);
  assert.equal(client.configuration.getSettings(Infinity).final_round, 0);
  assert.throws(() => client.adoptAmendments(continued), /roster_id is absent/);
  assert.equal((await client.getLatestRound()).header_hash, genuine.header.header_hash);
  assert.throws(() => client.adoptAmendments(conflicting), ForkError);
  await assert.rejects(client.waitForRound(firstLabel), ForkError);
  assert.equal((await restartClient().getLatestRound()).header_hash, genuine.header.header_hash);
  assert.deepEqual(warnings, []);

  const deceived = net.createClient();
  deceived.adoptAmendments(continued);
  deceived.adoptAmendments(genuine);
  await assert.rejects(deceived.waitForRound(firstLabel), ForkError);
  // Its keys and its successor can be the thief's.
  assert.throws(() => deceived.encrypt(encodePayload("secret"), firstLabel), ForkError);
  await assert.rejects(deceived.findOpenNetwork(), ForkError);
});

test("a client that knows only the chain encrypts under no key of the retired roster", async (t) => {
  const { net, firstLabel } = await startBeforeChange(t, [2, 3, 1], 2);
  await net.publishRoundsUntil(firstLabel - 1);
  const [client, { rosters }] = [net.createClient(), await fetchAmendments(net.directUrls[0])];
  client.adoptAmendments({ rosters });
  const encryptPayload = () => client.encrypt(encodePayload("secret"), firstLabel);
  assert.throws(encryptPayload, /no operator has served the key/);

  // The second history has the same next roster and first label, with another key.
  const fork = await net.forkNetwork([1, 2, 3]);
  await fork.changeRoster([2, 3, 1], 2);
  for (let round = 3; round < firstLabel; round++) await fork.publishRound();
  const forged = await fetchAmendments(net.directUrls[0]);
  assert.equal(forged.header.next_roster_id, rosters[0].header.next_roster_id);
  assert.throws(() => client.adoptAmendments(forged), ForkError);
  assert.throws(encryptPayload, /no operator has served the key/);
});

test("a device finds the present operators by the store of encryptOnce, or by shipped amendments", async (t) => {
  const { net, firstLabel, operators } = await startBeforeChange(t, [NEW, NEW, NEW], 2);
  const store = new FileStore(await createTemporaryDirectory(t));
  await net.createClient().encryptOnce(store, "first", encodePayload("first"), { label: firstLabel - 1 });
  await net.publishRoundsUntil(firstLabel);
  advanceClock(t, net, firstLabel);
  net.setFault(dropConnection);
  const saved = await net.createClient().encryptOnce(store, "second", encodePayload("second"), { label: firstLabel + 1 });
  const backEnd = net.createClient();
  backEnd.adoptAmendments(await fetchAmendments(operators[0].api_url));
  const receipt = await saved.submit({ authorize: (unsigned) => new Issuer(backEnd, net.issuerKey).authorize(unsigned) });
  await net.publishRound();

  const directory = await createTemporaryDirectory(t);
  const files = { network: net.network, receipts: receipt, amendments: await fetchAmendments(operators[0].api_url) };
  const flags = Object.entries(files).flatMap(([name, content]) => {
    writeFileSync(join(directory, name), JSON.stringify(content));
    return [`--${name}`, join(directory, name)];
  });
  const transcriptUrl = `${operators[0].api_url}/v1/rounds/${firstLabel + 1}/transcript`;
  for (const selection of [[...flags, "--from", `${firstLabel - 1}`], [...flags.slice(0, 4), "--transcript", transcriptUrl]]) {
    assert.match(JSON.stringify(await runVerifier(selection)), /receipts honoured: 1 of 1/);
  }
});

test("the loop pays and refunds once across a roster change, and the network can then be abandoned", { skip: sqliteSkipReason }, async (t) => {
  const { net, firstLabel } = await startBeforeChange(t, [3, NEW, NEW], 2);
  const database = wrapSqlite(new sqlite.DatabaseSync(":memory:"));
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const [store, verifyRound] = [await SqlOutbox.open(database), createRoundVerifier({ threadCount: 1 })];
  async function sendWithdrawal(account, label) {
    const [client, signed] = [net.createClient(), await createSubmission(net, account, label)];
    await store.addCharge({ networkId: net.network.network_id, id: client.getSubmissionId(signed), account }, async () => {});
    await client.submit(signed);
  }
  await sendWithdrawal("last", firstLabel - 1);
  await net.publishRound();
  await settleRounds(net.createClient(), store, firstLabel - 1, { verifyRound });
  await assert.rejects(sendWithdrawal("late", firstLabel - 1), { code: "expired" });
  await sendWithdrawal("first", firstLabel);
  await net.publishRound();
  net.setFault(dropConnection, [1, 2]);
  await settleRounds(net.createClient(), store, firstLabel, { verifyRound });
  await sendWithdrawal("abandoned", firstLabel + 1);

  await assert.rejects(abandonNetwork(store, net.createClient()), { code: "still_publishing" });
  net.setFault(dropConnection);
  await abandonNetwork(store, net.createClient());
  await store.payDue(recordPayments);
  const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
  assert.deepEqual(rows.map(({ entry }) => entry).sort(), ["pay first", "pay last", "refund abandoned", "refund late"]);
});

test("a refresh is retried while all operators recover from their restart", async (t) => {
  const net = await startRotatingNetwork(t);
  net.setFault(refuseWith(503, "recovering"));
  await assert.rejects(net.createClient({ retryTimeoutMs: 1 }).refreshConfiguration(), { code: "recovering" });
  setTimeout(() => net.setFault(undefined), 500);
  await net.createClient({ retryTimeoutMs: 60_000 }).refreshConfiguration();
});
