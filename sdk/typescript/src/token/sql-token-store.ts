import { bytesToHex } from "@noble/hashes/utils.js";
import { RANGE_SIZE } from "../client/follow.js";
import type { Issuer } from "../client/issuer.js";
import type { SqlOutbox } from "../payout/sql-outbox.js";
import type { MakePayments } from "../payout/sql-payer.js";
import { createSchema } from "../payout/sql-schema.js";
import { encodeList, runBulkUpdate, runLocked, type Transaction } from "../payout/sql-statements.js";
import { check, type Hex } from "../protocol/index.js";
import { int } from "../protocol/json.js";
import { TokenError } from "./errors.js";
import { PrivateTokenKeys } from "./keys.js";
import { type DebitPurchase, TokenBackend } from "./sql-backend.js";
import { type EpochTotals, readTotals, readValidEpochs, TOKEN_KEY_PREFIX, TOKEN_SCHEMA } from "./sql-epochs.js";
import { type MakeTokenPayments, payTokens } from "./sql-payments.js";

/** No token has a charge before the first sale. */
const FIND_UNFINISHED_WITHDRAWALS = `SELECT CASE WHEN EXISTS (SELECT 1 FROM petrel_token_epochs) THEN 0
  WHEN EXISTS (SELECT 1 FROM petrel_charges WHERE status = 'pending' OR (network_id, round) IN
    (SELECT network_id, round FROM petrel_outbox UNION SELECT network_id, round FROM petrel_outbox_ranges))
  THEN 1 ELSE 0 END AS is_found`;

/**
 * Keeps the sales and the spent tokens of a wallet. Several processes can share it. A back end calls
 * createBackend. A worker runs runPayoutLoop with `usesTokens`, and pays through wrapPayFunction.
 */
export class TokenStore {
  private constructor(
    private readonly outbox: SqlOutbox,
    private readonly keys: PrivateTokenKeys,
  ) {}

  /**
   * Creates the tables of the tokens, unless they exist. It throws `missing_keys` for the wrong keys, and
   * `unfinished_withdrawals` for a store with withdrawals of one denomination, which wrapPayFunction would drop.
   */
  static async open(outbox: SqlOutbox, keys: PrivateTokenKeys): Promise<TokenStore> {
    check(keys instanceof PrivateTokenKeys && keys.epochs.length > 0, "keys must be PrivateTokenKeys with an epoch");
    await runLocked(outbox.database, undefined, (tx) => createSchema(tx, TOKEN_SCHEMA));
    await outbox.database.runTransaction(async (query) => {
      const [{ is_found }] = await query(FIND_UNFINISHED_WITHDRAWALS);
      const advice = "stop charging, and first let the earlier worker pay or refund them all";
      if (Number(is_found) !== 0)
        throw new TokenError("unfinished_withdrawals", `the store has withdrawals without tokens; ${advice}`);
      await readValidEpochs(query, keys);
    });
    return new TokenStore(outbox, keys);
  }

  createBackend(issuer: Issuer, debit: DebitPurchase): TokenBackend {
    check(typeof debit === "function", `debit has the type ${typeof debit}, expected a function`);
    return new TokenBackend(this.outbox, this.keys, issuer, debit);
  }

  /**
   * Returns the function for runPayments and payDue. It verifies a batch's tokens, and marks them as spent in the
   * transaction of `pay`. With `missing_keys` and `epoch_overdrawn`, the batch and all later ones stay in the outbox.
   */
  wrapPayFunction(pay: MakeTokenPayments): MakePayments {
    check(typeof pay === "function", `pay has the type ${typeof pay}, expected a function`);
    return (query, payments) => payTokens({ query, dialect: this.outbox.database.dialect }, this.keys, pay, payments);
  }

  /** Returns the epochs that have sold tokens, the latest first. */
  listTotals(): Promise<EpochTotals[]> {
    return this.outbox.database.runTransaction((query) => readTotals(query, "true"));
  }

  /**
   * Makes the tokens of an earlier epoch worthless, and deletes its spent tokens and backups. A short row of each
   * purchase stays, so that a device that resumes it gets `epoch_retired` instead of a second debit. It throws
   * `tokens_outstanding` if more than `maxForfeitedAmount` is sold and not paid. Call it again after any other error.
   */
  async retireEpoch(number: number, maxForfeitedAmount: number): Promise<void> {
    const [{ database }, current] = [this.outbox, this.keys.getCurrentEpoch().number];
    check(
      int.parse(number, "number") < current,
      `number is ${number}, expected less than that of the current epoch, ${current}`,
    );
    int.parse(maxForfeitedAmount, "maxForfeitedAmount");
    const hasSold = await runLocked(database, database.dialect.lockStatements?.tokenEpochs, async ({ query }) => {
      const [totals] = await readTotals(query, "epoch = $1", number);
      if (!totals || totals.isRetired) return totals !== undefined;
      const amount = totals.soldAmount - totals.paidAmount;
      const finding = `the unspent tokens are worth ${amount}, expected at most ${maxForfeitedAmount}`;
      if (amount > maxForfeitedAmount) throw new TokenError("tokens_outstanding", finding);
      await query("UPDATE petrel_token_epochs SET is_retired = 1 WHERE epoch = $1", [number]);
      return true;
    });
    if (!hasSold) return; // Such an epoch is not retired, and can have its first sale now.
    // Each batch continues after the last one's end, because an index keeps deleted entries for a while.
    for (const purgeBatch of [purgeSpentTokens, purgePurchases]) {
      for (let last: Hex | undefined = ""; last !== undefined;) {
        const previous: Hex = last;
        last = await runBulkUpdate(database, (tx) => purgeBatch(tx, number, previous));
      }
    }
  }
}

/** Deletes some spent tokens after `previous`, and returns the last. */
async function purgeSpentTokens(
  { query, dialect }: Transaction,
  epochNumber: number,
  previous: Hex,
): Promise<Hex | undefined> {
  const start = `(SELECT ${dialect.formatBytesColumn(0)} FROM ${dialect.listedRows})`;
  const remaining = `FROM petrel_spent_tokens WHERE epoch = $2 AND token > ${start}`;
  const values = [JSON.stringify([[previous]]), epochNumber];
  const last = (await query(`SELECT token ${remaining} ORDER BY token LIMIT ${RANGE_SIZE}`, values)).at(-1)?.token as
    Uint8Array | undefined;
  if (last) await query(`DELETE ${remaining} AND token <= $3`, [...values, last]);
  return last && bytesToHex(last);
}

/** Deletes the backups and the withdrawal keys of some purchases after `previous`, and returns the last. */
async function purgePurchases(
  { query, dialect }: Transaction,
  epochNumber: number,
  previous: Hex,
): Promise<Hex | undefined> {
  const rows = await query(
    `SELECT blinded FROM petrel_token_purchases
    WHERE epoch = $1 AND blinded > $2 AND backup IS NOT NULL ORDER BY blinded LIMIT ${RANGE_SIZE}`,
    [epochNumber, previous],
  );
  const values = [encodeList(rows, ({ blinded }) => blinded)];
  await query(
    `DELETE FROM petrel_withdrawals WHERE (account, withdrawal_key) IN
    (SELECT account, '${TOKEN_KEY_PREFIX}' || blinded FROM petrel_token_purchases WHERE blinded ${dialect.isListed})`,
    values,
  );
  await query(`UPDATE petrel_token_purchases SET backup = NULL WHERE blinded ${dialect.isListed}`, values);
  return rows.at(-1)?.blinded as Hex | undefined;
}
