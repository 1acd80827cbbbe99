// A wallet with bulk statements, for rounds of several ranges. Its table `entries` has one row for each movement of a coin.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { runPayoutLoop } from "../../dist/payout/index.js";

export const formatPayment = ({ id, payload }) => `pay ${id} ${Buffer.from(payload).toString("hex")}`;

function addEntries(query, entries) {
  return query(`INSERT INTO entries VALUES ${entries.map((_, index) => `($${index + 1})`).join()}`, entries);
}

export async function recordDebits(query, charges) {
  await addEntries(query, charges.map(({ id }) => `debit ${id}`));
}

export function recordBatch(query, { outputs, refunds }) {
  return addEntries(query, [...outputs.map(formatPayment), ...refunds.map(({ id, account }) => `refund ${id} ${account}`)]);
}

export function generateIds(label, count) {
  return Array.from({ length: count }, () => `${label}-${randomBytes(32).toString("hex")}`);
}

export const createCharge = (networkId, id) => ({ networkId, id, account: `owner of ${id}` });

export async function addCharges(store, networkId, ids) {
  const charger = store.createCharger(recordDebits);
  await Promise.all(ids.map((id) => charger.addCharge(createCharge(networkId, id))));
  return ids;
}

export async function countRows(database, source) {
  const [{ count }] = await database.runTransaction((query) => query(`SELECT count(*) AS count FROM ${source}`));
  return Number(count);
}

/** Requires exactly one entry for each debited ID, paid output and refunded ID. */
export async function expectBooks(database, debitedIds, paidOutputs, refundedIds = []) {
  const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
  const refunds = refundedIds.map((id) => `refund ${id} owner of ${id}`);
  const expected = [...debitedIds.map((id) => `debit ${id}`), ...paidOutputs.map(formatPayment), ...refunds];
  assert.equal(rows.length, expected.length);
  assert.deepEqual(rows.map(({ entry }) => entry).sort(), expected.sort());
}

/** Runs a worker until it has settled `lastRound`. */
export async function settleRounds(client, store, lastRound, options = {}) {
  const end = new Error(`round ${lastRound} is settled`);
  const onSettlement = ({ round }) => round === lastRound && Promise.reject(end);
  await runPayoutLoop(client, store, { verifyRound: "signatures-only", onSettlement, ...options }).catch((error) => {
    if (error !== end) throw error;
  });
}

/** Returns `store` with some of its methods, or of those of its `staging`, replaced. */
export function replaceMethods(store, { commit = store.commit.bind(store), ...staging }) {
  return { loadCheckpoint: () => store.loadCheckpoint(), commit, staging: { ...store.staging, ...staging } };
}
