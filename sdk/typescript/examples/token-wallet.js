// A back end and payout worker with tokens. It needs Node.js 24, and uses network.json, issuer.key,
// private.json, ledger.db and checkpoint.json in the working directory.
//
//   node token-wallet.js add-epoch START       adds keys to private.json, and writes public.json for the app
//   node token-wallet.js serve PORT            answers the devices on that port, and pays the tokens of each round
//   node token-wallet.js retire EPOCH FORFEIT  ends an earlier epoch, if at most FORFEIT of its coins are unspent
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { DatabaseSync } from "node:sqlite";
import { json } from "node:stream/consumers";
import { Client, parseIssuerKey, parseNetwork } from "petrel-sdk";
import { CheckpointFile, createNativeVerifier, NativeIssuer, NativeTokenKeys } from "petrel-sdk/node";
import { guardAgainstRollback, runPayoutLoop, SqlOutbox, wrapSqlite } from "petrel-sdk/payout";
import { PrivateTokenKeys, TokenStore, trimPadding } from "petrel-sdk/token";

const MAX_REQUEST_SIZE = 65_536;
const [command, ...values] = process.argv.slice(2);
const readText = (path) => readFileSync(path, "utf8");
const logError = (error) => console.error(error.message);

function addEpoch(start) {
  const keys = new PrivateTokenKeys(existsSync("private.json") ? readText("private.json") : undefined);
  keys.addEpoch(new Date(start), [1, 10, 100]);
  writeFileSync("private.json.new", keys.encodePrivateKeys(), { mode: 0o600, flush: true });
  renameSync("private.json.new", "private.json");
  writeFileSync("public.json", keys.encodePublicKeys());
}

async function openStores() {
  const connection = new DatabaseSync("ledger.db", { timeout: 60_000 });
  connection.exec("CREATE TABLE IF NOT EXISTS entries (account TEXT, coins INTEGER)");
  const outbox = await SqlOutbox.open(wrapSqlite(connection));
  return { outbox, tokens: await TokenStore.open(outbox, new NativeTokenKeys(readText("private.json"))) };
}

async function debitAccount(query, account, amount) {
  const [{ balance }] = await query("SELECT sum(coins) AS balance FROM entries WHERE account = $1", [account]);
  if (balance < amount) throw new Error("insufficient funds");
  await query("INSERT INTO entries VALUES ($1, $2)", [account, -amount]);
}

function creditRecipients(query, { payments }) {
  const rows = payments.map(({ recipient, amount }) => [Buffer.from(trimPadding(recipient)).toString(), amount]);
  return query("INSERT INTO entries SELECT value->>0, value->>1 FROM json_each($1)", [JSON.stringify(rows)]);
}

async function serveWallet(port) {
  const client = new Client(parseNetwork(readText("network.json")), { onRetry: logError });
  const { outbox, tokens } = await openStores();
  const backend = tokens.createBackend(new NativeIssuer(client, parseIssuerKey(readText("issuer.key"))), debitAccount);
  const server = createServer(async (request, response) => {
    try {
      if (!(request.headers["content-length"] <= MAX_REQUEST_SIZE)) throw new Error("the request is too large");
      // A real wallet authenticates the user here.
      const account = request.headers.authorization?.replace("Bearer ", "");
      response.end(JSON.stringify(await backend.handleRequest(account, await json(request))));
    } catch (error) {
      response.writeHead(409).end(error.message);
    }
  });
  server.listen(port, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
  outbox.runPayments(tokens.wrapPayFunction(creditRecipients), { onError: logError });
  const guarded = guardAgainstRollback(outbox, new CheckpointFile("checkpoint.json"));
  await runPayoutLoop(client, guarded, { verifyRound: createNativeVerifier(), usesTokens: true });
}

if (command === "add-epoch" && values.length === 1) addEpoch(values[0]);
else if (command === "serve" && values.length === 1) await serveWallet(Number(values[0]));
else if (command === "retire" && values.length === 2)
  await (await openStores()).tokens.retireEpoch(...values.map(Number));
else throw new Error("usage: node token-wallet.js add-epoch START | serve PORT | retire EPOCH FORFEIT");
