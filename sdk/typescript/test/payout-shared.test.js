// Go's examples/ledger and this package take turns on one store.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { abandonNetwork, SqlOutbox, wrapSqlite } from "../dist/payout/index.js";
import { countRows, generateIds, replaceMethods, settleRounds } from "./support/books.js";
import { repositoryDirectory } from "./support/cluster.js";
import { sqlite, sqliteSkipReason } from "./support/ledger.js";
import { createTemporaryDirectory, encodePayload, startNetwork } from "./support/network.js";

const formatRecipient = ({ payload }) => Buffer.from(payload).toString("hex", 0, 20);

async function addEntries(query, accounts, coins) {
  await query("INSERT INTO entries SELECT value, $2 FROM json_each($1)", [JSON.stringify(accounts), coins]);
}

function makePayments(query, { outputs, refunds }) {
  return addEntries(query, [...outputs.map(formatRecipient), ...refunds.map(({ account }) => account)], 1);
}

test("a store that both SDKs share", { skip: sqliteSkipReason }, async (t) => {
  const program = join(await createTemporaryDirectory(t), "ledger");
  await promisify(execFile)("go", ["build", "-o", program, "./examples/ledger"], { cwd: repositoryDirectory });

  /** Round 2 publishes a charge of Go and 1,001 of TypeScript. One more charge expires. */
  async function openWallet(t) {
    const [net, cwd] = [await startNetwork(t, 3), await createTemporaryDirectory(t)];
    const networkId = net.network.network_id;
    await writeFile(join(cwd, "network.json"), JSON.stringify(net.network));
    await writeFile(join(cwd, "issuer.key"), net.issuerKeyText);
    const runGo = (commandArguments, input = "") => {
      const run = promisify(execFile)(program, commandArguments, { cwd });
      run.child.stdin.end(input);
      return run;
    };
    await net.publishRound();
    const unsigned = Buffer.from(net.createClient().encrypt(encodePayload("carol"), 1)).toString("hex");
    const signed = Buffer.from((await runGo(["charge"], `zoë ${networkId} ${unsigned}`)).stdout.trim(), "hex");
    const { submission_id } = await net.createClient().submit(signed);
    const connection = new sqlite.DatabaseSync(join(cwd, "ledger.db"));
    const database = wrapSqlite(connection);
    const store = await SqlOutbox.open(database);
    const charger = store.createCharger((query, charges) => addEntries(query, charges.map(({ account }) => account), -1));
    const charges = (await net.addSubmissions(1001, 1)).map((id) => ({ id, account: id }));
    charges.push({ id: generateIds(1, 1)[0], account: "chloé" });
    await Promise.all([...charges, { id: submission_id, account: "zoë" }].map((charge) => charger.addCharge({ networkId, ...charge })));
    const outputs = await net.createClient().getOutputs(await net.publishRound());
    async function expectBalance() {
      const entries = connection.prepare("SELECT coins || ' ' || account AS entry FROM entries").all().map(({ entry }) => entry);
      const debits = ["zoë", ...charges.map(({ account }) => account)].map((account) => `-1 ${account}`);
      assert.deepEqual(entries.sort(), [...debits, "1 chloé", ...outputs.map((output) => `1 ${formatRecipient(output)}`)].sort());
      assert.equal(await countRows(database, "petrel_charges WHERE status = 'published' AND round = 2"), 1002);
    }
    return { net, connection, database, store, runGo, expectBalance };
  }

  await t.test("Go records and pays a round that TypeScript has committed", async (t) => {
    const { net, store, runGo, expectBalance } = await openWallet(t);
    const recordInputs = async () => assert.notEqual((await store.loadCheckpoint())?.header.round, 2, "crash");
    await assert.rejects(settleRounds(net.createClient(), replaceMethods(store, { recordInputs }), 2), /crash/);
    await runGo(["-force", "abandon"]);
    await expectBalance();
  });

  await t.test("TypeScript records and pays a round that Go has committed", async (t) => {
    const { net, connection, database, store, runGo, expectBalance } = await openWallet(t);
    const tables = ["petrel_staged_inputs", "petrel_outbox_ranges"];
    for (const table of tables) {
      connection.exec(`CREATE TRIGGER ${table}_fault AFTER DELETE ON ${table} WHEN OLD.is_committed
        BEGIN SELECT RAISE(ABORT, 'crash'); END`);
    }
    await assert.rejects(runGo(["pay"]), /crash/);
    for (const table of tables) {
      connection.exec(`DROP TRIGGER ${table}_fault`);
      assert.equal(await countRows(database, `${table} WHERE is_committed = 1`), 2);
    }
    await abandonNetwork(store, net.network.network_id);
    await store.payDue(makePayments);
    await expectBalance();
  });
});
