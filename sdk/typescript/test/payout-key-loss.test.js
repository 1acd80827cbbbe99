import assert from "node:assert/strict";
import { test } from "node:test";
import { SqlOutbox, wrapSqlite } from "../dist/payout/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { settleRounds } from "./support/books.js";
import { recordPayments, sqlite, sqliteSkipReason } from "./support/ledger.js";
import { encodePayload, startRotatingNetwork } from "./support/network.js";

test("the loop refunds the receipts of a lost key, and pays under the next", { skip: sqliteSkipReason }, async (t) => {
  const net = await startRotatingNetwork(t);
  const database = wrapSqlite(new sqlite.DatabaseSync(":memory:"));
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const [store, client] = [await SqlOutbox.open(database), net.createClient()];
  async function sendWithdrawal(account, label) {
    const signed = client.authorize(client.encrypt(encodePayload(account), label), net.issuerKey, label);
    const { submission_id: id } = await client.submit(signed);
    await store.addCharge({ networkId: net.network.network_id, id, account }, async () => {});
  }
  await sendWithdrawal("before", 1);
  await net.publishRound();
  await sendWithdrawal("first lost", 2);
  await net.loseKey();
  const firstLabel = await net.adoptKey();
  await client.refreshConfiguration();
  await sendWithdrawal("last lost", firstLabel - 1);
  await sendWithdrawal("after", firstLabel);
  await net.publishRoundsUntil(firstLabel + 1);

  const verifyRound = createRoundVerifier({ threadCount: 1 });
  await settleRounds(net.createClient(), store, firstLabel + 1, { verifyRound });
  await store.payDue(recordPayments);
  const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
  const expectedEntries = ["pay after", "pay before", "refund first lost", "refund last lost"];
  assert.deepEqual(rows.map(({ entry }) => entry).sort(), expectedEntries);
});
