// Verifies the tokens of a batch of the outbox, and marks them as spent in the transaction that pays them.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Output } from "../client/follow.js";
import { PayoutError } from "../payout/errors.js";
import type { SqlQuery } from "../payout/sql-database.js";
import type { Payments } from "../payout/sql-payment-rows.js";
import { encodeList, type Transaction } from "../payout/sql-statements.js";
import { TokenError } from "./errors.js";
import type { Epoch, PrivateTokenKeys } from "./keys.js";
import { decodePayload } from "./payload.js";
import { addToTotals, readValidEpochs } from "./sql-epochs.js";

/** The number of bytes of an authenticator that identify a spent token. They are pseudorandom. */
const SPENT_ID_SIZE = 16;

/** A token of this wallet that has not been paid before. */
export interface TokenPayment {
  /** The token's idempotency key. Unlike the output's `id`, it is the same for all copies of a token. */
  id: string;
  /** Any 64 bytes that a user has chosen. */
  recipient: Uint8Array;
  amount: number;
  epoch: number;
  output: Output;
}

/** One batch of the outbox. Only `payments` needs an action. */
export interface TokenPayments {
  payments: TokenPayment[];
  /** The number of outputs that are another wallet's, forged, or of a retired epoch. */
  invalidCount: number;
  /** The number of outputs whose token was already spent. */
  repeatedCount: number;
  /** The number of expired submissions. Never refund one, because its token can still be spent. */
  expiredCount: number;
}

/** Makes the payments of a batch, by the rules of MakePayments. */
export type MakeTokenPayments = (query: SqlQuery, batch: TokenPayments) => Promise<unknown>;

function suspendPayments(cause: Error): never {
  throw new PayoutError("payments_suspended", cause.message, { cause });
}

export async function payTokens(
  tx: Transaction,
  keys: PrivateTokenKeys,
  pay: MakeTokenPayments,
  { outputs, refunds }: Payments,
): Promise<void> {
  const epochs = await readValidEpochs(tx.query, keys).catch(suspendPayments);
  const valid = await verifyOutputs(keys, epochs, outputs).catch(suspendPayments);
  const payments = await markSpent(tx, valid);
  const amounts = epochs.map(({ number }) =>
    payments.reduce((sum, { epoch, amount }) => (epoch === number ? sum + amount : sum), 0),
  );
  // A sale precedes the publication of its token. Concurrent batches can each pass this check.
  for (const [index, { number, soldAmount, paidAmount }] of epochs.entries()) {
    if (amounts[index] === 0 || paidAmount + amounts[index] <= soldAmount) continue;
    const finding = `epoch ${number} has sold ${soldAmount}, and would pay ${paidAmount + amounts[index]}`;
    suspendPayments(
      new TokenError("epoch_overdrawn", `${finding}, so its keys are stolen or the store has lost sales`),
    );
  }
  const [invalidCount, repeatedCount] = [outputs.length - valid.length, valid.length - payments.length];
  await pay(tx.query, { payments, invalidCount, repeatedCount, expiredCount: refunds.length });
  for (let index = epochs.length - 1; index >= 0; index--) {
    if (amounts[index] > 0) await addToTotals(tx.query, epochs[index].number, 0, amounts[index]);
  }
}

/** Returns the valid tokens, with their copies. A token names no epoch, so it tries each of `epochs` in turn. */
async function verifyOutputs(keys: PrivateTokenKeys, epochs: Epoch[], outputs: Output[]): Promise<TokenPayment[]> {
  const valid: TokenPayment[] = [];
  for (const epoch of epochs) {
    if (outputs.length === 0) break;
    const isValid = await keys.verifyPayloads(
      epoch,
      outputs.map(({ payload }) => payload),
    );
    for (const output of outputs.filter((_, index) => isValid[index])) {
      const { recipient, amount, authenticator } = decodePayload(output.payload);
      valid.push({
        id: bytesToHex(authenticator.subarray(0, SPENT_ID_SIZE)),
        recipient,
        amount,
        epoch: epoch.number,
        output,
      });
    }
    outputs = outputs.filter((_, index) => !isValid[index]);
  }
  return valid;
}

/** Returns the first copy of each token that was not spent. It waits for any other transaction that has marked one. */
async function markSpent({ query, dialect }: Transaction, valid: TokenPayment[]): Promise<TokenPayment[]> {
  if (valid.length === 0) return [];
  // All transactions insert in one order, so that their waits form no cycle.
  const sorted = valid.toSorted((a, b) => Number(a.id > b.id) - Number(a.id < b.id));
  const rows = await query(
    `INSERT INTO petrel_spent_tokens SELECT CAST(value->>0 AS BIGINT), ${dialect.formatBytesColumn(1)}
    FROM ${dialect.listedRows} WHERE true ON CONFLICT DO NOTHING RETURNING token`,
    [encodeList(sorted, ({ epoch, id }) => [epoch, id])],
  );
  const newIds = new Set(rows.map(({ token }) => bytesToHex(token as Uint8Array)));
  return valid.filter(({ id }) => newIds.delete(id));
}
