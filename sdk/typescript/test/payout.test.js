import assert from "node:assert/strict";
import { test } from "node:test";
import pg from "pg";
import { abandonNetwork, runPayoutLoop, SqlStore, wrapPostgres, wrapSqlite } from "../dist/payout/index.js";
import { decodePayload, dropConnection, limitToPaths, startNetwork } from "./support/network.js";
import { postgresSkipReason, startPostgres } from "./support/postgres.js";

const sqlite = await import("node:sqlite").catch(() => undefined);
const connectionLost = new Error("connection lost");
const addEntry = (query, entry) => query("INSERT INTO entries VALUES ($1)", [entry]);

async function recordSettlement(query, { outputs, expired }) {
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

const ledgerTests = {
  async "a charge is debited once, and refused once its rounds are consumed"({ net, store, ...ledger }) {
    const [late, unsent, uncharged] = [await ledger.chargeWithdrawal("late", 1), await ledger.chargeWithdrawal("o'unsent", 1), ledger.createCharge("uncharged", 1)];
    await net.publishRound();
    await ledger.runWorker(1);
    await ledger.debitAccount({ ...late, id: late.id.toUpperCase() });
    await assert.rejects(ledger.debitAccount({ ...late, account: "mallory" }), { code: "other_account" });
    await assert.rejects(store.addCharge(uncharged, () => Promise.reject(connectionLost)), connectionLost);
    assert.deepEqual([await store.getOutcome(unsent), await store.getOutcome(uncharged)], [{ status: "pending", round: 0 }, { status: "unknown", round: 0 }]);
    await Promise.all([late.submit(), ledger.sendWithdrawal("later", 1)]);
    await net.publishRound();
    await ledger.runWorker(2, { intercept: (commit) => ledger.chargeWithdrawal("last", 1).then(commit) });
    for (const charge of [unsent, uncharged]) await assert.rejects(ledger.debitAccount(charge), { code: "expired" });
    assert.deepEqual(await store.getOutcome(await ledger.debitAccount(late)), { status: "published", round: 2 });
    await ledger.expectEntries(["late", "later"], ["o'unsent", "last"]);
  },

  async "a commit that is lost, or only its answer, pays once"({ net, database, ...ledger }) {
    await Promise.all([ledger.sendWithdrawal("a", 1), ledger.chargeWithdrawal("b", 1)]);
    const rolledBack = await SqlStore.open(database, (...parameters) => recordSettlement(...parameters).then(() => Promise.reject(connectionLost)));
    for (const round of [1, 2]) {
      await net.publishRound();
      await assert.rejects(ledger.runWorker(round, { target: rolledBack }), connectionLost);
      await assert.rejects(ledger.runWorker(round, { intercept: (commit) => commit().then(() => Promise.reject(connectionLost)) }), connectionLost);
    }
    await ledger.expectEntries(["a"], ["b"]);
  },

  async "concurrent workers commit each round once"({ net, ...ledger }) {
    for (const label of [1, 2, 3]) {
      await Promise.all([ledger.sendWithdrawal(`a${label}`, label), ledger.chargeWithdrawal(`b${label}`, label)]);
      await net.publishRound();
    }
    const runWorker = (options) => ledger.runWorker(3, { allowUnchargedInputs: true, ...options }); // That check would also stop a second payment.
    await runWorker({ intercept: (commit) => Promise.all([runWorker(), runWorker()]).then(commit) });
    await ledger.expectEntries(["a1", "a2", "a3"], ["b1", "b2"], ["b3"]);
  },

  async "a fork stops the worker, and an abandoned network stays abandoned"({ t, net, store, ...ledger }) {
    await Promise.all([ledger.sendWithdrawal("paid", 1), ledger.sendWithdrawal("refunded", 2)]);
    const headers = [await net.publishRound()];
    await ledger.runWorker(1);
    headers.push(await net.publishRound());
    for (const header of headers) {
      const forked = await net.signHeader({ ...header, previous_header_hash: "11".repeat(32) });
      net.setFault(limitToPaths(new RegExp(`rounds/${header.round}(\\?|$)`), () => Response.json(forked)));
      await assert.rejects(ledger.runWorker(2), { name: "ForkError" });
    }
    net.setFault(undefined);
    const replacement = await startNetwork(t, 3);
    await assert.rejects(ledger.runWorker(2, { client: replacement.createClient() }), { code: "wrong_network" });
    await assert.rejects(abandonNetwork(store, replacement.network.network_id), { code: "wrong_network" });
    await ledger.sendWithdrawal("moved", 1, replacement);

    const abandon = () => abandonNetwork(store, net.network.network_id);
    await assert.rejects(ledger.runWorker(3, { allowUnchargedInputs: true, intercept: (commit) => abandon().then(abandon).then(commit) }), { code: "abandoned" });
    await assert.rejects(ledger.chargeWithdrawal("refused", 3), { code: "expired" });
    await replacement.publishRound();
    await ledger.runWorker(3, { client: replacement.createClient() });
    await ledger.expectEntries(["paid", "moved"], ["refunded"]);
  },

  async "a handover refunds the labels after the final round, and keeps the issuers pinned"({ net, store, ...ledger }) {
    await Promise.all([ledger.sendWithdrawal("final", 4), ledger.chargeWithdrawal("after final", 6)]);
    const successor = await net.startSuccessor();
    await ledger.sendWithdrawal("early", 1, successor);
    await successor.publishRound();
    await assert.rejects(ledger.runWorker(6), { code: "untrusted_issuer" });
    await ledger.expectEntries(["final"], ["after final"], ["early"]);
    await assert.rejects(ledger.chargeWithdrawal("refused", 7), { code: "expired" });
    await assert.rejects(abandonNetwork(store, net.network.network_id), { code: "wrong_network" });
    await ledger.runWorker(6, { trustedIssuers: successor.network.issuers });
    net.setFault(dropConnection);
    await successor.publishRound();
    await ledger.runWorker(7, { client: successor.createClient() });
    await ledger.expectEntries(["final", "early"], ["after final"]);
  },

  async "nothing is paid without a choice about proofs, valid proofs and a charge"({ net, store, ...ledger }) {
    const after = await net.publishRound(["paid by an earlier program"]);
    await ledger.sendWithdrawal("a", 2);
    await net.publishRound();
    for (const options of [undefined, {}, { verifyRound: false }]) await assert.rejects(runPayoutLoop(net.createClient(), store, options), /verifyRound is required/);
    await assert.rejects(ledger.runWorker(1), { code: "uncharged_input" });
    await assert.rejects(ledger.runWorker(1, { after, verifyRound: () => Promise.reject(new Error("invalid proof")) }), /invalid proof/);
    await ledger.expectEntries([], [], ["a"]);
    await ledger.runWorker(1, { after });
    await ledger.expectEntries(["a"], []);
  },
};

const postgresTests = {
  async "a charge that commits during an abandonment is refunded"({ net, store, ...ledger }) {
    await ledger.chargeWithdrawal("a", 1);
    let abandonment;
    let isAbandoned = false;
    await store.addCharge(ledger.createCharge("b", 1), async (query) => {
      abandonment = abandonNetwork(store, net.network.network_id).then(() => (isAbandoned = true));
      while (!isAbandoned && (await query("SELECT 1 FROM pg_locks WHERE NOT granted")).length === 0);
      await addEntry(query, "debit b");
    });
    await abandonment;
    await ledger.expectEntries([], ["a", "b"]);
  },

  async "a charge fails if its connection is lost or a statement's error is swallowed"({ store, ...ledger }) {
    for (const statement of ["SELECT 1 / 0", "SELECT pg_terminate_backend(pg_backend_pid())"]) {
      const charge = ledger.createCharge("a", 1);
      await assert.rejects(store.addCharge(charge, (query) => query(statement).catch(() => {})));
      assert.equal((await store.getOutcome(charge)).status, "unknown");
    }
  },
};

test("the payout loop on SQLite", { skip: !sqlite && "node:sqlite needs Node.js 24" }, async (t) => {
  for (const [name, runTest] of Object.entries(ledgerTests)) {
    await t.test(name, async (t) => runTest(await openLedger(t, wrapSqlite(new sqlite.DatabaseSync(":memory:")))));
  }
});

test("the payout loop on PostgreSQL", { skip: postgresSkipReason }, async (t) => {
  const server = await startPostgres(t);
  for (const [index, [name, runTest]] of Object.entries({ ...ledgerTests, ...postgresTests }).entries()) {
    await t.test(name, async (t) => {
      const pool = new pg.Pool({ ...server, options: `-c search_path=ledger${index} -c default_transaction_isolation=serializable` });
      t.after(() => pool.end());
      await pool.query(`CREATE SCHEMA ledger${index}`);
      await runTest(await openLedger(t, wrapPostgres(pool)));
    });
  }
});
