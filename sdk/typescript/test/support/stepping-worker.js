// A payout worker that stops at each step that no worker with its directory has reached, until its parent sends a message.
// A step is the moment before a statement or after a commit, together with the earlier statements of its transaction.
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { Client, parseNetwork } from "../../dist/index.js";
import { CheckpointFile, createNativeVerifier } from "../../dist/node/index.js";
import { guardAgainstRollback, runPayoutLoop, SqlOutbox, wrapPostgres } from "../../dist/payout/index.js";
import { countRows, recordBatch } from "./books.js";
import { petrelPath } from "./cluster.js";

const { poolOptions, refusedIndex, lastRound } = JSON.parse(process.argv[2]);
let lastStop = Promise.resolve();
let isStepping = false;

function stopAtNewStep(moment, statements) {
  return (lastStop = lastStop.then(async () => {
    const digest = createHash("sha256").update([...statements].join()).digest("hex");
    if (!isStepping || !mkdirSync(`${moment}-${digest}`, { recursive: true })) return;
    process.send(`${moment} ${[...statements].at(-1).slice(0, 60)}`);
    await once(process, "message");
  }));
}

const pool = new pg.Pool(poolOptions);
const plainDatabase = wrapPostgres(pool);
const store = await SqlOutbox.open({
  ...plainDatabase,
  async runTransaction(update) {
    const statements = new Set(["BEGIN"]);
    const result = await plainDatabase.runTransaction(async (query) => {
      const result = await update(async (statement, values) => {
        await stopAtNewStep("before", statements.add(statement.replace(/ VALUES \(\$1\).*/, "")));
        return query(statement, values);
      });
      await stopAtNewStep("before", statements.add("COMMIT"));
      return result;
    });
    await stopAtNewStep("after", statements);
    return result;
  },
});
isStepping = true;

async function pay(query, payments) {
  if (payments.outputs.some(({ index }) => index === refusedIndex)) throw new Error("malformed payload");
  await recordBatch(query, payments);
}

/** It goes on after a failure of the database, as a restart would. */
async function settleRounds() {
  const client = new Client(parseNetwork(readFileSync("network.json", "utf8")));
  const guarded = guardAgainstRollback(store, new CheckpointFile("checkpoint.json"));
  // With uncharged inputs allowed, only the checkpoint prevents a second payment.
  const options = { verifyRound: createNativeVerifier({ executable: petrelPath }), allowUnchargedInputs: true };
  for (;;) {
    await runPayoutLoop(client, guarded, options).catch((error) => {
      if (error.name !== "Error" && !(error instanceof pg.DatabaseError)) throw error;
    });
    await lastStop;
  }
}

function countRemainingWork() {
  return countRows(plainDatabase, `(
    SELECT 1 WHERE NOT EXISTS (SELECT FROM petrel_checkpoint WHERE checkpoint::json->'header'->>'round' = '${lastRound}')
    UNION ALL SELECT 1 FROM petrel_charges WHERE status = 'pending' AND submission_id LIKE '${lastRound - 1}-%'
    UNION ALL SELECT 1 FROM petrel_outbox_ranges UNION ALL SELECT 1 FROM petrel_outbox WHERE attempt_count = 0) AS work`);
}

settleRounds();
store.runPayments(pay, { onError() {} });
while ((await countRemainingWork().catch(() => 1)) > 0) await setTimeout(20);
await lastStop;
process.exit();
