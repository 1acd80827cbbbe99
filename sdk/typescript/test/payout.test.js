import assert from "node:assert/strict";
import { abandonNetwork, runPayoutLoop, SqlStore } from "../dist/payout/index.js";
import { addEntry, recordSettlement, testOnEachDatabase, testOutboxOnEachDatabase } from "./support/ledger.js";
import { dropConnection, limitToPaths, startNetwork } from "./support/network.js";

const connectionLost = new Error("connection lost");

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
    if (ledger.store.staging) await net.publishRound().then(() => ledger.runWorker(3)); // An outbox refunds after the round's commit.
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

testOnEachDatabase("the payout loop", ledgerTests, postgresTests);
testOutboxOnEachDatabase("the payout loop with an outbox", ledgerTests, postgresTests);
