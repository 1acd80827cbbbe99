// createNativeVerifier, with the real program and with wrappers that damage its output.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createNativeVerifier } from "../dist/node/index.js";
import { SqlOutbox, SqlStore, wrapSqlite } from "../dist/payout/index.js";
import { addCharges, countRows, expectBooks, recordBatch, replaceMethods, settleRounds } from "./support/books.js";
import { petrelPath } from "./support/cluster.js";
import { sqlite, sqliteSkipReason as skip } from "./support/ledger.js";
import { createMirror, serveDirectory } from "./support/mirror.js";
import { createTemporaryDirectory, dropConnection, holdRequest, limitToPaths, refuseWith, startNetwork } from "./support/network.js";

const verifyRound = createNativeVerifier({ executable: petrelPath });

async function openWallet(t, submissionCount) {
  const [net, database] = [await startNetwork(t, 3), wrapSqlite(new sqlite.DatabaseSync(":memory:"))];
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const store = await SqlOutbox.open(database);
  const ids = await addCharges(store, net.network.network_id, await net.addSubmissions(submissionCount));
  return {
    net, database, store,
    settle: (options, client = net.createClient()) => settleRounds(client, store, 1, { verifyRound, ...options }),
    async expectNoPayment() {
      await store.payDue(recordBatch);
      await expectBooks(database, ids, []);
      assert.equal(await store.loadCheckpoint(), undefined);
    },
    async expectPayments() {
      net.setFault(undefined);
      await store.payDue(recordBatch);
      await expectBooks(database, ids, await net.createClient().getOutputs(await net.createClient().getRound(1)));
    },
  };
}

/** Returns the path of a shell script, in which $PETREL is the real program. */
async function writeWrapper(t, commands) {
  const path = join(await createTemporaryDirectory(t), "petrel");
  await writeFile(path, `#!/bin/bash\nPETREL=${petrelPath}\n${commands}\n`, { mode: 0o755 });
  return path;
}

test("a false proof makes no staged range payable", { skip }, async (t) => {
  const wallet = await openWallet(t, 1001);
  await wallet.net.publishForgedRound();
  const reported = [];
  const client = wallet.net.createClient({ onRetry: (error) => (error.name === "Error" ? reported.push(error.message) : assert.fail(error)) });
  await assert.rejects(wallet.settle({}, client), ({ name, failure }) => name === "TranscriptError" && failure.class === "shuffle_proof");
  assert.match(reported.join(), /shuffle_proof/);
  await wallet.expectNoPayment();
  await wallet.net.removeForgery();
  await wallet.settle();
  await wallet.expectPayments();
});

test("a verifier that dies or is cut off makes no range payable", { skip }, async (t) => {
  const wallet = await openWallet(t, 1001);
  const header = await wallet.net.publishRound();
  const recording = join(await createTemporaryDirectory(t), "messages");
  const recorder = createNativeVerifier({ executable: await writeWrapper(t, `$PETREL "$@" | tee ${recording}`) });
  await recorder(wallet.net.createClient(), header, {});
  const bytes = readFileSync(recording);
  const getEnd = (start) => start + 8 + bytes.readUInt32BE(start) + bytes.readUInt32BE(start + 4);
  const [firstEnd, secondEnd] = [getEnd(0), getEnd(getEnd(0))];
  assert.equal(getEnd(secondEnd), bytes.length);
  const printBytes = (start, end) => `tail -c +${start + 1} ${recording} | head -c ${end - start}`;
  for (const commands of [
    ...[0, 3, 8, firstEnd - 1, firstEnd, secondEnd, secondEnd + 8, bytes.length - 1].map((end) => printBytes(0, end)),
    `${printBytes(0, secondEnd)}; kill -KILL $$`,
    `cat ${recording}; kill -KILL $$`,
    `cat ${recording}; exit 1`,
    `${printBytes(0, firstEnd)}; ${printBytes(secondEnd, bytes.length)}`,
    `${printBytes(0, firstEnd)}; cat ${recording}`,
    `sed s/${header.header_hash}/${"1".repeat(64)}/ ${recording}`,
    "echo this is not petrel",
  ]) {
    const executable = await writeWrapper(t, commands);
    await assert.rejects(wallet.settle({ verifyRound: createNativeVerifier({ executable }) }), { name: "LocalError" }, commands);
    await wallet.expectNoPayment();
  }
  await assert.rejects(wallet.settle({ verifyRound: createNativeVerifier({ executable: `${recording}.missing` }) }), /ENOENT/);
  assert.equal(await countRows(wallet.database, "petrel_outbox_ranges"), 2);
  await wallet.settle({ verifyRound: createNativeVerifier({ executable: await writeWrapper(t, `cat ${recording}`) }) });
  await wallet.expectPayments();
});

test("the verifier's process ends with a failure of the store, an abort and its parent", { skip }, async (t) => {
  const wallet = await openWallet(t, 3);
  const header = await wallet.net.publishRound();
  const pidPath = join(await createTemporaryDirectory(t), "pid");
  const executable = await writeWrapper(t, `echo $$ >${pidPath}; exec $PETREL "$@"`);
  const options = { verifyRound: createNativeVerifier({ executable }) };
  async function waitForExit() {
    const getState = () => execFileSync("sh", ["-c", `ps -o stat= -p $(cat ${pidPath}); true`], { encoding: "utf8" });
    while (/^[^Z]/.test(getState())) await setTimeout(10);
  }
  let onRequest = () => {};
  wallet.net.setFault(limitToPaths(/transcript\/submissions/, () => holdRequest(onRequest()))); // No verdict can come.

  const failing = replaceMethods(wallet.store, { stageRange: () => Promise.reject(new Error("disk full")) });
  await assert.rejects(settleRounds(wallet.net.createClient(), failing, 1, options), /disk full/);
  await waitForExit();

  const controller = new AbortController();
  onRequest = () => controller.abort(new Error("shutdown"));
  await assert.rejects(wallet.settle({ ...options, signal: controller.signal }), /shutdown/);
  await waitForExit();

  const parent = spawn(process.execPath, ["--input-type=module", "--eval", `
    import { createNativeVerifier } from ${JSON.stringify(import.meta.resolve("../dist/node/index.js"))};
    const [executable, network, header] = ${JSON.stringify([executable, wallet.net.network, header])};
    await createNativeVerifier({ executable })({ network, configuration: { network } }, header, {});`], { stdio: "inherit" });
  onRequest = () => parent.kill("SIGKILL");
  assert.deepEqual(await once(parent, "exit"), [null, "SIGKILL"]);
  await waitForExit();
  await wallet.expectNoPayment();
});

test("an outage is retried, and a pruned round needs a mirror or its name", { skip }, async (t) => {
  const wallet = await openWallet(t, 3);
  const { net } = wallet;
  await net.publishRound();
  const mirror = await serveDirectory(t, await createMirror(t, net, 1));
  net.setFault(limitToPaths(/transcript/, dropConnection));
  const onRetry = ({ name }) => name === "RequestError" && net.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")));
  await assert.rejects(wallet.settle({}, net.createClient({ onRetry })), { failureClass: "pruned", message: /payPrunedRounds/ });
  await wallet.expectNoPayment();
  await wallet.settle({}, net.createClient({ mirror }));
  await wallet.expectPayments();
});

test("a transcript of another signed header is a fork", { skip }, async (t) => {
  const { net } = await openWallet(t, 3);
  const forked = await net.signHeader({ ...(await net.publishRound()), previous_header_hash: "11".repeat(32) });
  await assert.rejects(verifyRound(net.createClient(), forked, {}), { name: "ForkError" });
});

test("the verifier follows moved operators, and serves a callback and followOutputs", { skip }, async (t) => {
  const { net, database } = await openWallet(t, 3);
  await net.publishRound([], [{ addresses: net.directUrls.map((api_url, index) => ({ operator: index + 1, api_url })) }]);
  for (let round = 2; round <= 4; round++) await net.publishRound();
  net.setFault(limitToPaths(/transcript/, dropConnection));
  const outputs = [];
  const store = await SqlStore.open(database, async (_, settlement) => outputs.push(...settlement.outputs));
  await settleRounds(net.createClient({ onRetry: assert.fail }), store, 1, { verifyRound });
  assert.deepEqual(outputs.map(({ index }) => index), [0, 1, 2]);
  assert.deepEqual((await net.createClient().followOutputs({ verifyRound }).next()).value, outputs[0]);
});

test("a worker of the pool checks the round", { skip }, async (t) => {
  const wallet = await openWallet(t, 3);
  await wallet.net.publishRound();
  const secretPath = join(await createTemporaryDirectory(t), "workers.secret");
  await writeFile(secretPath, "5".repeat(64));
  const worker = spawn(petrelPath, ["verify-worker", "--listen", "127.0.0.1:0", "--worker-secret", secretPath]);
  t.after(() => worker.kill("SIGKILL"));
  const lines = createInterface({ input: worker.stderr })[Symbol.asyncIterator]();
  const [, address] = /address=(\S+)/.exec((await lines.next()).value);
  const verifyRound = createNativeVerifier({ executable: petrelPath, pool: { workers: [address], secretPath } });
  await wallet.settle({ verifyRound }, wallet.net.createClient({ onRetry: assert.fail }));
  assert.match((await lines.next()).value, /checked a range.* round=1 row_count=3 /);
  await wallet.expectPayments();
});

test("a missing package is named at the start", () => {
  assert.throws(() => createNativeVerifier(), new RegExp(`petrel-verifier-${process.platform}-${process.arch} is not installed`));
});
