// The tables of the tokens, which the Go package shares, and the books of each epoch. journal/tokens.md describes them.
import type { SqlQuery, SqlValue } from "../payout/sql-database.js";
import type { Relation } from "../payout/sql-schema.js";
import { TokenError } from "./errors.js";
import type { Epoch, TokenKeys } from "./keys.js";

/** The number of rows over which an epoch's totals are spread, so that transactions seldom wait for one. */
const TOTAL_SHARD_COUNT = 64;

/**
 * With a blinded element, it makes the withdrawal key of a purchase. So that has one pending or published submission.
 */
export const TOKEN_KEY_PREFIX = "token/";

export const TOKEN_SCHEMA: Relation[] = [
  ["TABLE", "petrel_token_epochs", "(epoch BIGINT PRIMARY KEY, id TEXT NOT NULL UNIQUE, is_retired INTEGER NOT NULL)"],
  [
    "TABLE",
    "petrel_token_totals",
    `(epoch BIGINT NOT NULL, shard INTEGER NOT NULL, sold BIGINT NOT NULL,
    paid BIGINT NOT NULL, PRIMARY KEY (epoch, shard))`,
  ],
  [
    "TABLE",
    "petrel_token_purchases",
    `(blinded TEXT PRIMARY KEY, account TEXT NOT NULL, epoch BIGINT NOT NULL,
    amount BIGINT NOT NULL, backup BYTEA)`,
  ],
  ["INDEX", "petrel_token_accounts", "ON petrel_token_purchases (account)"],
  ["INDEX", "petrel_token_purchase_epochs", "ON petrel_token_purchases (epoch, blinded) WHERE backup IS NOT NULL"],
  ["TABLE", "petrel_spent_tokens", "(epoch BIGINT NOT NULL, token BYTEA NOT NULL, PRIMARY KEY (epoch, token))"],
];

/** The books of an epoch. Their difference is in tokens that are on their way, or that nobody has spent. */
export interface EpochTotals {
  number: number;
  id: string;
  isRetired: boolean;
  soldAmount: number;
  paidAmount: number;
}

/** Returns the latest epoch first. It also excludes retireEpoch until the transaction ends. */
export async function readTotals(query: SqlQuery, condition: string, ...values: SqlValue[]): Promise<EpochTotals[]> {
  const rows = await query(
    `SELECT epoch, id, is_retired, sum(sold) AS sold, sum(paid) AS paid
    FROM petrel_token_epochs LEFT JOIN petrel_token_totals USING (epoch) WHERE ${condition}
    GROUP BY epoch, id, is_retired ORDER BY epoch DESC`,
    values,
  );
  return rows.map(({ epoch, id, is_retired, sold, paid }) => ({
    number: Number(epoch),
    id: id as string,
    isRetired: Number(is_retired) !== 0,
    soldAmount: Number(sold),
    paidAmount: Number(paid),
  }));
}

/** Returns the epochs that have sold tokens and are not retired. No other token is ever paid. */
export async function readValidEpochs(query: SqlQuery, keys: TokenKeys): Promise<(Epoch & EpochTotals)[]> {
  return (await readTotals(query, "is_retired = 0")).map((totals) => {
    const epoch = keys.findEpoch(totals.number);
    if (epoch?.id === totals.id) return { ...epoch, ...totals };
    const finding = `the token keys lack epoch ${totals.number}, with ID ${totals.id}, which has sold tokens`;
    throw new TokenError("missing_keys", `${finding}; restart with the wallet's latest private keys`);
  });
}

/** It must end the transaction, in the order of the epochs' numbers, because it locks a row that others can need. */
export async function addToTotals(
  query: SqlQuery,
  epochNumber: number,
  soldAmount: number,
  paidAmount: number,
): Promise<void> {
  await query(
    `INSERT INTO petrel_token_totals VALUES ($1, $2, $3, $4) ON CONFLICT (epoch, shard)
    DO UPDATE SET sold = petrel_token_totals.sold + excluded.sold, paid = petrel_token_totals.paid + excluded.paid`,
    [epochNumber, Math.floor(Math.random() * TOTAL_SHARD_COUNT), soldAmount, paidAmount],
  );
}
