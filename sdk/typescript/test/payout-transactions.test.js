import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { abandonNetwork, SqlStore, wrapPostgres, wrapSqlite } from "../dist/payout/index.js";
import { addEntry, recordSettlement, sqlite, sqliteSkipReason, testOnEachDatabase } from "./support/ledger.js";
import { createTemporaryDirectory } from "./support/network.js";

/** Returns a database on the SQLite connection or PostgreSQL pool `driver`, whose statements pass through `selectStatement`. */
function interceptStatements(driver, selectStatement) {
  if (driver.prepare) {
    const runStatement = (statement, values = {}) => driver.prepare(statement).all(values);
    return wrapSqlite({ exec: (statements) => driver.exec(statements), prepare: (statement) => ({ all: (values) => runStatement(...selectStatement(statement, values)) }) });
  }
  return wrapPostgres({
    on() {},
    async connect() {
      const connection = await driver.connect();
      return { query: (...parameters) => connection.query(...selectStatement(...parameters)), release: connection.release, on() {}, off() {} };
    },
  });
}

/** Returns a test that runs `replacement` in place of each statement of a charge, a settlement and an abandonment. */
const createFailureTest = (replacement, applySettlement) => async ({ net, ...ledger }, driver) => {
  await ledger.database.runTransaction((query) => query("CREATE TABLE faults (value INTEGER NOT NULL)"));
  let remainingCount = 0;
  const store = await SqlStore.open(interceptStatements(driver, (...original) => (--remainingCount === 0 ? [replacement] : original)), applySettlement);
  async function failEachStatement(operation, ...unchangedEntries) {
    for (let number = 1; ; number++) {
      remainingCount = number;
      const [{ status, reason }] = await Promise.allSettled([operation()]);
      assert.equal(status, remainingCount > 0 ? "fulfilled" : "rejected", `statement ${number}: ${reason}`);
      if (remainingCount > 0) return;
      await ledger.expectEntries(...unchangedEntries);
    }
  }
  await Promise.all([ledger.sendWithdrawal("a", 1), ledger.sendWithdrawal("b", 1), ledger.chargeWithdrawal("c", 1)]);
  await net.publishRound();
  const charge = ledger.createCharge("d", 1);
  const debit = (query) => Promise.allSettled([query("SELECT 1"), addEntry(query, "debit d")]);
  await failEachStatement(() => store.addCharge(charge, debit), [], [], ["a", "b", "c"]);
  const target = { loadCheckpoint: () => ledger.store.loadCheckpoint(), commit: (settle) => store.commit(settle) };
  await failEachStatement(() => ledger.runWorker(1, { target }), [], [], ["a", "b", "c", "d"]);
  await failEachStatement(() => abandonNetwork(store, charge.networkId), ["a", "b"], [], ["c", "d"]);
  await ledger.expectEntries(["a", "b"], ["c", "d"]);
};

/** Like createFailureTest, for the other calls and the other kinds of charge and settlement. */
const createOtherCallsTest = (replacement) => async ({ net, database, ...ledger }, driver) => {
  await database.runTransaction((query) => query("CREATE TABLE faults (value INTEGER NOT NULL)"));
  const dumpTables = () => database.runTransaction((query) => query(`SELECT entry FROM entries UNION ALL SELECT checkpoint FROM petrel_checkpoint UNION ALL
    SELECT submission_id || status FROM petrel_charges UNION ALL SELECT withdrawal_key || submission_id FROM petrel_withdrawals ORDER BY 1`));
  let remainingCount = 0;
  const intercepted = interceptStatements(driver, (...original) => (--remainingCount === 0 ? [replacement] : original));
  async function failEachStatement(operation) {
    const expected = await dumpTables();
    for (let number = 1; ; number++) {
      remainingCount = number;
      const [{ status, reason, value }] = await Promise.allSettled([operation()]);
      assert.equal(status, remainingCount > 0 ? "fulfilled" : "rejected", `statement ${number}: ${reason}`);
      if (remainingCount > 0) return value;
      assert.deepEqual(await dumpTables(), expected);
    }
  }
  const store = await failEachStatement(() => SqlStore.open(intercepted, recordIgnoringErrors));
  async function chargeOrder(account, label) {
    const charge = { ...ledger.createCharge(account, label), account, withdrawalKey: "order" };
    for (let count = 0; count < 2; count++) await failEachStatement(() => store.addCharge(charge, (query) => addEntry(query, `debit ${account}`)));
    return charge;
  }
  const target = { loadCheckpoint: () => ledger.store.loadCheckpoint(), commit: (settle) => failEachStatement(() => store.commit(settle)) };
  const expired = await chargeOrder("a", 1);
  await net.publishRound(["uncharged"]);
  await net.publishRound();
  await ledger.runWorker(2, { target, allowUnchargedInputs: true });
  for (const charge of [expired, ledger.createCharge("unknown", 1)]) assert.equal((await failEachStatement(() => store.getOutcome(charge))).status, "expired");
  await chargeOrder("a", 9); // It takes over the key, and only the end of the network refunds it.
  await net.startSuccessor();
  await ledger.runWorker(7, { target });
  const entries = await database.runTransaction((query) => query("SELECT entry FROM entries ORDER BY 1"));
  assert.deepEqual(entries.map(({ entry }) => entry), ["debit a", "debit a", "pay uncharged", "refund a", "refund a"]);
};

const recordIgnoringErrors = (query, settlement) => recordSettlement((...parameters) => query(...parameters).catch(() => {}), settlement);
const recordConcurrently = (query, { outputs, expired }) => Promise.all([
  ...outputs.map((output) => recordSettlement(query, { outputs: [output], expired: [] })),
  ...expired.map((charge) => recordSettlement(query, { outputs: [], expired: [charge] })),
]);

testOnEachDatabase("transactions", {
  "an ignored failure of any statement stores nothing": createFailureTest("INSERT INTO faults VALUES (NULL)", recordIgnoringErrors),
  // OR ROLLBACK makes SQLite end the transaction, as a full disk does. In PostgreSQL it is a syntax error.
  "an ignored rollback at any statement stores nothing": createFailureTest("INSERT OR ROLLBACK INTO faults VALUES (NULL)", recordIgnoringErrors),
  "a rollback among concurrent statements stores nothing": createFailureTest("INSERT OR ROLLBACK INTO faults VALUES (NULL)", recordConcurrently),
  "a failure in any other call stores nothing": createOtherCallsTest("INSERT INTO faults VALUES (NULL)"),
  "a rollback in any other call stores nothing": createOtherCallsTest("INSERT OR ROLLBACK INTO faults VALUES (NULL)"),

  async "a statement after the end of its callback is refused"({ database, ...ledger }) {
    await assert.rejects(addEntry(await database.runTransaction(async (query) => query), "pay late"), /await every statement/);
    await assert.rejects(database.runTransaction(async (query) => {
      addEntry(query, "debit a").then(() => addEntry(query, "pay a")).catch(() => {});
    }), /await every statement/);
    await ledger.expectEntries([], []);
  },

  async "ROLLBACK TO resumes a transaction after a failed statement"({ database, ...ledger }) {
    await database.runTransaction(async (query) => {
      await addEntry(query, "debit a");
      await query("SAVEPOINT output");
      await addEntry(query, "refund a");
      await assert.rejects(query("INSERT INTO missing_table VALUES (1)"));
      await query("ROLLBACK TO output");
      await assert.rejects(query("INSERT INTO missing_table VALUES (1)"));
      await assert.rejects(query("/* a */ SELECT 1; /* b */ ROLLBACK TO output"));
      await query("/* wallet **/ -- retry\nROLLBACK TO output");
      await addEntry(query, "pay a");
    });
    await ledger.expectEntries(["a"], []);
  },
}, {
  async "the loss of an idle connection does not end the process"(ledger, pool) {
    const [idle, active] = [await pool.connect(), await pool.connect()];
    const removal = new Promise((resolve) => pool.once("remove", resolve));
    idle.release();
    await active.query("SELECT pg_terminate_backend($1)", [idle.processID]).finally(() => active.release());
    await removal;
    await ledger.chargeWithdrawal("a", 1);
    await ledger.expectEntries([], [], ["a"]);
  },
});

test("SQLite connections of one process do not deadlock", { skip: sqliteSkipReason }, async (t) => {
  const path = join(await createTemporaryDirectory(t), "wallet.db");
  const [direct, ...connections] = Array.from({ length: 3 }, () => new sqlite.DatabaseSync(path));
  direct.exec("PRAGMA journal_mode = WAL; CREATE TABLE entries (entry TEXT)");
  const databases = connections.map(wrapSqlite);
  const store = await SqlStore.open(databases[0]);
  await Promise.all(["aa", "bb"].map(async (account) => {
    await store.addCharge({ networkId: "11".repeat(32), id: `1-${account.repeat(32)}`, account }, (query) => addEntry(query, "debit"));
    direct.exec("INSERT INTO entries VALUES ('direct')"); // This connection has no busy timeout.
  }));
  await Promise.all(databases.map((database) => database.runTransaction((query) => setImmediate().then(() => addEntry(query, "wrapped")))));
  assert.equal(direct.prepare("SELECT * FROM entries").all().length, 6);
});

// SQLite syncs only a commit that has changed a page, and data_version counts those of other connections.
test("repeated calls sync SQLite", { skip: sqliteSkipReason }, async (t) => {
  const path = join(await createTemporaryDirectory(t), "wallet.db");
  const [store, observer] = [await SqlStore.open(wrapSqlite(new sqlite.DatabaseSync(path)), async () => {}), new sqlite.DatabaseSync(path)];
  const charge = { networkId: "11".repeat(32), id: `1-${"22".repeat(32)}`, account: "a" };
  const readVersion = () => observer.prepare("PRAGMA data_version").get().data_version;
  for (const call of [() => store.addCharge(charge, async () => {}), () => abandonNetwork(store, charge.networkId)]) {
    assert.notEqual(await call().then(readVersion), await call().then(readVersion));
  }
});
