// The rows of petrel_outbox_ranges and petrel_outbox, as payments.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Output } from "../client/follow.js";
import { type RoundIdentity, unpackOutputs } from "./ranges.js";
import type { SqlRow } from "./sql-database.js";
import { executeInBatches, type Transaction } from "./sql-statements.js";
import type { Charge } from "./store.js";

/** One batch of the outbox, of at most 1,000 entries. Batches have no order. */
export interface Payments {
  /** The payloads to pay. Equal payloads are separate withdrawals. */
  outputs: Output[];
  /** The expired charges. No settlement ever pays their submissions. */
  refunds: Charge[];
}

function decodeRound({ network_id, round, header_hash }: SqlRow): RoundIdentity {
  return { network_id, round: Number(round), header_hash } as RoundIdentity;
}

export function decodeRanges(rows: SqlRow[]): Payments {
  const outputs = rows.flatMap((row) =>
    unpackOutputs(decodeRound(row), { firstIndex: Number(row.first_index), payloads: row.payloads as Uint8Array }));
  return { outputs, refunds: [] };
}

/** A row of petrel_outbox with the round 0 is a refund. */
export function decodeSingles(rows: SqlRow[]): Payments {
  const payments: Payments = { outputs: [], refunds: [] };
  for (const row of rows) {
    const range = { firstIndex: Number(row.output_index), payloads: hexToBytes(row.payload as string) };
    if (Number(row.round) > 0) payments.outputs.push(...unpackOutputs(decodeRound(row), range));
    else payments.refunds.push({ networkId: row.network_id, id: row.id, account: row.account } as Charge);
  }
  return payments;
}

/** Adds a row to petrel_outbox for each payment, which is due at once. */
export async function insertSingles(
  { query, dialect }: Transaction, payments: Payments, createdAt: number,
): Promise<void> {
  const statement = `INSERT INTO petrel_outbox SELECT value->>0, value->>1, ${dialect.formatTextColumn(2)},
    CAST(value->>3 AS BIGINT), value->>4, CAST(value->>5 AS BIGINT), value->>6, CAST($2 AS BIGINT), 0, 0, ''
    FROM ${dialect.listedRows}`;
  await executeInBatches(query, statement, payments.outputs, ({ id, round, index, headerHash, payload }) =>
    [`${headerHash}:${index}`, id.split(":")[0], "", round, headerHash, index, bytesToHex(payload)], createdAt);
  await executeInBatches(query, statement, payments.refunds, ({ id, networkId, account }) =>
    [id, networkId, dialect.encodeText(account), 0, "", 0, ""], createdAt);
}
