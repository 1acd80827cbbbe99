import { RANGE_SIZE } from "../client/follow.js";
import type { Issuer } from "../client/issuer.js";
import type { SqlOutbox } from "../payout/sql-outbox.js";
import type { MakePayments } from "../payout/sql-payer.js";
import { createSchema } from "../payout/sql-schema.js";
import { encodeList, runBulkUpdate, runLocked, type Transaction } from "../payout/sql-statements.js";
import { check } from "../protocol/index.js";
import { int } from "../protocol/json.js";
import { TokenError } from "./errors.js";
import { PrivateTokenKeys } from "./keys.js";
import { type DebitPurchase, TokenBackend } from "./sql-backend.js";
import { type EpochTotals, readTotals, readValidEpochs, TOKEN_KEY_PREFIX, TOKEN_SCHEMA } from "./sql-epochs.js";
import { type MakeTokenPayments, payTokens } from "./sql-payments.js";

/**
 * Keeps the sales and the spent tokens of a wallet. Several processes can share it. A back end calls
 * createBackend. A worker runs runPayoutLoop with `usesTokens`, and pays through wrapPayFunction.
 */
export class TokenStore {
  private constructor(
    private readonly outbox: SqlOutbox,
    private readonly keys: PrivateTokenKeys,
  ) {}

  /** Creates the tables of the tokens, unless they exist. It throws `missing_keys` for the wrong keys. */
  static async open(outbox: SqlOutbox, keys: PrivateTokenKeys): Promise<TokenStore> {
    check(keys instanceof PrivateTokenKeys && keys.epochs.length > 0, "keys must be PrivateTokenKeys with an epoch");
    await runLocked(outbox.database, undefined, (tx) => createSchema(tx, TOKEN_SCHEMA));
    await outbox.database.runTransaction((query) => readValidEpochs(query, keys));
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
    check(int.parse(number, "number") < current, `number is ${number}, expected less than that of the current epoch, ${current}`);
    int.parse(maxForfeitedAmount, "maxForfeitedAmount");
    await runLocked(database, database.dialect.lockStatements?.tokenEpochs, async ({ query }) => {
      for (const { soldAmount, paidAmount } of await readTotals(query, "epoch = $1 AND is_retired = 0", number)) {
        const finding = `the unspent tokens are worth ${soldAmount - paidAmount}, expected at most ${maxForfeitedAmount}`;
        if (soldAmount - paidAmount > maxForfeitedAmount) throw new TokenError("tokens_outstanding", finding);
        await query("UPDATE petrel_token_epochs SET is_retired = 1 WHERE epoch = $1", [number]);
      }
    });
    for (let hasRows = true; hasRows; ) hasRows = await runBulkUpdate(database, (tx) => purgeEpochBatch(tx, number));
  }
}

/** Deletes some rows of an epoch, if it is retired. One without a sale is not, and can have its first now. */
async function purgeEpochBatch({ query, dialect }: Transaction, number: number): Promise<boolean> {
  const selection = `epoch = $1 AND EXISTS (SELECT 1 FROM petrel_token_epochs WHERE epoch = $1 AND is_retired = 1) LIMIT ${RANGE_SIZE}`;
  const spent = await query(`DELETE FROM petrel_spent_tokens WHERE (epoch, token) IN
    (SELECT epoch, token FROM petrel_spent_tokens WHERE ${selection}) RETURNING epoch`, [number]);
  const purchases = await query(`UPDATE petrel_token_purchases SET backup = NULL WHERE blinded IN
    (SELECT blinded FROM petrel_token_purchases WHERE backup IS NOT NULL AND ${selection}) RETURNING account, blinded`, [number]);
  await query(`DELETE FROM petrel_withdrawals WHERE (account, withdrawal_key) IN
    (SELECT ${dialect.formatTextColumn(0)}, value->>1 FROM ${dialect.listedRows})`,
  [encodeList(purchases, ({ account, blinded }) => [dialect.encodeText(account as string), TOKEN_KEY_PREFIX + blinded])]);
  return spent.length + purchases.length > 0;
}
