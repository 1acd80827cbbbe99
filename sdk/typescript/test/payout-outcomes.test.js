import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { abandonNetwork, SqlStore, wrapPostgres } from "../dist/payout/index.js";
import { AuditError } from "../dist/verify/audit-error.js";
import { recordSettlement, testOnEachDatabase, testOutboxOnEachDatabase } from "./support/ledger.js";
import { createMirror, serveDirectory } from "./support/mirror.js";
import { advanceClock, dropConnection, limitToPaths, startNetwork } from "./support/network.js";

const listExceptions = async (store) => (await store.loadCheckpoint()).exceptions.map(({ round, kind }) => `${round} ${kind}`);

/** Release 0.3.0 has paid a submission of round 1. The back end then charges for it, and for one that is never sent. */
const createUnrecordedRoundTest = (source) => async ({ t, net, store, database, ...ledger }) => {
  const paid = ledger.createCharge("paid earlier", 1);
  await paid.submit();
  const checkpoint = { version: 1, sequence: 1, network_id: paid.networkId, header: await net.publishRound() };
  await database.runTransaction((query) => query("INSERT INTO petrel_checkpoint VALUES (1, $1)", [JSON.stringify(checkpoint)]));
  await ledger.chargeWithdrawal("unsent", 1);
  if (source !== "none") await ledger.debitAccount(paid);
  const mirror = source === "mirror" ? await serveDirectory(t, await createMirror(t, net, 1)) : undefined;
  net.setFault(dropConnection, source === "operator" ? [1, 2] : [1, 2, 3]);
  const reported = [];
  const client = net.createClient({ mirror, onRetry: ({ message }) => reported.push(message) });
  for (let count = 0; count < 2; count++) await abandonNetwork(store, client, { force: source === "operator" });
  assert.equal(/served the inputs of round 1/.test(reported.join()), source === "none");
  await ledger.expectEntries([], ["unsent"], source === "none" ? [] : ["paid earlier"]);
  if (source !== "none") assert.deepEqual(await store.getOutcome(paid), { status: "published", round: 1 });
};

const createDumpTest = (dumpName) => async ({ database }, driver) => {
  const dump = readFileSync(new URL(`../../../client/payout/testdata/${dumpName}`, import.meta.url), "utf8");
  await (driver.exec ?? driver.query).call(driver, `DROP TABLE petrel_checkpoint; DROP TABLE petrel_charges; DROP TABLE petrel_withdrawals; ${dump}`);
  const store = await SqlStore.open(database, recordSettlement);
  const networkId = (await store.loadCheckpoint()).network_id;
  const rows = await database.runTransaction((query) => query("SELECT submission_id, network_id FROM petrel_charges ORDER BY status"));
  const references = [...rows.map((row) => ({ networkId: row.network_id, id: row.submission_id })), ...[5, 3, 2].map((label) => ({ networkId, id: `${label}-${"11".repeat(32)}` }))];
  for (const [charged, uncharged] of [["pending", "unknown"], ["expired", "expired"]]) {
    const statuses = await Promise.all(references.map((reference) => store.getOutcome(reference).then(({ status }) => status, ({ code }) => code)));
    assert.deepEqual(statuses, ["expired", charged, "published", uncharged, "unrecorded_round", "before_start"]);
    await abandonNetwork(store, networkId);
  }
};

const ledgerTests = {
  async "a named round is skipped or paid, and recorded"({ net, store, ...ledger }) {
    await net.publishRound(["trial"]);
    const uncharged = ledger.createCharge("uncharged", 2);
    await Promise.all([ledger.sendWithdrawal("a", 2), uncharged.submit()]);
    await net.publishRound();
    await net.publishRound();
    await assert.rejects(ledger.runWorker(3, { skipRounds: [2] }), /uncharged_input.* round 1 /);
    await assert.rejects(ledger.runWorker(3, { skipRounds: [1, 2] }), /uncharged_input.* round 2 /);
    await ledger.expectEntries([], [], ["a"]);
    await ledger.runWorker(3, { payUnchargedRounds: [2] });
    assert.deepEqual(await store.getOutcome(uncharged), { status: "published", round: 2 });
    assert.deepEqual(await listExceptions(store), ["1 skipped", "2 paid_uncharged"]);
  },

  async "a pruned round is paid only if it is named"({ net, store, ...ledger }) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const verifyRound = () => Promise.reject(new AuditError("pruned", "pruned"));
    for (const skipRounds of [[], [1]]) await assert.rejects(ledger.runWorker(1, { verifyRound, skipRounds }), { failureClass: "pruned" });
    await assert.rejects(ledger.runWorker(1, { verifyRound: () => Promise.reject(new Error("invalid proof")), payPrunedRounds: [1] }), /invalid proof/);
    await ledger.runWorker(1, { verifyRound, payPrunedRounds: [1] });
    await ledger.expectEntries(["a"], []);
    assert.deepEqual(await listExceptions(store), ["1 paid_pruned"]);
  },

  async "nothing expires that a round up to `after` has published"({ net, store, ...ledger }) {
    const [paid, notImported] = [await ledger.chargeWithdrawal("paid earlier", 1), ledger.createCharge("not imported", 2)];
    await Promise.all([paid.submit(), ledger.chargeWithdrawal("unsent", 2)]);
    await net.publishRound();
    await notImported.submit();
    const after = await net.publishRound();
    await net.publishRound();
    await assert.rejects(ledger.runWorker(1, { after }), { code: "earlier_input" });
    await ledger.runWorker(1, { after, allowEarlierInputs: true });
    await ledger.expectEntries([], ["unsent"], ["paid earlier"]);
    assert.deepEqual(await store.getOutcome(paid), { status: "published", round: 1 });
    await assert.rejects(store.getOutcome(notImported), { code: "before_start" });
    await assert.rejects(ledger.debitAccount(notImported), { code: "before_start" });
  },

  async "`after` applies before the first round is consumed, and can be corrected until then"({ net, store, ...ledger }) {
    await net.publishRound();
    const [paid, imported] = [ledger.createCharge("paid", 2), await ledger.chargeWithdrawal("imported", 2)];
    await paid.submit();
    const after = await net.publishRound();
    net.setFault(dropConnection);
    for (const header of [{ ...after, round: 3 }, after]) {
      const client = net.createClient({ onRetry: () => assert.fail("outage") });
      await assert.rejects(ledger.runWorker(1, { after: header, client }), /outage/);
      await assert.rejects(store.getOutcome(paid), { code: "before_start" });
      await assert.rejects(ledger.debitAccount(paid), { code: "before_start" });
      await ledger.debitAccount(imported);
    }
    net.setFault(undefined);
    await assert.rejects(ledger.runWorker(1, { allowUnchargedInputs: true }), { code: "earlier_input" });
    await ledger.sendWithdrawal("new", 3);
    await net.publishRound();
    await ledger.runWorker(1, { after });
    await ledger.expectEntries(["new"], ["imported"]);
  },

  async "`after` can be a network's last round"({ net, ...ledger }) {
    await ledger.chargeWithdrawal("unsent", 5);
    const successor = await net.startSuccessor();
    await ledger.sendWithdrawal("a", 1, successor);
    await successor.publishRound();
    await ledger.runWorker(2, { after: await net.createClient().waitForRound(5), allowAnyIssuer: true });
    await ledger.expectEntries(["a"], ["unsent"]);
  },

  async "a charge for an unnamed successor is refused or reported"({ t, net, ...ledger }) {
    const [successor, reported] = [await startNetwork(t, 3), []];
    const late = ledger.createCharge("late", 1, successor);
    await ledger.chargeWithdrawal("early", 1, successor);
    await net.publishRound();
    advanceClock(t, net, 1);
    await ledger.runWorker(1, { client: net.createClient({ onRetry: ({ code }) => reported.push(code) }) });
    assert.deepEqual(reported, ["wrong_network"]);
    await assert.rejects(ledger.debitAccount(late), { code: "wrong_network" });
  },

  async "a withdrawal key has one unexpired charge"({ net, ...ledger }) {
    const chargeWithKey = (account, label) => ledger.debitAccount({ ...ledger.createCharge(account, label), withdrawalKey: "order-1" });
    const results = await Promise.allSettled([chargeWithKey("a", 1), chargeWithKey("a", 1)]);
    assert.deepEqual(results.flatMap(({ reason }) => reason?.code ?? []), ["repeated_withdrawal"]);
    await net.publishRound();
    await net.publishRound();
    await ledger.runWorker(2);
    await Promise.all([chargeWithKey("a", 3), chargeWithKey("b", 3)]);
    await assert.rejects(chargeWithKey("a", 3), { code: "repeated_withdrawal" });
    await ledger.expectEntries([], ["a"], ["a", "b"]);
  },

  async "an account with a lone surrogate is refused"(ledger) {
    await assert.rejects(ledger.debitAccount({ ...ledger.createCharge("a", 1), account: "a\ud83d" }), /lone surrogates/);
    await ledger.debitAccount({ ...ledger.createCharge("a", 1), account: "a\u{1f600}" });
    await ledger.expectEntries([], [], ["a\u{1f600}"]);
  },

  "a Go store of release 0.3.0 opens whole": createDumpTest("store-0.3.0.sql"),
  "a TypeScript store of release 0.3.0 opens whole": createDumpTest("store-0.3.0-typescript.sql"),

  "an abandonment reads an unrecorded round from one operator": createUnrecordedRoundTest("operator"),
  "an abandonment reads an unrecorded round from the mirror": createUnrecordedRoundTest("mirror"),
  "an abandonment needs no source of an unrecorded round": createUnrecordedRoundTest("none"),

  async "a skipped input stays expired after a Go worker of release 0.3.0 has dropped the exceptions"({ net, store, database, ...ledger }) {
    const trial = ledger.createCharge("trial", 1);
    await trial.submit();
    await net.publishRound();
    await ledger.runWorker(1, { skipRounds: [1] });
    const checkpoint = { version: 1, sequence: 2, network_id: trial.networkId, header: await net.publishRound() };
    await database.runTransaction((query) => query("UPDATE petrel_checkpoint SET checkpoint = $1", [JSON.stringify(checkpoint)]));
    await net.publishRound();
    await ledger.runWorker(3);
    assert.deepEqual(await store.getOutcome(trial), { status: "expired", round: 0 });
  },

  async "an uncharged input that release 0.3.0 has paid neither expires nor is refunded"({ net, store, database, ...ledger }) {
    const [paid, unsent, chargedLater] = [ledger.createCharge("paid", 1), ledger.createCharge("unsent", 1), ledger.createCharge("charged later", 2)];
    await paid.submit();
    const first = await net.publishRound();
    await chargedLater.submit();
    const header = await net.publishRound();
    const checkpoint = { version: 1, sequence: 2, network_id: header.network_id, header };
    await database.runTransaction((query) => query("INSERT INTO petrel_checkpoint VALUES (1, $1)", [JSON.stringify(checkpoint)]));
    await assert.rejects(store.getOutcome(paid), { code: "unrecorded_round" });
    await assert.rejects(ledger.debitAccount(paid), { code: "unrecorded_round" });
    await ledger.debitAccount(chargedLater);

    const [forked, reported] = [await net.signHeader({ ...first, output_root: "11".repeat(32) }), []];
    await net.publishRound();
    net.setFault(limitToPaths(/rounds\/1(\?|$)/, () => Response.json(forked)));
    await ledger.runWorker(3, { client: net.createClient({ onRetry: ({ message }) => reported.push(message) }) });
    assert.match(reported.join(), /cannot record the inputs of round 1/);
    await assert.rejects(store.getOutcome(paid), { code: "unrecorded_round" });
    net.setFault(undefined);
    await net.publishRound();
    await ledger.runWorker(4);
    const outcomes = await Promise.all([paid, unsent, chargedLater].map((charge) => store.getOutcome(charge)));
    assert.deepEqual(outcomes, [{ status: "published", round: 1 }, { status: "expired", round: 0 }, { status: "published", round: 2 }]);
    await ledger.expectEntries([], [], ["charged later"]);
  },
};

const slowTests = {
  async "a slow input list of a round of release 0.3.0 is recorded"({ net, store, database, ...ledger }) {
    const paid = ledger.createCharge("paid", 1);
    await paid.submit();
    const checkpoint = { version: 1, sequence: 1, network_id: paid.networkId, header: await net.publishRound() };
    await database.runTransaction((query) => query("INSERT INTO petrel_checkpoint VALUES (1, $1)", [JSON.stringify(checkpoint)]));
    await net.publishRound();
    net.setFault(limitToPaths(/rounds\/1\/inputs/, ({ forward }) => setTimeout(5200).then(() => forward())));
    await ledger.runWorker(2);
    assert.deepEqual(await store.getOutcome(paid), { status: "published", round: 1 });
  },
};

/** Calls `use` with a database on new connections, which have `settings` besides those of `pool`. */
async function runWithSettings(pool, settings, use) {
  const other = new pg.Pool({ ...pool.options, options: `${pool.options.options} ${settings}` });
  await use(wrapPostgres(other)).finally(() => other.end());
}

/** Reports whether a session waits for `event` before `call` settles. */
async function isWaitingFor(pool, event, call) {
  let isSettled = false;
  Promise.allSettled([call]).then(() => (isSettled = true));
  while (!isSettled) if ((await pool.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = $1 AND backend_type = 'client backend'", [event])).rowCount > 0) return true;
  return false;
}

const postgresTests = {
  async "a transaction is durable and has timeouts"(ledger, pool) {
    const statement = "SELECT current_setting(name) AS value FROM unnest(ARRAY['synchronous_commit', 'lock_timeout', 'idle_in_transaction_session_timeout']) AS name";
    await runWithSettings(pool, "-c synchronous_commit=off", async (database) => {
      assert.deepEqual((await database.runTransaction((query) => query(statement))).map(({ value }) => value), ["on", "1min", "1min"]);
    });
  },

  async "opening a store waits for no charge, and finds it behind a new schema"({ store, ...ledger }, pool) {
    const charge = await ledger.chargeWithdrawal("a", 1);
    const [, { rows: [{ search_path }] }] = await pool.query("CREATE SCHEMA wallet; SHOW search_path");
    await store.addCharge(ledger.createCharge("b", 1), () => runWithSettings(pool, `-c search_path=wallet,${search_path} -c lock_timeout=5s`, async (database) => {
      assert.equal((await (await SqlStore.open(database)).getOutcome(charge)).status, "pending");
    }));
  },

  async "an open charge is not reported as expired"({ net, store, ...ledger }, pool) {
    const charge = ledger.createCharge("a", 1);
    await net.publishRound();
    await net.publishRound();
    let outcome;
    await store.addCharge(charge, async () => {
      await ledger.runWorker(2);
      await isWaitingFor(pool, "transactionid", (outcome = store.getOutcome(charge)));
    });
    assert.equal((await outcome).status, "pending");
  },

  async "a worker reports its wait for a paused one, and takes over"({ net, database, ...ledger }, pool) {
    await ledger.sendWithdrawal("a", 1);
    await net.publishRound();
    const reported = new Set();
    const paused = await SqlStore.open(database, (query) => runWithSettings(pool, "-c lock_timeout=50", async (standby) => {
      const onRetry = ({ code }) => reported.size === 0 && reported.add(code) && query("SET LOCAL idle_in_transaction_session_timeout = 1");
      await ledger.runWorker(1, { target: await SqlStore.open(standby, recordSettlement), client: net.createClient({ onRetry }) });
    }));
    await assert.rejects(ledger.runWorker(1, { target: paused }));
    assert.deepEqual([...reported], ["store_busy"]);
    await ledger.expectEntries(["a"], []);
  },

  // It must be the last test, because it leaves the server waiting for a standby that does not exist.
  async "repeated calls wait for the synchronous standby"({ store, ...ledger }, pool) {
    const [pending, expired] = [await ledger.chargeWithdrawal("a", 1), await ledger.debitAccount({ ...ledger.createCharge("b", 1), networkId: "11".repeat(32) })];
    await abandonNetwork(store, expired.networkId);
    await pool.query("ALTER SYSTEM SET synchronous_standby_names = '*'");
    await pool.query("SELECT pg_reload_conf()");
    async function waitsForStandby(call) {
      const isWaiting = await isWaitingFor(pool, "SyncRep", call);
      await pool.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
      await call;
      return isWaiting;
    }
    while (!(await waitsForStandby(pool.query("INSERT INTO entries VALUES ('probe')"))));
    for (const call of [() => ledger.debitAccount(pending), () => store.getOutcome(expired), () => abandonNetwork(store, expired.networkId)]) {
      assert.ok(await waitsForStandby(call()), `${call}`);
    }
  },
};

testOnEachDatabase("outcomes", { ...ledgerTests, ...slowTests }, postgresTests);
testOutboxOnEachDatabase("outcomes with an outbox", ledgerTests);
