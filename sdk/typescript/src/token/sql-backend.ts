import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Issuer } from "../client/issuer.js";
import { SuccessorError } from "../client/errors.js";
import type { Charger } from "../payout/charger.js";
import { PayoutError } from "../payout/errors.js";
import { parseText, type Refusals, runChargeTransaction } from "../payout/sql-charges.js";
import { waitForStandby } from "../payout/sql-charge-rows.js";
import type { SqlQuery } from "../payout/sql-database.js";
import type { SqlOutbox } from "../payout/sql-outbox.js";
import { encodeList, forceSqliteSync, type Transaction } from "../payout/sql-statements.js";
import type { Charge } from "../payout/store.js";
import {
  check,
  checkEqual,
  checkRange,
  computeSubmissionId,
  type Hex,
  splitSubmission,
  VerificationError,
} from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { TokenError } from "./errors.js";
import type { Epoch, PrivateTokenKeys } from "./keys.js";
import {
  attemptSchema,
  MAX_TOKEN_COUNT,
  type Purchase,
  purchaseRequestSchema,
  type TokenResponse,
} from "./messages.js";
import { BACKUP_SIZE } from "./seed.js";
import { addToTotals, TOKEN_KEY_PREFIX } from "./sql-epochs.js";
import { isValidElement } from "./voprf.js";

/** It also excludes retireEpoch until the transaction ends. */
const FROM_VALID_PURCHASES = `FROM petrel_token_purchases AS purchase
  JOIN petrel_token_epochs AS epochs ON epochs.epoch = purchase.epoch AND is_retired = 0`;

const JOIN_LAST_CHARGE = `LEFT JOIN petrel_withdrawals AS holder
  ON holder.account = purchase.account AND withdrawal_key = '${TOKEN_KEY_PREFIX}' || blinded
  LEFT JOIN petrel_charges AS charge ON charge.submission_id = holder.submission_id`;

/** Takes `amount` from `account`. It must act only through `query`. Its error refuses the purchase. */
export type DebitPurchase = (query: SqlQuery, account: string, amount: number) => Promise<unknown>;

type StoredPurchase = Purchase & { account: string; epoch: number };
type TokenCharge = Charge & { blinded: Hex };

const createNoPurchaseError = (): TokenError => new TokenError("no_purchase", "no token was issued for this request");

/** Answers the requests of a TokenDevice. A process needs only one, from TokenStore.createBackend. */
export class TokenBackend {
  readonly #charger: Charger<TokenCharge>;

  constructor(
    private readonly outbox: SqlOutbox,
    private readonly keys: PrivateTokenKeys,
    private readonly issuer: Issuer,
    private readonly debit: DebitPurchase,
  ) {
    this.#charger = outbox.createCharger((query, charges) =>
      checkPurchasesExist({ query, dialect: outbox.database.dialect }, charges),
    );
  }

  /**
   * Answers `request`, a result of JSON.parse, from a device that the caller has authenticated as the owner
   * of `account`. It releases a token or a signature only once the debit or the charge is durable.
   */
  async handleRequest(account: string, request: unknown): Promise<TokenResponse> {
    parseText(account, "account");
    const { operation, blinded, attempt } = (request ?? {}) as Record<string, unknown>;
    const { database } = this.outbox;
    if (operation === "purchase") return this.#sellTokens(account, request);
    if (operation === "authorize") return this.#authorizeAttempt(account, hex32.parse(blinded, "blinded"), attempt);
    if (operation === "outcome") {
      const [row] = await database.runTransaction((query) =>
        query(
          `SELECT status, round ${FROM_VALID_PURCHASES}
        ${JOIN_LAST_CHARGE} WHERE blinded = $1 AND purchase.account = $2`,
          [hex32.parse(blinded, "blinded"), account],
        ),
      );
      if (!row) throw createNoPurchaseError();
      return { status: (row.status as string | null) ?? "unknown", round: Number(row.round) };
    }
    check(operation === "backups", "the request's operation is unknown");
    const rows = await database.runTransaction((query) =>
      query(
        `SELECT backup ${FROM_VALID_PURCHASES} ${JOIN_LAST_CHARGE}
      WHERE purchase.account = $1 AND coalesce(status, '') <> 'published'`,
        [account],
      ),
    );
    return { backups: rows.map(({ backup }) => bytesToHex(backup as Uint8Array)) };
  }

  /**
   * It evaluates a repeated purchase only with the epoch and the amount of its debit. Any other key would make a new
   * coin.
   */
  async #sellTokens(account: string, request: unknown): Promise<TokenResponse> {
    const { epoch_id, purchases } = purchaseRequestSchema.parse(request, "request");
    checkRange("the number of purchases", purchases.length, 1, MAX_TOKEN_COUNT);
    checkEqual(
      "the number of distinct purchases",
      new Set(purchases.map(({ blinded }) => blinded)).size,
      purchases.length,
    );
    for (const { amount, blinded, backup } of purchases) {
      check(this.keys.denominations.includes(amount), `amount ${amount}, expected one of ${this.keys.denominations}`);
      checkEqual("the size of a backup", backup.length / 2, BACKUP_SIZE);
      check(isValidElement(blinded), "a blinded element is invalid");
    }
    const stored = await runChargeTransaction(this.outbox.database, (tx) =>
      this.#recordPurchases(tx, account, epoch_id, purchases),
    );
    const evaluations = stored.map(async (purchase) => {
      const epoch = this.keys.findEpoch(purchase.epoch);
      if (!epoch) throw new TokenError("missing_keys", `the token keys lack epoch ${purchase.epoch}`);
      return this.keys.evaluatePurchase(epoch, purchase);
    });
    return { evaluations: await Promise.all(evaluations) };
  }

  /** Debits the new ones of `purchases`, and returns the rows of all. */
  async #recordPurchases(
    tx: Transaction,
    account: string,
    epochId: Hex,
    purchases: Purchase[],
  ): Promise<StoredPurchase[]> {
    const [{ query, dialect }, epoch] = [tx, this.keys.findEpochOnSale(epochId)];
    const epochNumber = epoch instanceof TokenError ? 0 : epoch.number;
    // All transactions insert in one order, so that their waits form no cycle.
    const sorted = purchases.toSorted((a, b) => (a.blinded < b.blinded ? -1 : 1));
    const inserted = await query(
      `INSERT INTO petrel_token_purchases SELECT value->>0, $2, $3, CAST(value->>1 AS BIGINT),
      ${dialect.formatBytesColumn(2)} FROM ${dialect.listedRows} WHERE true ON CONFLICT DO NOTHING RETURNING amount`,
      [encodeList(sorted, ({ blinded, amount, backup }) => [blinded, amount, backup]), account, epochNumber],
    );
    if (inserted.length === 0) await (dialect.lockStatements ? waitForStandby(tx) : forceSqliteSync(query));
    else if (epoch instanceof TokenError) throw epoch;
    else await registerEpoch(query, epoch);
    const rows = await readPurchases(tx, purchases);
    const stored = purchases.map(({ blinded, amount }) => {
      const row = rows.get(blinded);
      if (!row) throw new TokenError("epoch_retired", "the epoch of the token keys is retired");
      // The worker would pay only one of the two equal tokens.
      if (row.account !== account)
        throw new TokenError(
          "other_account",
          "another account has bought a token with the same seed, name and recipient",
        );
      checkEqual("the amount of a repeated purchase", amount, row.amount);
      return row;
    });
    const amount = inserted.reduce((sum, row) => sum + Number(row.amount), 0);
    if (amount > 0) {
      const result = await this.debit(query, account, amount);
      // Any of these would be the refusal of another kind of function, and the token would be free.
      check(
        !(result === false || result instanceof Error || result instanceof Map),
        "debit must throw to refuse a purchase",
      );
      await addToTotals(query, epochNumber, amount, 0);
    }
    return stored;
  }

  /** Returns a refusal as a value if the device should go on asking for the outcome. */
  async #authorizeAttempt(account: string, blinded: Hex, attempt: unknown): Promise<TokenResponse> {
    const { network_id, submission } = attemptSchema.parse(attempt, "attempt");
    const id = computeSubmissionId({ network_id }, splitSubmission(hexToBytes(submission)));
    try {
      const signed = await this.issuer.authorize(hexToBytes(submission), network_id);
      await this.#charger.addCharge({
        networkId: network_id,
        id,
        account,
        withdrawalKey: TOKEN_KEY_PREFIX + blinded,
        blinded,
      });
      return { submission: bytesToHex(signed) };
    } catch (error) {
      const codes = ["no_successor", "repeated_withdrawal", "expired", "purged"];
      const isRefusal = (error instanceof PayoutError || error instanceof SuccessorError) && codes.includes(error.code);
      if (isRefusal || error instanceof VerificationError) return { refusal: error.message };
      throw error;
    }
  }
}

/** Returns the valid purchases with the blinded elements of `items`, by that element. */
async function readPurchases(
  { query, dialect }: Transaction,
  items: { blinded: Hex }[],
): Promise<Map<Hex, StoredPurchase>> {
  const rows = await query(
    `SELECT blinded, account, purchase.epoch, amount, backup ${FROM_VALID_PURCHASES}
    WHERE blinded ${dialect.isListed}`,
    [encodeList(items, ({ blinded }) => blinded)],
  );
  return new Map(
    rows.map((row) => [
      row.blinded as Hex,
      {
        ...row,
        epoch: Number(row.epoch),
        amount: Number(row.amount),
        backup: bytesToHex(row.backup as Uint8Array),
      } as StoredPurchase,
    ]),
  );
}

/** Records the keys of a sale. From then on, no worker pays without them. */
async function registerEpoch(query: SqlQuery, { number, id }: Epoch): Promise<void> {
  const readId = async (): Promise<unknown> =>
    (await query("SELECT id FROM petrel_token_epochs WHERE epoch = $1", [number]))[0]?.id;
  const storedId =
    (await readId()) ??
    (await query("INSERT INTO petrel_token_epochs VALUES ($1, $2, 0) ON CONFLICT DO NOTHING", [number, id]).then(
      readId,
    ));
  if (storedId === id) return;
  throw new TokenError(
    "epoch_not_on_sale",
    `the store has sold epoch ${number} under other keys, or these keys under another number`,
  );
}

/** The debit of submissions, which the purchase has paid for. */
async function checkPurchasesExist(tx: Transaction, charges: TokenCharge[]): Promise<Refusals> {
  const rows = await readPurchases(tx, charges);
  const refused = charges.filter(({ blinded, account }) => rows.get(blinded)?.account !== account);
  return new Map(refused.map(({ account }) => [account, createNoPurchaseError()]));
}
