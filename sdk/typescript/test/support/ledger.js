import assert from "node:assert/strict";
import { test } from "node:test";
import pg from "pg";
import { runPayoutLoop, SqlOutbox, SqlStore, wrapPostgres, wrapSqlite } from "../../dist/payout/index.js";
import { decodePayload, startNetwork } from "./network.js";
import { postgresSkipReason, startPostgres } from "./postgres.js";

export const sqlite = await import("node:sqlite").catch(() => undefined);
export const sqliteSkipReason = !sqlite && "node:sqlite needs Node.js 24";
export const addEntry = (query, entry) => query("INSERT INTO entries VALUES ($1)", [entry]);

export async function recordSettlement(query, { outputs, expired }) {
  for (const output of outputs) await addEntry(query, `pay ${decodePayload(output)}`);
  for (const { account } of expired) await addEntry(query, `refund ${account}`);
}

export const recordPayments = (query, { outputs, refunds }) => recordSettlement(query, { outputs, expired: refunds });

/** A wallet that writes one row for each debit, payment and refund. A withdrawal's name is both its account and its payload. */
async function openLedger(t, database, hasOutbox) {
  await database.runTransaction((query) => query("CREATE TABLE entries (entry TEXT)"));
  const opening = hasOutbox ? SqlOutbox.open(database) : SqlStore.open(database, recordSettlement);
  const [store, net] = await Promise.all([opening, startNetwork(t, 3), SqlStore.open(database)]);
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
    /** Runs a worker until the checkpoint has `sequence`, and pays the outbox. `intercept` wraps each commit but those after a staged round. */
    async runWorker(sequence, { intercept = (commit) => commit(), target = store, client = net.createClient(), ...options } = {}) {
      const controller = new AbortController();
      const loadCheckpoint = async () => {
        const checkpoint = await target.loadCheckpoint();
        if (checkpoint?.sequence >= sequence) controller.abort();
        return checkpoint;
      };
      // A staged round has the limit 0. The worker then stops only after the commit of its refunds.
      const commit = (settle, maxChargeCount) => {
        const commitTarget = () => target.commit(settle, maxChargeCount);
        return (maxChargeCount > 0 ? commitTarget() : intercept(commitTarget)).then(() => maxChargeCount === 0 || loadCheckpoint());
      };
      await runPayoutLoop(client, { loadCheckpoint, commit, staging: target.staging }, { verifyRound: "signatures-only", signal: controller.signal, ...options }).catch((error) => {
        if (error !== controller.signal.reason) throw error;
      });
      await store.payDue?.(recordPayments);
    },
    /** Requires one debit for each name, and one payment or refund, except for `pending` ones. */
    async expectEntries(paid, refunded, pending = []) {
      await store.payDue?.(recordPayments);
      const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
      const expected = Object.entries({ debit: [...paid, ...refunded, ...pending], pay: paid, refund: refunded }).flatMap(([kind, names]) => names.map((name) => `${kind} ${name}`));
      assert.deepEqual(rows.map(({ entry }) => entry).sort(), expected.sort());
    },
  };
  return ledger;
}

/** Runs each test with the ledger of an empty database, and with its SQLite connection or PostgreSQL pool. */
export function testOnEachDatabase(title, ledgerTests, postgresTests = {}, sqliteTests = {}, { hasOutbox = false } = {}) {
  test(`${title} on SQLite`, { skip: sqliteSkipReason }, async (t) => {
    for (const [name, runTest] of Object.entries({ ...ledgerTests, ...sqliteTests })) {
      const connection = new sqlite.DatabaseSync(":memory:");
      await t.test(name, async (t) => runTest(await openLedger(t, wrapSqlite(connection), hasOutbox), connection));
    }
  });

  test(`${title} on PostgreSQL`, { skip: postgresSkipReason }, async (t) => {
    const { options: server } = await startPostgres(t);
    for (const [index, [name, runTest]] of Object.entries({ ...ledgerTests, ...postgresTests }).entries()) {
      await t.test(name, async (t) => {
        const pool = new pg.Pool({ ...server, options: `-c search_path=ledger${index} -c default_transaction_isolation=serializable` });
        t.after(() => pool.end());
        await pool.query(`CREATE SCHEMA ledger${index}`);
        await runTest(await openLedger(t, wrapPostgres(pool), hasOutbox), pool);
      });
    }
  });
}

/** Like testOnEachDatabase, with a SqlOutbox as the ledger's store. */
export function testOutboxOnEachDatabase(title, ledgerTests, postgresTests = {}, sqliteTests = {}) {
  testOnEachDatabase(title, ledgerTests, postgresTests, sqliteTests, { hasOutbox: true });
}
