import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { setImmediate } from "node:timers/promises";
import { abandonNetwork, PayoutMetrics, SqlOutbox, SqlStore } from "../dist/payout/index.js";
import {
  addCharges, countRows, createCharge, expectBooks, generateIds, recordBatch, recordDebits, replaceMethods, settleRounds,
} from "./support/books.js";
import { testOutboxOnEachDatabase } from "./support/ledger.js";
import { advanceClock } from "./support/network.js";

const crash = new Error("crash");

/** Charges and publishes `count` submissions. */
async function publishChargedRound({ net, store }, count, label) {
  const ids = await addCharges(store, net.network.network_id, await net.addSubmissions(count, label));
  const header = await net.publishRound();
  return { ids, header, outputs: await net.createClient().getOutputs(header) };
}

/** Leaves round 2 committed, with the charges of label 1 that it has paid still pending. */
async function crashBeforeRecording(ledger) {
  const { net, store } = ledger;
  const unsentIds = await addCharges(store, net.network.network_id, generateIds(1, 2));
  await net.publishRound();
  const round = await publishChargedRound(ledger, 3, 1);
  const recordInputs = async () => (await store.loadCheckpoint())?.header.round === 2 && Promise.reject(crash);
  await assert.rejects(settleRounds(net.createClient(), replaceMethods(store, { recordInputs }), 2), crash);
  assert.equal(await countRows(ledger.database, "petrel_charges WHERE status = 'pending'"), 5);
  return { ...round, unsentIds };
}

/** Restores the database before the commit of a loop on the ledger's store, and runs a loop on `otherStore`. */
async function expectLostChargeToStopLoop(ledger, otherStore) {
  const { net, store, database } = ledger;
  const { ids } = await publishChargedRound(ledger, 2);
  let isRestored = false;
  async function commit(settle, maxChargeCount) {
    if (!isRestored) {
      isRestored = true;
      for (const rows of ["staged_inputs", "outbox_ranges", `charges WHERE submission_id = '${ids[0]}'`]) {
        await database.runTransaction((query) => query(`DELETE FROM petrel_${rows}`));
      }
      await assert.rejects(settleRounds(net.createClient(), otherStore, 1), { code: "uncharged_input" });
    }
    await store.commit(settle, maxChargeCount);
  }
  await assert.rejects(settleRounds(net.createClient(), replaceMethods(store, { commit }), 1), { code: "uncharged_input" });
  await store.payDue(() => assert.fail("the round is payable"));
}

const outboxTests = {
  async "a refused payload holds up no other, and is offered again"(ledger) {
    const { net, store, database } = ledger;
    const { ids, outputs } = await publishChargedRound(ledger, 1100);
    await settleRounds(net.createClient(), store, 1);
    const refused = [outputs[7], outputs[1099]];
    const isRefused = ({ id }) => refused.some((output) => output.id === id);
    const pay = async (query, payments) => {
      await recordBatch(query, payments);
      if (payments.outputs.some(isRefused)) throw Object.assign(new Error("bad\0payload"), { code: "55P03" }); // A lock timeout.
    };
    await assert.rejects(store.payDue(pay), { code: "payment_refused", message: /attempt 1 of .*bad.payload/ });
    await store.payDue(() => assert.fail("a refused payment is not due yet"));
    await expectBooks(database, ids, outputs.filter((output) => !isRefused(output)));
    assert.deepEqual(await store.getBacklog(), { paymentCount: 2, refusedCount: 2, oldestAgeMs: 0 });
    advanceClock(ledger.t, net, 1);
    await store.payDue(recordBatch);
    await expectBooks(database, ids, outputs);
  },

  async "concurrent payers pay each output once, and go on after a failure"(ledger) {
    const { net, store, database } = ledger;
    const { ids, outputs } = await publishChargedRound(ledger, 2001);
    const [controller, errors] = [new AbortController(), []];
    const faults = [];
    const runTransaction = (update) => (faults.length > 0 ? Promise.reject(faults.pop()) : database.runTransaction(update));
    const otherStore = await SqlOutbox.open({ ...database, runTransaction });
    faults.push(new Error("disk full"));
    const options = { signal: controller.signal, onError: ({ message }) => errors.push(message) };
    const payers = [store.runPayments(recordBatch, options), otherStore.runPayments(recordBatch, options)];
    await settleRounds(net.createClient(), store, 1);
    while ((await store.getBacklog()).paymentCount > 0) await setImmediate();
    controller.abort();
    await Promise.all(payers);
    assert.deepEqual(errors, ["disk full"]);
    await expectBooks(database, ids, outputs);
    assert.equal(await countRows(database, "petrel_charges WHERE status = 'published' AND round = 1"), 2001);
  },

  async "a range that a slow worker stages after its payment is never paid"(ledger) {
    const { net, store, database } = ledger;
    const { ids, outputs } = await publishChargedRound(ledger, 3);
    async function stageRange(header, range) {
      await settleRounds(net.createClient(), store, 1);
      await store.payDue(recordBatch);
      await net.publishRound();
      return store.staging.stageRange(header, range).finally(() => store.payDue(recordBatch));
    }
    await settleRounds(net.createClient(), replaceMethods(store, { stageRange }), 2, { allowUnchargedInputs: true });
    await store.payDue(recordBatch);
    await expectBooks(database, ids, outputs);
    assert.equal(await countRows(database, "petrel_outbox_ranges"), 0);
  },

  async "the staged ranges of another branch of a fork are never paid"(ledger) {
    const { net, store, database } = ledger;
    const { ids, header, outputs } = await publishChargedRound(ledger, 3);
    const range = { firstIndex: 0, inputIds: ids, payloads: new Uint8Array(3 * 256) };
    await store.staging.stageRange({ ...header, header_hash: "11".repeat(32) }, range);
    await settleRounds(net.createClient(), store, 1);
    await store.payDue(recordBatch);
    await expectBooks(database, ids, outputs);
  },

  async "ranges that the database has lost are staged again"(ledger) {
    const { net, store, database } = ledger;
    const { ids, outputs } = await publishChargedRound(ledger, 1001);
    const [tables, reported] = [["petrel_staged_inputs", "petrel_outbox_ranges"], []];
    async function commit(settle, maxChargeCount) {
      const table = tables.pop();
      if (table) await database.runTransaction((query) => query(`DELETE FROM ${table} WHERE first_index = 1000`));
      await store.commit(settle, maxChargeCount);
    }
    await settleRounds(net.createClient({ onRetry: ({ code }) => reported.push(code) }), replaceMethods(store, { commit }), 1);
    assert.deepEqual(reported, ["ranges_lost", "ranges_lost"]);
    await store.payDue(recordBatch);
    await expectBooks(database, ids, outputs);
  },

  async "the ranges of another worker do not hide a charge that a restore has lost"(ledger) {
    await expectLostChargeToStopLoop(ledger, await SqlOutbox.open(ledger.database));
  },

  async "the ranges of another loop on the same store object do not hide a lost charge"(ledger) {
    await expectLostChargeToStopLoop(ledger, ledger.store);
  },

  async "an abandonment refunds no paid charge that is still pending"(ledger) {
    const { ids, unsentIds, outputs } = await crashBeforeRecording(ledger);
    await abandonNetwork(ledger.store, ledger.net.network.network_id);
    await ledger.store.payDue(recordBatch);
    await expectBooks(ledger.database, [...ids, ...unsentIds], outputs, unsentIds);
  },

  async "nor does a worker with a callback"(ledger) {
    const { net, store, database } = ledger;
    const { ids, unsentIds, outputs } = await crashBeforeRecording(ledger);
    await net.publishRound();
    const applySettlement = (query, { outputs, expired }) => recordBatch(query, { outputs, refunds: expired });
    await settleRounds(net.createClient(), await SqlStore.open(database, applySettlement), 3);
    await store.payDue(recordBatch);
    await expectBooks(database, [...ids, ...unsentIds], outputs, unsentIds);
    assert.equal((await store.loadCheckpoint()).version, 2); // Workers of release 0.4.0 refuse it.
  },

  async "refunds take bounded commits, and an outcome is pending until its refund"({ net, store, database }) {
    const networkId = net.network.network_id;
    const [expiredIds, laterIds] = [generateIds(1, 10_001), generateIds(2, 5)];
    await addCharges(store, networkId, [...expiredIds, ...laterIds]);
    await net.publishRound();
    await net.publishRound();
    const counts = [];
    const commit = (settle, maxChargeCount) =>
      store.commit((stored, pending) => counts.push(pending.length) && settle(stored, pending), maxChargeCount);
    await settleRounds(net.createClient(), replaceMethods(store, { commit }), 2);
    assert.deepEqual(counts, [0, 0, 0, 10_000, 1]);
    const getStatus = async () => (await store.getOutcome({ networkId, id: expiredIds[0] })).status;
    assert.equal(await getStatus(), "pending");
    await store.payDue(recordBatch);
    assert.equal(await getStatus(), "expired");
    await expectBooks(database, [...expiredIds, ...laterIds], [], expiredIds);
  },

  async "a purge gives no wrong outcome and accepts no repeat"({ t, net, store, database }) {
    const networkId = net.network.network_id;
    const charger = store.createCharger(recordDebits);
    const addCharge = (id, withdrawalKey) => charger.addCharge({ networkId, id, account: "a", withdrawalKey });
    const [[paidId], [expiredId, unknownId], [pendingId]] = [await net.addSubmissions(1), generateIds(1, 2), generateIds(10, 1)];
    await Promise.all([addCharge(paidId, "paid"), addCharge(expiredId, "expired"), addCharge(pendingId, "pending")]);
    await addCharges(store, networkId, generateIds(1, 1500));
    await net.publishRound();
    await net.publishRound();
    await settleRounds(net.createClient(), store, 2);
    assert.equal(await store.purgeCharges(60_000), 0);
    assert.deepEqual(await store.getOutcome({ networkId, id: paidId }), { status: "published", round: 1 });
    advanceClock(t, net, 1);
    assert.deepEqual([await store.purgeCharges(Infinity), await store.purgeCharges(60_000)], [0, 1502]);
    for (const id of [paidId, expiredId, unknownId]) {
      await assert.rejects(store.getOutcome({ networkId, id }), { code: "purged" });
      await assert.rejects(addCharge(id), { code: "purged" });
    }
    for (const key of ["paid", "pending"]) await assert.rejects(addCharge(generateIds(3, 1)[0], key), { code: "repeated_withdrawal" });
    await addCharge(generateIds(3, 1)[0], "expired");
    await store.payDue(recordBatch);
    assert.equal(await countRows(database, "entries WHERE entry LIKE 'refund%'"), 1501);
    assert.equal(await countRows(database, "petrel_charges"), 3); // Two are pending, and one holds the purged keys.
    for (const retentionMs of [-1, undefined, NaN, "1"]) await assert.rejects(store.purgeCharges(retentionMs), /retentionMs/);
  },

  async "the metrics have the names of the alert rules"(ledger) {
    const { t, net, store } = ledger;
    const metrics = new PayoutMetrics();
    await publishChargedRound(ledger, 3);
    advanceClock(t, net, 3);
    await settleRounds(net.createClient(), store, 1, { metrics });
    const text = metrics.formatMetrics() + (await store.formatMetrics());
    const getValue = (name) => Number(text.split(`\npetrel_payout_${name} `)[1].split("\n")[0]);
    const names = ["rounds_behind", "outbox_payments", "outbox_refused_payments", 'charge_duration_seconds_bucket{le="+Inf"}'];
    assert.deepEqual(names.map(getValue), [2, 3, 0, 3]);
    assert.equal(Math.floor(getValue("cutoff_to_settlement_seconds") / net.network.round_duration_seconds), 2);
    const rules = readFileSync(new URL("../../../deploy/payout-alerts.yml", import.meta.url), "utf8");
    for (const [name] of rules.matchAll(/petrel_payout_\w+/g)) assert.match(text, new RegExp(`^${name}[ {]`, "m"));
    if (process.env.CI) execFileSync("promtool", ["check", "metrics"], { input: text });
  },

  async "a store of release 0.4.0 opens whole"({ database }, driver) {
    const dump = readFileSync(new URL("../../../client/payout/testdata/store-0.4.0.sql", import.meta.url), "utf8");
    const tables = "checkpoint charges withdrawals refused_outputs staged_inputs outbox_ranges outbox decided_labels purged_labels";
    await (driver.exec ?? driver.query).call(driver, tables.replace(/\w+/g, "DROP TABLE petrel_$&;") + dump);
    const rows = await database.runTransaction((query) => query("SELECT * FROM petrel_charges ORDER BY status"));
    const store = await SqlOutbox.open(database);
    const { network_id: networkId, exceptions } = await store.loadCheckpoint();
    assert.deepEqual([rows.length, exceptions.length, await countRows(database, "petrel_refused_outputs")], [6, 2, 1]);
    for (const { submission_id: id, status, round } of rows) {
      assert.deepEqual(await store.getOutcome({ networkId, id }), { status, round: Number(round) });
    }
    const charger = store.createCharger(recordDebits);
    const results = await Promise.allSettled(["paid", "pending", "expired"].map((withdrawalKey) =>
      charger.addCharge({ networkId, id: generateIds(4, 1)[0], account: "o'brien", withdrawalKey })));
    assert.deepEqual(results.map(({ reason }) => reason?.code), ["repeated_withdrawal", "repeated_withdrawal", undefined]);
    assert.equal(await store.purgeCharges(0), 5);
    await abandonNetwork(store, networkId);
    await store.payDue(recordBatch);
    assert.equal(await countRows(database, "entries WHERE entry LIKE 'refund % o''brien'"), 2);
  },
};

const postgresTests = {
  async "a charge does not wait for the commit of a round"(ledger) {
    const { net, store, database } = ledger;
    const { ids, outputs } = await publishChargedRound(ledger, 3);
    const runTransaction = (update) => database.runTransaction((query) => update(async (statement, values) => {
      const rows = await query(statement, values);
      if (statement.startsWith("INSERT INTO petrel_checkpoint")) {
        ids.push(...generateIds(2, 1));
        await store.createCharger(recordDebits).addCharge(createCharge(net.network.network_id, ids.at(-1)));
      }
      return rows;
    }));
    await settleRounds(net.createClient(), await SqlOutbox.open({ ...database, runTransaction }), 1);
    await store.payDue(recordBatch);
    assert.equal(ids.length, 5);
    await expectBooks(database, ids, outputs);
  },
};

testOutboxOnEachDatabase("the outbox", outboxTests, postgresTests);
