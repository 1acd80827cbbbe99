// The payout worker of `tools/walletbench --worker typescript`, which sets the variables. Run `npm run build` first.
import { readFileSync } from "node:fs";
import pg from "pg";
import { Client, parseNetwork } from "../dist/index.js";
import { createNativeVerifier, NativeTokenKeys } from "../dist/node/index.js";
import { runPayoutLoop, SqlOutbox, wrapPostgres } from "../dist/payout/index.js";
import { TokenStore } from "../dist/token/index.js";

const { PETREL_NETWORK, PETREL_EXECUTABLE, DATABASE_URL, TOKEN_KEYS } = process.env;
const client = new Client(parseNetwork(readFileSync(PETREL_NETWORK, "utf8")), { onRetry: console.error });
const store = await SqlOutbox.open(wrapPostgres(new pg.Pool({ connectionString: DATABASE_URL, max: 20 })));

function creditAccounts(query, { outputs, refunds }) {
  const recipients = outputs.map(({ payload }) => Buffer.from(payload.buffer).toString("hex", 0, 20));
  return query("INSERT INTO entries SELECT unnest($1::text[]), 1", [recipients.concat(refunds.map(({ account }) => account))]);
}

function creditTokens(query, { payments }) {
  const recipients = payments.map(({ recipient }) => Buffer.from(recipient).toString("hex", 0, 20));
  return query("INSERT INTO entries SELECT * FROM unnest($1::text[], $2::integer[])", [recipients, payments.map(({ amount }) => amount)]);
}

const usesTokens = process.argv[2] === "typescript-tokens";
const tokens = usesTokens && (await TokenStore.open(store, new NativeTokenKeys(TOKEN_KEYS, { executable: PETREL_EXECUTABLE })));

console.log(Date.now()); // A worker that follows the rounds has come this far before a publication.
await Promise.all([
  runPayoutLoop(client, store, { verifyRound: createNativeVerifier({ executable: PETREL_EXECUTABLE }), usesTokens }),
  store.runPayments(usesTokens ? tokens.wrapPayFunction(creditTokens) : creditAccounts, { onError: console.error }),
]);
