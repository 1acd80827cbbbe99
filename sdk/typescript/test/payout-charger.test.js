import assert from "node:assert/strict";
import { test } from "node:test";
import { SqlStore, wrapSqlite } from "../dist/payout/index.js";
import { countRows, createCharge, expectBooks, generateIds, recordDebits, settleRounds } from "./support/books.js";
import { sqlite, sqliteSkipReason, testOutboxOnEachDatabase } from "./support/ledger.js";

const generateCharges = ({ network }, label, count) => generateIds(label, count).map((id) => createCharge(network.network_id, id));

/** Returns the code or message of each call's error, or "ok". */
async function addAll(charger, charges) {
  const results = await Promise.allSettled(charges.map((charge) => charger.addCharge(charge)));
  return results.map(({ status, reason }) => (status === "fulfilled" ? "ok" : (reason.code ?? reason.message)));
}

testOutboxOnEachDatabase("a charger", {
  async "concurrent calls share transactions, and each has its own result"({ net, store, database }) {
    await net.publishRound();
    await net.publishRound();
    await settleRounds(net.createClient(), store, 2);
    const groupSizes = [];
    const charger = store.createCharger(async (query, charges) => {
      groupSizes.push(charges.length);
      await recordDebits(query, charges.filter(({ fee }) => !fee));
      return new Map(charges.filter(({ fee }) => fee).map(({ account, fee }) => [account, new Error(`cannot pay ${fee}`)]));
    });
    const [accepted, [late], [unfunded]] = [generateCharges(net, 3, 1500), generateCharges(net, 1, 1), generateCharges(net, 3, 1)];
    const others = [late, { ...unfunded, withdrawalKey: "order", fee: 7 }, accepted[0], { ...accepted[1], account: "mallory" }];
    const results = await addAll(charger, [...accepted, ...others]);
    assert.deepEqual(results, [...accepted.map(() => "ok"), "expired", "cannot pay 7", "ok", "other_account"]);
    assert.deepEqual(groupSizes.sort(), [1000, 501]);
    assert.deepEqual([await countRows(database, "petrel_charges"), await countRows(database, "petrel_withdrawals")], [1500, 0]);
    await expectBooks(database, accepted.map(({ id }) => id), []);
  },

  async "a failed debit reaches only the caller that causes it"({ net, store, database }) {
    const charges = generateCharges(net, 1, 9);
    const charger = store.createCharger(async (query, group) => {
      await recordDebits(query, group);
      if (group.some(({ id }) => id === charges[4].id)) await query("SELECT * FROM missing_table");
    });
    assert.deepEqual((await addAll(charger, charges)).map((result) => result === "ok"), charges.map((_, index) => index !== 4));
    await expectBooks(database, charges.toSpliced(4, 1).map(({ id }) => id), []);
  },

  async "a result of the debit that could hide a refusal stores nothing"({ net, store, database }) {
    const charge = { ...generateCharges(net, 1, 1)[0], account: "1" };
    for (const result of [[], { 1: new Error() }, false, new Map([[1, new Error()]]), new Map([["1", undefined]])]) {
      await assert.rejects(store.createCharger(async () => result).addCharge(charge), /Map/);
    }
    assert.equal(await countRows(database, "petrel_charges"), 0);
  },

  async "two processes spend no coin and no withdrawal key twice"({ net, store, database }) {
    const accounts = ["a", "o'brien", '"\\', "\ufeff\u{1f600}"];
    await database.runTransaction(async (query) => {
      await query("CREATE TABLE balances (account TEXT PRIMARY KEY, coins INTEGER)");
      for (const account of accounts) await query("INSERT INTO balances VALUES ($1, 3)", [account]);
    });
    async function debit(query, charges) {
      const list = charges.map(({ account }) => account);
      const rows = await query(`UPDATE balances SET coins = coins - 1
        WHERE account IN (${list.map((_, index) => `$${index + 1}`)}) AND coins >= 1 RETURNING account`, list);
      const refused = list.filter((account) => !rows.some((row) => row.account === account));
      return new Map(refused.map((account) => [account, new Error("insufficient funds")]));
    }
    await Promise.all([store, await SqlStore.open(database)].map((store) => addAll(store.createCharger(debit),
      generateCharges(net, 1, 20).map((charge, index) => ({ ...charge, account: accounts[index % 4], withdrawalKey: `key ${index}` })))));
    const sources = ["balances WHERE coins = 0", "petrel_charges", "petrel_charges JOIN petrel_withdrawals USING (submission_id, account)"];
    assert.deepEqual(await Promise.all(sources.map((source) => countRows(database, source))), [4, 12, 12]);
  },
}, {
  async "no call resolves if the commit fails"({ net, store, database }) {
    const charger = store.createCharger(async (query, charges) => {
      await recordDebits(query, charges);
      await query("CREATE TEMPORARY TABLE keys (key INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED); INSERT INTO keys VALUES (1), (1)");
    });
    assert.deepEqual(await addAll(charger, generateCharges(net, 1, 3)), ["23505", "23505", "23505"]);
    await expectBooks(database, [], []);
  },
}, {
  async "an account with a null character keeps its withdrawal key"({ net, store }) {
    const charges = generateCharges(net, 1, 3).map((charge, index) => ({ ...charge, account: `a\0${index % 2}`, withdrawalKey: "key" }));
    assert.deepEqual(await addAll(store.createCharger(recordDebits), [...charges, charges[0]]), ["ok", "ok", "repeated_withdrawal", "ok"]);
  },
});

test("a SQLite file in UTF-16, which would change each account, is refused", { skip: sqliteSkipReason }, async () => {
  const connection = new sqlite.DatabaseSync(":memory:");
  connection.exec("PRAGMA encoding = 'UTF-16le'; CREATE TABLE entries (entry TEXT)");
  await assert.rejects(SqlStore.open(wrapSqlite(connection)), /UTF-8/);
});
