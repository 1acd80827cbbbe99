// The staged ranges of a round, from their insertion to the status of their charges.
import { RANGE_SIZE } from "../client/follow.js";
import { type Header, PAYLOAD_SIZE, type SubmissionId } from "../protocol/index.js";
import { runConcurrently } from "./concurrent.js";
import { PayoutError } from "./errors.js";
import { type OutputRange, packOutputs } from "./ranges.js";
import { formatOutcomeUpdate, readCharges } from "./sql-charge-rows.js";
import type { SqlDatabase, SqlQuery, SqlRow, SqlValue } from "./sql-database.js";
import { RANGE_KEY } from "./sql-schema.js";
import { IS_UNDECIDED, runBulkUpdate, type Transaction } from "./sql-statements.js";
import type { Settlement, StagedRange } from "./store.js";

/** Selects one row of a table of ranges by the result of getRangeKey. */
export const IS_COMMITTED_RANGE = "round = $1 AND header_hash = $2 AND first_index = $3 AND is_committed = 1";

export function getRangeKey({ round, header_hash, first_index }: SqlRow): SqlValue[] {
  return [round, header_hash, first_index] as SqlValue[];
}

/**
 * Returns the header_hash of the empty rows that stageRange adds to petrel_staged_inputs, one with each range.
 * A database that still has them also has the charges that those calls saw. The ranges do not show that:
 * after a restore, another loop can have staged them again, and found a charge missing.
 */
function formatMarkerKey(header: Header, stagingId: string): string {
  return `${header.header_hash}:${stagingId}`;
}

/** Returns the inputs that have no pending charge. */
export function stageRange(
  database: SqlDatabase, header: Header, range: StagedRange,
): Promise<SubmissionId[]> {
  const ids = JSON.stringify(range.inputIds);
  return runBulkUpdate(database, async (tx) => {
    await tx.query(
      "INSERT INTO petrel_staged_inputs VALUES ($1, $2, $3, 0, $4), ($1, $5, $3, 0, '') ON CONFLICT DO NOTHING",
      [header.round, header.header_hash, range.firstIndex, ids, formatMarkerKey(header, range.stagingId)],
    );
    await insertOutputRange(tx.query, header, range);
    const [{ count }] = await tx.query(
      `SELECT count(*) AS count FROM petrel_charges WHERE submission_id ${tx.dialect.isListed} AND ${IS_UNDECIDED}`,
      [ids],
    );
    if (Number(count) === range.inputIds.length) return [];
    const charges = await readCharges(tx, range.inputIds);
    return range.inputIds.filter((id) => charges.get(id)?.status !== "pending");
  });
}

/** Leaves the range uncommitted. An existing row has the same payloads, because its key names the header. */
async function insertOutputRange(
  query: SqlQuery, header: Header, { firstIndex, payloads }: OutputRange,
): Promise<void> {
  const { round, header_hash, network_id } = header;
  await query("INSERT INTO petrel_outbox_ranges VALUES ($1, $2, $3, 0, $4, $5, $6, $7) ON CONFLICT DO NOTHING",
    [round, header_hash, firstIndex, network_id, payloads.length / PAYLOAD_SIZE, Date.now(), payloads]);
}

/** Makes the outputs of `settlement` payable. */
export async function queueOutputs(
  query: SqlQuery, { header, isStaged, stagingId = "", outputs }: Settlement,
): Promise<void> {
  if (!header) return;
  for (const range of packOutputs(outputs)) await insertOutputRange(query, header, range);
  const stagedCount = isStaged ? header.input_count : 0;
  if (stagedCount > 0) {
    const [{ count }] = await query(
      "SELECT count(*) AS count FROM petrel_staged_inputs WHERE round = $1 AND header_hash = $2",
      [header.round, formatMarkerKey(header, stagingId)],
    );
    checkRangeCount("this worker", Number(count), header, stagedCount);
  }
  await commitRanges(query, "petrel_staged_inputs", header, stagedCount);
  await commitRanges(query, "petrel_outbox_ranges", header, stagedCount + outputs.length);
}

/**
 * Makes the `rowCount` rows of `header` in `table` effective, and deletes every other staged range. Nothing
 * else sets is_committed, so a range that a slower worker stages again after its payment is never paid.
 */
async function commitRanges(query: SqlQuery, table: string, header: Header, rowCount: number): Promise<void> {
  if (rowCount > 0) {
    const { length } = await query(
      `UPDATE ${table} SET is_committed = 1 WHERE round = $1 AND header_hash = $2 AND is_committed = 0 RETURNING 1`,
      [header.round, header.header_hash],
    );
    checkRangeCount(table, length, header, rowCount);
  }
  await query(`DELETE FROM ${table} WHERE is_committed = 0`);
}

function checkRangeCount(holder: string, count: number, header: Header, rowCount: number): void {
  const expectedCount = Math.ceil(rowCount / RANGE_SIZE);
  const finding = `${holder} has ${count} ranges of round ${header.round}, expected ${expectedCount}`;
  if (count !== expectedCount) throw new PayoutError("ranges_lost", `the store has lost staged ranges: ${finding}`);
}

export async function recordInputs(database: SqlDatabase): Promise<void> {
  const ranges = (await database.runTransaction(listUnrecordedRanges)).values();
  await runConcurrently(database.dialect.concurrency, async (failure) => {
    for (const range of ranges) {
      failure.throwIfAborted();
      await runBulkUpdate(database, (tx) => recordRange(tx, range));
    }
  });
}

/** Like recordInputs, inside `tx`. */
export async function recordRemainingInputs(tx: Transaction): Promise<void> {
  for (const range of await listUnrecordedRanges(tx.query)) await recordRange(tx, range);
}

function listUnrecordedRanges(query: SqlQuery): Promise<SqlRow[]> {
  return query(`SELECT ${RANGE_KEY} FROM petrel_staged_inputs WHERE is_committed = 1 ORDER BY ${RANGE_KEY}`);
}

/** Marks the charges of one range as published. It waits for another transaction that is doing so. */
async function recordRange(tx: Transaction, range: SqlRow): Promise<void> {
  const deletion = `DELETE FROM petrel_staged_inputs WHERE ${IS_COMMITTED_RANGE} RETURNING submission_ids`;
  const [row] = await tx.query(deletion, getRangeKey(range));
  if (row) await tx.query(formatOutcomeUpdate(tx), [row.submission_ids as string, "published", Number(range.round)]);
}
