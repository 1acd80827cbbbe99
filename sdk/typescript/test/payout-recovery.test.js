import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, Socket } from "node:net";
import { join } from "node:path";
import { setImmediate } from "node:timers/promises";
import pg from "pg";
import { Client } from "../dist/index.js";
import { CheckpointFile } from "../dist/node/index.js";
import { abandonNetwork, guardAgainstRollback, PayoutError, SqlStore, wrapPostgres } from "../dist/payout/index.js";
import { countRows } from "./support/books.js";
import { recordSettlement, testOnEachDatabase } from "./support/ledger.js";
import { advanceClock, createTemporaryDirectory, decodePayload, dropConnection, encodePayload, limitToPaths, startNetwork, startServer } from "./support/network.js";

/** Returns a function that takes the database back to its present state. */
async function createBackup(database) {
  const runOnEachTable = (formatStatements) => database.runTransaction(async (query) => {
    for (const statement of ["entries", "petrel_charges", "petrel_checkpoint"].flatMap(formatStatements)) await query(statement);
  });
  await runOnEachTable((table) => [`CREATE TABLE backup_${table} AS SELECT * FROM ${table}`]);
  return () => runOnEachTable((table) => [`DELETE FROM ${table}`, `INSERT INTO ${table} SELECT * FROM backup_${table}`]);
}

/** Returns a PayoutStore without a check of its own. */
function createStatelessStore(database) {
  const openStore = () => SqlStore.open(database, recordSettlement);
  return { loadCheckpoint: async () => (await openStore()).loadCheckpoint(), commit: async (settle) => (await openStore()).commit(settle) };
}

const ledgerTests = {
  async "a running worker stops at a database that went back"({ net, database, ...ledger }) {
    await ledger.sendWithdrawal("a", 1);
    const restoreBackup = await createBackup(database);
    await net.publishRound();
    await net.publishRound();
    let commitCount = 0;
    const intercept = (commit) => (++commitCount === 2 ? restoreBackup().then(commit) : commit());
    await assert.rejects(ledger.runWorker(2, { target: createStatelessStore(database), intercept }), { code: "rolled_back" });
    await ledger.expectEntries([], [], ["a"]);
  },

  async "a running worker stops at a restored database on another branch"({ net, database, ...ledger }) {
    const charge = await ledger.chargeWithdrawal("a", 1);
    const forked = await net.signHeader({ ...(await net.publishRound()), output_root: "11".repeat(32) });
    await charge.submit();
    await net.publishRound();
    const target = createStatelessStore(database);
    // The other branch has paid the submission in round 1.
    const consumeOtherBranch = () => target.commit((stored, pending) => ({
      header: forked, outputs: [{ payload: encodePayload("a") }], published: pending, expired: [], otherPublications: [],
      closesNetwork: false, checkpoint: { ...stored, header: forked },
    }));
    let commitCount = 0;
    const intercept = (commit) => (++commitCount === 2 ? consumeOtherBranch().then(commit) : commit());
    const error = await ledger.runWorker(2, { target, intercept, allowUnchargedInputs: true }).catch((error) => error);
    await ledger.expectEntries(["a"], []);
    assert.equal(error?.code, "rolled_back");
  },

  async "a guard stops at a restored database that is one round ahead on another branch"({ net, database, ...ledger }) {
    const restoreBackup = await createBackup(database);
    const [target, header] = [createStatelessStore(database), await net.publishRound()];
    const guarded = guardAgainstRollback(target);
    const checkpoint = { version: 1, sequence: 1, network_id: header.network_id };
    checkpoint.header = await net.signHeader({ ...header, output_root: "11".repeat(32) });
    await guarded.commit(() => ({ outputs: [], published: [], expired: [], otherPublications: [], checkpoint }));
    await restoreBackup();
    await net.publishRound();
    await ledger.runWorker(2, { target });
    await assert.rejects(guarded.loadCheckpoint(), { code: "rolled_back" });
  },

  async "a worker notices a restored database with its sequence and a later round"({ net, database, ...ledger }) {
    const restoreBackup = await createBackup(database);
    const after = await net.publishRound();
    await net.publishRound(["a"]);
    await net.publishRound();
    const options = { target: createStatelessStore(database), allowUnchargedInputs: true };
    const restartAfter = () => restoreBackup().then(() => ledger.runWorker(1, { ...options, after }));
    let commitCount = 0;
    const intercept = (commit) => (++commitCount === 2 ? restartAfter().then(commit) : commit());
    await ledger.runWorker(2, { ...options, intercept });
    assert.equal(await countRows(database, "entries"), 1);
  },

  async "a worker notices a restored database with its sequence and an abandonment"({ net, database, ...ledger }) {
    const charge = await ledger.chargeWithdrawal("a", 2);
    const restoreBackup = await createBackup(database);
    const after = await net.publishRound();
    await net.publishRound();
    await charge.submit();
    await net.publishRound();
    const target = createStatelessStore(database);
    async function abandonRestoredStore() {
      await restoreBackup();
      await ledger.runWorker(1, { target, after });
      await abandonNetwork(target, net.network.network_id);
    }
    let commitCount = 0;
    const intercept = (commit) => (++commitCount === 3 ? abandonRestoredStore().then(commit) : commit());
    const error = await ledger.runWorker(3, { target, intercept, allowUnchargedInputs: true }).catch((error) => error);
    await ledger.expectEntries([], ["a"]);
    assert.equal(error?.code, "abandoned");
  },

  async "a store and a file remember a lost round and a lost abandonment"({ t, net, database, store, ...ledger }) {
    const directory = await createTemporaryDirectory(t);
    const guardStore = (inner, name) => guardAgainstRollback(inner, new CheckpointFile(join(directory, name)));
    const stateless = createStatelessStore(database);
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const restoreBackup = await createBackup(database);
    await ledger.runWorker(1, { target: guardStore(store, "round") });
    await restoreBackup();
    for (const target of [store, guardStore(stateless, "round")]) await assert.rejects(ledger.runWorker(1, { target }), { code: "rolled_back" });
    for (const target of [stateless, guardStore(stateless, "abandonment")]) await abandonNetwork(target, net.network.network_id);
    await restoreBackup();
    await assert.rejects(ledger.runWorker(1, { target: guardStore(stateless, "abandonment") }), { code: "rolled_back" });
    await ledger.expectEntries([], [], ["a"]);
  },

  async "a network is abandoned once it has stalled and its rounds are consumed"({ t, net, store, ...ledger }) {
    await Promise.all([ledger.sendWithdrawal("a", 1), ledger.chargeWithdrawal("b", 1)]);
    const abandon = () => abandonNetwork(store, net.createClient());
    await assert.rejects(abandon(), /still_publishing.*round 1 is not overdue/);
    await net.publishRound();
    advanceClock(t, net, 3);
    await assert.rejects(abandon(), /still_publishing.*run the worker first/);
    await ledger.runWorker(1);
    await abandon();
    await ledger.expectEntries(["a"], ["b"]);
  },

  async "a forked network is abandoned"({ net, store, ...ledger }) {
    await ledger.chargeWithdrawal("a", 1);
    const forked = await net.signHeader({ ...(await net.publishRound()), output_root: "11".repeat(32) });
    await ledger.runWorker(1);
    await net.publishRound();
    net.setFault(limitToPaths(/rounds\/1(\?|$)/, () => Response.json(forked)));
    await abandonNetwork(store, net.createClient());
    await ledger.expectEntries([], ["a"]);
  },

  async "an unreachable network is abandoned, and then its unused successor"({ net, store, ...ledger }) {
    await ledger.chargeWithdrawal("a", 1);
    const successor = await net.startSuccessor();
    const abandonSuccessor = () => abandonNetwork(store, successor.createClient(), { force: true });
    await assert.rejects(abandonSuccessor(), { code: "wrong_network" });
    net.setFault(dropConnection);
    await abandonNetwork(store, net.createClient());
    await abandonSuccessor();
    assert.equal((await store.getOutcome(ledger.createCharge("b", 1, successor))).status, "expired");
    await ledger.expectEntries([], ["a"]);
  },

  async "a failed comparison of headers allows no abandonment"({ net, store, ...ledger }) {
    await ledger.chargeWithdrawal("a", 2);
    await net.publishRound();
    await ledger.runWorker(1);
    net.setFault(limitToPaths(/rounds\/\d/, dropConnection));
    await assert.rejects(abandonNetwork(store, net.createClient()), /still_publishing.*round 2 is not overdue/);
    await net.publishRound();
    await assert.rejects(abandonNetwork(store, net.createClient()), /still_publishing.*run the worker first/);
    await ledger.expectEntries([], [], ["a"]);
  },

  async "an unreadable latest header allows no abandonment"({ net, store, ...ledger }) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    await net.publishRound();
    net.setFault(limitToPaths(/rounds\/latest/, dropConnection));
    await assert.rejects(abandonNetwork(store, net.createClient()), /still_publishing.*serves round 1/);
    await ledger.expectEntries([], [], ["a"]);
  },

  async "an unusable proxy allows no abandonment"({ t, net, store, ...ledger }) {
    await ledger.chargeWithdrawal("a", 1);
    const operators = net.network.operators.map((operator) => ({ ...operator, api_url: `http://operator-${operator.index}.test` }));
    const { env } = process;
    t.mock.method(globalThis, "fetch", dropConnection);
    process.env = { ALL_PROXY: "socks5h://proxy.test:1" };
    await assert.rejects(abandonNetwork(store, new Client({ ...net.network, operators })).finally(() => (process.env = env)), { name: "LocalError" });
    await ledger.expectEntries([], [], ["a"]);
  },

  async "a running worker without `after` stops once another has recorded that option"({ net, ...ledger }) {
    await ledger.sendWithdrawal("paid earlier", 1);
    const after = await net.publishRound();
    const intercept = async (commit) => {
      await assert.rejects(ledger.runWorker(1, { after, intercept: (commit) => commit().then(() => assert.fail("killed")) }), /killed/);
      return commit();
    };
    await assert.rejects(ledger.runWorker(1, { intercept }), { code: "earlier_input" });
    await ledger.expectEntries([], [], ["paid earlier"]);
  },

  async "a running worker stops once another has corrected `after`"({ net, ...ledger }) {
    const first = await net.publishRound();
    await ledger.sendWithdrawal("paid earlier", 2);
    const after = await net.publishRound();
    const intercept = (commit) => commit().then(() => ledger.runWorker(1, { after, intercept: (commit) => commit().then(() => assert.fail("killed")) }).catch(() => {}));
    await assert.rejects(ledger.runWorker(1, { after: first, intercept }), { code: "earlier_input" });
    await ledger.expectEntries([], [], ["paid earlier"]);
  },

  async "an abandonment before the first round refunds imported charges only after a confirmation"({ net, store, database, ...ledger }) {
    const [paid] = await Promise.all([ledger.chargeWithdrawal("paid earlier", 1), ledger.chargeWithdrawal("unsent", 1)]);
    await paid.submit();
    const after = await net.publishRound();
    net.setFault(dropConnection);
    await assert.rejects(ledger.runWorker(1, { after, client: net.createClient({ onRetry: () => assert.fail("outage") }) }), /outage/);
    for (const source of [paid.networkId, net.createClient()]) await assert.rejects(abandonNetwork(store, source, { force: true }), { code: "earlier_input" });
    await database.runTransaction((query) => query("DELETE FROM petrel_charges WHERE submission_id = $1", [paid.id]));
    await abandonNetwork(store, paid.networkId, { refundImportedCharges: true });
    await ledger.expectEntries([], ["unsent"], ["paid earlier"]);
    await assert.rejects(store.getOutcome(paid), { code: "before_start" });
  },

  async "a worker with the predecessor's file obeys `after` in the successor, or corrects it"({ net, store, ...ledger }) {
    await ledger.createCharge("paid earlier", 1).submit();
    const first = await net.publishRound();
    const successor = await net.startSuccessor();
    const after = await successor.publishRound();
    const recordStart = (after, client) => assert.rejects(ledger.runWorker(1, { after, client, intercept: (commit) => commit().then(() => assert.fail("killed")) }), /killed/);
    for (const intercept of [(commit) => recordStart(after, successor.createClient()).then(commit), undefined]) {
      await assert.rejects(ledger.runWorker(1, { allowUnchargedInputs: true, intercept }), { code: "earlier_input" });
    }
    await ledger.expectEntries([], []);
    await recordStart(first);
    assert.deepEqual((await store.loadCheckpoint()).started_after, { [first.network_id]: 1 });
  },

  async "the abandonment of the network of `after` starts no worker on its predecessor"({ t, net, store, ...ledger }) {
    await ledger.createCharge("paid earlier", 1).submit();
    const successor = await net.startSuccessor();
    const options = { after: await successor.publishRound(), client: successor.createClient() };
    await assert.rejects(ledger.runWorker(1, { ...options, intercept: (commit) => commit().then(() => assert.fail("killed")) }), /killed/);
    await abandonNetwork(store, successor.network.network_id);
    await assert.rejects(ledger.runWorker(2, { allowUnchargedInputs: true }), { code: "earlier_input" });
    const replacement = await startNetwork(t, 3);
    await ledger.sendWithdrawal("a", 1, replacement);
    await replacement.publishRound();
    await ledger.runWorker(2, { client: replacement.createClient() });
    await ledger.expectEntries(["a"], []);
  },

  async "a paid import keeps its withdrawal key after an abandonment"({ t, net, store, database, ...ledger }) {
    const paid = await ledger.debitAccount({ ...ledger.createCharge("paid earlier", 1), withdrawalKey: "order-1" });
    await paid.submit();
    const after = await net.publishRound();
    net.setFault(dropConnection);
    await assert.rejects(ledger.runWorker(1, { after, client: net.createClient({ onRetry: () => assert.fail("outage") }) }), /outage/);
    await database.runTransaction((query) => query("UPDATE petrel_charges SET status = 'published', round = 1 WHERE submission_id = $1", [paid.id]));
    await abandonNetwork(store, paid.networkId, { refundImportedCharges: true });
    const repeated = { ...ledger.createCharge("paid earlier", 1, await startNetwork(t, 3)), withdrawalKey: "order-1" };
    await assert.rejects(ledger.debitAccount(repeated), { code: "repeated_withdrawal" });
  },

  async "the charges of a network before that of `after` need a confirmation too"({ net, store, ...ledger }) {
    await ledger.chargeWithdrawal("paid earlier", 1);
    const successor = await net.startSuccessor();
    const after = await successor.publishRound();
    successor.setFault(dropConnection);
    await assert.rejects(ledger.runWorker(1, { after, client: successor.createClient({ onRetry: () => assert.fail("outage") }) }), /outage/);
    await assert.rejects(abandonNetwork(store, net.createClient(), { force: true }), { code: "earlier_input" });
    await ledger.expectEntries([], [], ["paid earlier"]);
    await abandonNetwork(store, net.createClient(), { force: true, refundImportedCharges: true });
    await assert.rejects(store.getOutcome(ledger.createCharge("not imported", 1)), { code: "before_start" });
  },

  async "a timeout or a failed connection of the wallet sets nothing aside"({ t, net, database, ...ledger }) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const [stalledUrl, failingUrl] = [await startServer(t, () => {}), await startServer(t, (request) => request.destroy())];
    const closingServer = createServer((socket) => socket.resume().end()).listen(0, "127.0.0.1");
    t.after(() => closingServer.close());
    await once(closingServer, "listening");
    for (const [sendRequest, expected] of [
      [() => fetch(stalledUrl, { signal: AbortSignal.timeout(1) }), /TimeoutError/],
      [() => fetch(failingUrl), /fetch failed/],
      [() => new pg.Client({ host: "127.0.0.1", port: closingServer.address().port, user: "wallet" }).connect(), /Connection terminated/],
    ]) {
      const target = await SqlStore.open(database, async (_, { outputs }) => outputs.length > 0 && sendRequest());
      await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [1] }), expected);
    }
  },

  async "refused outputs of a named round are set aside"({ net, database, ...ledger }) {
    const names = ["a", "b", "c", "malformed", "statement", "z"];
    await Promise.all(names.map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    // The tasks of the other outputs outlive the first failure.
    const target = await SqlStore.open(database, (query, { outputs }) => Promise.all(outputs.map(async (output) => {
      if (decodePayload(output) === "malformed") throw new Error("malformed \0");
      await query(decodePayload(output) === "statement" ? "INSERT INTO missing_table VALUES (1)" : "SELECT 1");
      await setImmediate();
      await recordSettlement(query, { outputs: [output], expired: [] });
    })));
    await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [2] }), /malformed/);
    let callCount = 0;
    const unavailable = await SqlStore.open(database, async () => assert.ok(++callCount > 11, "outage"));
    await assert.rejects(ledger.runWorker(1, { target: unavailable, setAsideRounds: [1] }), /outage/);
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(["a", "b", "c", "z"], [], ["malformed", "statement"]);
    const rows = await database.runTransaction((query) => query("SELECT * FROM petrel_refused_outputs WHERE network_id = $1 ORDER BY output_index", [net.network.network_id]));
    assert.deepEqual(rows.map(({ round, output_index, payload }) => `${round}:${output_index} ${decodePayload({ payload: Buffer.from(payload, "hex") })}`), ["1:3 malformed", "1:4 statement"]);
  },

  async "a wallet that changes its settlement changes no retry, probe or outcome"({ net, database, ...ledger }) {
    await Promise.all([ledger.sendWithdrawal("a", 1), ledger.sendWithdrawal("b", 1), ledger.chargeWithdrawal("c", 1)]);
    for (let round = 1; round <= 3; round++) await net.publishRound();
    function eraseSettlement({ outputs, expired, checkpoint }) {
      for (const { payload } of outputs.splice(0)) payload.fill(0);
      for (const charge of expired.splice(0)) charge.id = "";
      checkpoint.header.header_hash = "";
    }
    const store = await SqlStore.open(database, (query, settlement) => recordSettlement(query, settlement).then(() => eraseSettlement(settlement)));
    let commitCount = 0;
    const commit = (settle) => store.commit((stored, pending) => {
      if (++commitCount > 1) return settle(stored, pending);
      eraseSettlement(settle(stored, pending));
      throw new PayoutError("store_busy", "deadlock");
    });
    await ledger.runWorker(3, { target: { loadCheckpoint: () => store.loadCheckpoint(), commit }, setAsideRounds: [1] });
    await ledger.expectEntries(["a", "b"], ["c"]);
  },

  async "an output that violates a deferred constraint is set aside"({ net, database, ...ledger }) {
    await Promise.all(["a", "b", "c"].map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    for (const definition of ["accounts (id TEXT PRIMARY KEY)", "payments (account TEXT REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"]) {
      await database.runTransaction((query) => query(`CREATE TABLE ${definition}`));
    }
    const target = await SqlStore.open(database, async (query, settlement) => {
      for (const name of settlement.outputs.map(decodePayload)) {
        await query("INSERT INTO payments VALUES ($1)", [name]);
        if (name !== "b") await query("INSERT INTO accounts VALUES ($1)", [name]);
      }
      await recordSettlement(query, settlement);
    });
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(["a", "c"], [], ["b"]);
  },

  async "a deferred constraint that needs the published charges sets nothing aside"({ net, database, ...ledger }) {
    await Promise.all(["a", "b"].map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    for (const definition of ["escrows (id INTEGER PRIMARY KEY)", "payments (escrow INTEGER REFERENCES escrows DEFERRABLE INITIALLY DEFERRED)"]) {
      await database.runTransaction((query) => query(`CREATE TABLE ${definition}`));
    }
    const target = await SqlStore.open(database, async (query, settlement) => {
      if (settlement.outputs.length > 0) await query("INSERT INTO payments VALUES (1)");
      if (settlement.published.length > 0) await query("INSERT INTO escrows VALUES (1)");
      await recordSettlement(query, settlement);
    });
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(["a", "b"], []);
  },

  async "a probe has the charges, and a damaged page sets nothing aside"({ net, database, ...ledger }) {
    await Promise.all(["a", "b", "c"].map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    let refusal = Object.assign(new Error("invalid page"), { code: "XX001" });
    const target = await SqlStore.open(database, async (query, settlement) => {
      if (settlement.outputs.length > settlement.published.length) throw new Error("more payments than charges");
      if (settlement.outputs.map(decodePayload).includes("b")) throw refusal;
      await recordSettlement(query, settlement);
    });
    await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [1] }), /invalid page/);
    refusal = new Error("malformed");
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(["a", "c"], [], ["b"]);
  },

  async "few probes have the charges"({ net, database, ...ledger }) {
    const names = [..."abcdefgh"];
    await Promise.all(names.map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    let callCount = 0;
    const target = await SqlStore.open(database, async (query, settlement) => {
      if (settlement.published.length > 0) callCount++;
      if (settlement.outputs.map(decodePayload).includes("a")) throw new Error("malformed");
      await recordSettlement(query, settlement);
    });
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(names.slice(1), [], ["a"]);
    assert.equal(callCount, 5);
  },

  async "a network that began after the round of `after` is abandoned without a confirmation"({ net, store, database, ...ledger }) {
    const [earlierId, cutoff] = ["11".repeat(32), Date.parse(net.network.genesis_time) + 1];
    const closed = { [earlierId]: { last_round: 2, is_abandoned: true } };
    const checkpoint = { version: 1, sequence: 2, closed, started_after: { [earlierId]: 1 }, no_handover: { start: cutoff, end: cutoff + 60_000 } };
    await database.runTransaction((query) => query("INSERT INTO petrel_checkpoint VALUES (1, $1)", [JSON.stringify(checkpoint)]));
    await ledger.chargeWithdrawal("a", 1);
    await abandonNetwork(store, net.createClient(), { force: true });
    assert.equal((await store.getOutcome(ledger.createCharge("uncharged", 1))).status, "expired");
  },

  async "the later of two conflicting outputs is set aside"({ net, database, ...ledger }) {
    const names = ["1a", "2a", "3b", "4c", "5c", "6d", "7a", "8e"];
    await Promise.all(names.map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    await database.runTransaction((query) => query("CREATE TABLE keys (key TEXT PRIMARY KEY)"));
    const target = await SqlStore.open(database, async (query, settlement) => {
      for (const key of [...settlement.outputs.map((output) => decodePayload(output)[1]), "round"]) await query("INSERT INTO keys VALUES ($1)", [key]);
      await recordSettlement(query, settlement);
    });
    await ledger.runWorker(1, { target, setAsideRounds: [1] });
    await ledger.expectEntries(["1a", "3b", "4c", "6d", "8e"], [], ["2a", "5c", "7a"]);
  },
};

const postgresTests = {
  async "a settlement is repeated after a deadlock"({ net, database, ...ledger }, pool) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const [other, reported] = [await pool.connect(), []];
    await other.query("BEGIN; SET LOCAL deadlock_timeout = '1h'; LOCK TABLE entries");
    let otherCommit;
    const target = await SqlStore.open(database, async (query, settlement) => {
      if (!otherCommit) {
        otherCommit = other.query("LOCK TABLE petrel_checkpoint; COMMIT").finally(() => other.release());
        while ((await query("SELECT 1 FROM pg_locks WHERE NOT granted")).length === 0);
      }
      await recordSettlement(query, settlement);
    });
    await ledger.runWorker(1, { target, setAsideRounds: [1], client: net.createClient({ onRetry: ({ code }) => reported.push(code) }) });
    await otherCommit;
    assert.deepEqual(reported, ["store_busy"]);
    await ledger.expectEntries(["a"], []);
  },

  async "a statement timeout sets nothing aside"({ net, database, ...ledger }) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const target = await SqlStore.open(database, async (query, { outputs }) => outputs.length > 0 && query("DO $$ BEGIN RAISE query_canceled; END $$"));
    await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [1] }), { code: "57014" });
  },

  async "the driver's query timeout sets nothing aside"({ t, net, ...ledger }, pool) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const statement = "SELECT pg_sleep(0.2)";
    const { query: runQuery } = pg.Client.prototype;
    // Only this statement has a timeout, so that a busy machine fails no other.
    t.mock.method(pg.Client.prototype, "query", function (text, ...rest) {
      return runQuery.call(this, text === statement ? { text, query_timeout: 1 } : text, ...rest);
    });
    const target = await SqlStore.open(wrapPostgres(pool), async (query, { outputs }) => outputs.length > 0 && query(statement));
    await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [1] }), /Query read timeout/);
  },

  async "a connection probes the database's host"({ t, store }, pool) {
    const { mock } = t.mock.method(Socket.prototype, "setKeepAlive");
    await store.loadCheckpoint();
    assert.ok(!pool.options.keepAlive && mock.calls.some((call) => call.arguments.join() === "true,30000"));
  },
};

const sqliteTests = {
  // Two of the three payments fit. SQLite undoes only the statement, because it can write several rows and has a constraint.
  async "a full database sets nothing aside"({ net, database, ...ledger }, connection) {
    await Promise.all(["a", "b", "c"].map((name) => ledger.sendWithdrawal(name, 1)));
    await net.publishRound();
    connection.exec("CREATE TABLE documents (content BLOB NOT NULL); PRAGMA max_page_count = 270");
    const target = await SqlStore.open(database, (query, { outputs }) => Promise.all(outputs.map(() => query("INSERT INTO documents VALUES (zeroblob(200000)), (zeroblob(200000))"))));
    await assert.rejects(ledger.runWorker(1, { target, setAsideRounds: [1] }), /disk is full/);
  },
};

testOnEachDatabase("recovery", ledgerTests, postgresTests, sqliteTests);
