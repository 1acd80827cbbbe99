// Wallets, a back end, two payout workers and both verifiers, while operator processes rotate their key or change their roster.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client, parseIssuerKey, parseNetwork, RequestError, VerificationError } from "../dist/index.js";
import { createNativeVerifier, FileStore, NativeIssuer } from "../dist/node/index.js";
import { SqlOutbox, wrapSqlite } from "../dist/payout/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { settleRounds } from "./support/books.js";
import { petrelPath, startCluster } from "./support/cluster.js";
import { addEntry, recordPayments, sqlite, sqliteSkipReason } from "./support/ledger.js";
import { encodePayload } from "./support/network.js";

const WALLET_COUNT = 2;

const testOptions = { skip: sqliteSkipReason, timeout: 300_000 };

test("each withdrawal across a rotation is paid once", testOptions, (t) => checkPayments(t, "next_key_id", async () => {}));

test("each withdrawal across a roster change is paid once", testOptions, async (t) => {
  // The scheduled rotation can be adopted before the roster.
  await checkPayments(t, "next_roster_id", async ({ startNewcomer, approveAmendment }) => {
    // Operator 3 becomes operator 2, and the threshold rises from 2 to 3.
    await approveAmendment("--remove-operator", "1", "--replace-operator", `2=${await startNewcomer()}`,
      "--add-operator", await startNewcomer(), "--add-operator", await startNewcomer());
  });
});

/** Calls `proposeChange` with a new cluster, and pays across the next key of the first header that has `changeField`. */
async function checkPayments(t, changeField, proposeChange) {
  const extraFlags = ["--key-epoch-duration", "20s", "--min-round-size", "1"];
  const cluster = await startCluster({ operatorCount: 3, roundDuration: "1s", extraFlags });
  t.after(() => cluster.stop());
  await proposeChange(cluster);
  const network = parseNetwork(cluster.networkText);
  const issuerKey = parseIssuerKey(readFileSync(cluster.issuerKeyPath, "utf8"));
  const issuer = new NativeIssuer(new Client(network), issuerKey, { executable: petrelPath });
  t.after(() => issuer.close());
  const database = wrapSqlite(new sqlite.DatabaseSync(":memory:"));
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const [store, savedSubmissions] = [await SqlOutbox.open(database), new FileStore(join(cluster.directory, "saved"))];
  const [expectedEntries, paidKeyIds] = [[], new Set()];

  /** Charges, sends and awaits one submission, on a client that has only the network file. */
  async function sendAttempt(account, options, beforeSubmit) {
    const client = new Client(network);
    const saved = await client.encryptOnce(savedSubmissions, account, encodePayload(account), options);
    let isCharged = false;
    async function authorize(unsigned) {
      // With a label, the submission is authorized long before its round.
      const signed = await (options ? client.authorize(unsigned, issuerKey, options.label) : issuer.authorize(unsigned));
      const charge = { networkId: saved.networkId, id: saved.id, account };
      await store.addCharge(charge, (query) => addEntry(query, `debit ${account}`));
      isCharged = true;
      await beforeSubmit?.();
      return signed;
    }
    const receipt = await saved.submit({ authorize }).catch((error) => {
      const isLate = error instanceof RequestError ? error.code === "expired" : /submission label is/.test(error.message);
      if (!isLate) throw error;
    });
    const { status, header } = await client.waitForPublication(saved);
    if (receipt) assert.equal(status, "published");
    if (header) paidKeyIds.add(header.key_id);
    if (isCharged) expectedEntries.push(`debit ${account}`, `${header ? "pay" : "refund"} ${account}`);
    return status;
  }

  const observer = new Client(network);
  let header = await observer.waitForRound(1);
  while (!header[changeField]) header = await observer.waitForRound(header.round + 1);
  const firstLabel = header.next_key_first_label;
  const lateAttempt = sendAttempt("late", { label: firstLabel - 1 }, () => observer.waitForRound(firstLabel - 1));
  async function runWallet(_, wallet) {
    for (let attempt = 0; !paidKeyIds.has(header.next_key_id); attempt++) await sendAttempt(`${wallet}/${attempt}`);
  }
  const [lateStatus] = await Promise.all([lateAttempt, ...Array.from({ length: WALLET_COUNT }, runWallet)]);
  assert.equal(lateStatus, "expired");
  assert.ok(paidKeyIds.has(header.key_id));
  // The network file shows only the scheduled end of its key, and a roster change can come before that.
  await observer.waitForRound(network.key_epoch_duration_seconds / network.round_duration_seconds);
  assert.throws(() => new Client(network).encrypt(encodePayload("stale")), VerificationError);

  const lastRound = observer.getOpenRound() + 1;
  await settleRounds(new Client(network), store, lastRound, { verifyRound: createRoundVerifier({ threadCount: 1 }) });
  await store.payDue(recordPayments);
  const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
  assert.deepEqual(rows.map(({ entry }) => entry).sort(), expectedEntries.sort());

  const otherStore = await SqlOutbox.open(wrapSqlite(new sqlite.DatabaseSync(":memory:")));
  const verifyRound = createNativeVerifier({ executable: petrelPath });
  await settleRounds(new Client(network), otherStore, lastRound, { verifyRound, allowUnchargedInputs: true });
}
