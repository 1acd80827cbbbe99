import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { SqlOutbox, wrapPostgres } from "../dist/payout/index.js";
import {
  addCharges, countRows, createCharge, expectBooks, generateIds, recordBatch, recordDebits, settleRounds,
} from "./support/books.js";
import { createTemporaryDirectory, startNetwork } from "./support/network.js";
import { postgresSkipReason, startPostgres } from "./support/postgres.js";

const [SENT_COUNT, UNSENT_COUNT, REFUSED_INDEX, MIN_STEP_COUNT] = [2001, 30, 1007, 45];

/** Repeats each charge until it is confirmed, and never after that. The result stops the load, and returns the IDs. */
function startChargingLoad(store, networkId, label) {
  const [charger, confirmedIds] = [store.createCharger(recordDebits), []];
  let isRunning = true;
  const callers = Array.from({ length: 8 }, async () => {
    while (isRunning) {
      const charge = { ...createCharge(networkId, generateIds(label, 1)[0]), withdrawalKey: "order" };
      for (let isConfirmed = false; !isConfirmed; await setTimeout(50)) {
        isConfirmed = await charger.addCharge(charge).then(() => true, () => false);
      }
      confirmedIds.push(charge.id);
    }
  });
  return async () => {
    isRunning = false;
    await Promise.all(callers);
    return confirmedIds;
  };
}

async function testCrashAtEachStep(t, victim) {
  // The page cache outlives the server, so it needs no fsync. It loses each commit that the store leaves asynchronous.
  const server = await startPostgres(t, ["fsync=off", "synchronous_commit=off", "wal_writer_delay=10s"]);
  const pool = new pg.Pool({ ...server.options, allowExitOnIdle: true });
  const [database, net, cwd] = [wrapPostgres(pool), await startNetwork(t, 3), await createTemporaryDirectory(t)];
  const networkId = net.network.network_id;
  await writeFile(join(cwd, "network.json"), JSON.stringify(net.network));
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const store = await SqlOutbox.open(database);
  await net.publishRound();
  await settleRounds(net.createClient(), store, 1);
  const sentIds = await addCharges(store, networkId, await net.addSubmissions(SENT_COUNT, 1));
  const unsentIds = await addCharges(store, networkId, generateIds(1, UNSENT_COUNT));
  const outputs = await net.createClient().getOutputs(await net.publishRound());

  const stopLoad = startChargingLoad(store, networkId, 3);
  const settings = JSON.stringify({ poolOptions: server.options, refusedIndex: REFUSED_INDEX, lastRound: 2 });
  let stepCount = 0;
  let loadIds;
  try {
    for (let ending; ending !== 0; ) {
      const worker = fork(join(import.meta.dirname, "support/stepping-worker.js"), [settings], { cwd, signal: t.signal });
      worker.on("message", () => {
        stepCount++;
        if (victim === "worker") worker.kill("SIGKILL");
        else server.crash().then(() => worker.send("continue"));
      });
      const [code, signal] = await once(worker, "exit");
      ending = signal ?? code;
      assert.ok(ending === 0 || ending === "SIGKILL", `the worker has ended with ${ending}`);
    }
  } finally {
    loadIds = await stopLoad();
  }
  t.diagnostic(`${stepCount} crashes during ${loadIds.length} charges`);
  assert.ok(stepCount >= MIN_STEP_COUNT && loadIds.length >= stepCount);

  const allIds = [...sentIds, ...unsentIds, ...loadIds];
  assert.equal(await countRows(database, `petrel_outbox WHERE output_index = ${REFUSED_INDEX}`), 1);
  await pool.query("UPDATE petrel_outbox SET due_at = 0");
  await store.payDue(recordBatch);
  await expectBooks(database, allIds, outputs, unsentIds);
  assert.equal(await countRows(database, "petrel_charges WHERE status = 'published' AND round = 2"), SENT_COUNT);
  await net.publishRound();
  await net.publishRound();
  await settleRounds(net.createClient(), store, 4);
  await store.payDue(recordBatch);
  await expectBooks(database, allIds, outputs, [...unsentIds, ...loadIds]);
  for (const table of ["petrel_outbox", "petrel_outbox_ranges", "petrel_staged_inputs"]) assert.equal(await countRows(database, table), 0);
}

describe("the books balance after a crash at each step", { skip: postgresSkipReason, concurrency: true }, () => {
  for (const victim of ["worker", "database"]) test(`of the ${victim}`, (t) => testCrashAtEachStep(t, victim));
});
