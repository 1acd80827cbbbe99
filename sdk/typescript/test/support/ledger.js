import assert from "node:assert/strict";
import { test } from "node:test";
import pg from "pg";
import { runPayoutLoop, SqlStore, wrapPostgres, wrapSqlite } from "../../dist/payout/index.js";
import { decodePayload, startNetwork } from "./network.js";
import { postgresSkipReason, startPostgres } from "./postgres.js";

export const sqlite = await import("node:sqlite").catch(() => undefined);
export const sqliteSkipReason = !sqlite && "node:sqlite needs Node.js 24";
export const addEntry = (query, entry) => query("INSERT INTO entries VALUES ($1)", [entry]);

export async function recordSettlement(query, { outputs, expired }) {
  for (const output of outputs) await addEntry(query, `pay ${decodePayload(output)}`);
  for (const { account } of expired) await addEntry(query, `refund ${account}`);
}

/** A wallet that writes one row for each debit, payment and refund. A withdrawal's name is both its account and its payload. */
async function openLedger(t, database) {
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const [store, net] = await Promise.all([SqlStore.open(database, recordSettlement), startNetwork(t, 3), SqlStore.open(database)]);
  const ledger = {
    t, database, store, net,
    createCharge(account, label, source = net) {
      const submission = source.createSubmission(account, label);
      const client = source.createClient();
      return { networkId: source.network.network_id, id: client.getSubmissionId(submission), account, submit: () => client.submit(submission) };
    },
    debitAccount: (charge) => store.addCharge(charge, (query) => addEntry(query, `debit ${charge.account}`)).then(() => charge),
    chargeWithdrawal: (...parameters) => ledger.debitAccount(ledger.createCharge(...parameters)),
    sendWithdrawal: async (...parameters) => (await ledger.chargeWithdrawal(...parameters)).submit(),
    /** Runs a worker until the checkpoint has `sequence`. `intercept` wraps each commit. */
    async runWorker(sequence, { intercept = (commit) => commit(), target = store, client = net.createClient(), ...options } = {}) {
      const controller = new AbortController();
      const loadCheckpoint = async () => {
        const checkpoint = await target.loadCheckpoint();
        if (checkpoint?.sequence >= sequence) controller.abort();
        return checkpoint;
      };
      const commit = (settle) => intercept(() => target.commit(settle)).then(loadCheckpoint);
      await runPayoutLoop(client, { loadCheckpoint, commit }, { verifyRound: "signatures-only", signal: controller.signal, ...options }).catch((error) => {
        if (error !== controller.signal.reason) throw error;
      });
    },
    /** Requires one debit for each name, and one payment or refund, except for `pending` ones. */
    async expectEntries(paid, refunded, pending = []) {
      const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
      const expected = Object.entries({ debit: [...paid, ...refunded, ...pending], pay: paid, refund: refunded }).flatMap(([kind, names]) => names.map((name) => `${kind} ${name}`));
      assert.deepEqual(rows.map(({ entry }) => entry).sort(), expected.sort());
    },
  };
  return ledger;
}

/** Runs each test with the ledger of an empty database, and with its SQLite connection or PostgreSQL pool. */
export function testOnEachDatabase(title, ledgerTests, postgresTests = {}, sqliteTests = {}) {
  test(`${title} on SQLite`, { skip: sqliteSkipReason }, async (t) => {
    for (const [name, runTest] of Object.entries({ ...ledgerTests, ...sqliteTests })) {
      const connection = new sqlite.DatabaseSync(":memory:");
      await t.test(name, async (t) => runTest(await openLedger(t, wrapSqlite(connection)), connection));
    }
  });

  test(`${title} on PostgreSQL`, { skip: postgresSkipReason }, async (t) => {
    const server = await startPostgres(t);
    for (const [index, [name, runTest]] of Object.entries({ ...ledgerTests, ...postgresTests }).entries()) {
      await t.test(name, async (t) => {
        const pool = new pg.Pool({ ...server, options: `-c search_path=ledger${index} -c default_transaction_isolation=serializable` });
        t.after(() => pool.end());
        await pool.query(`CREATE SCHEMA ledger${index}`);
        await runTest(await openLedger(t, wrapPostgres(pool)), pool);
      });
    }
  });
}
