// The smallest complete back end and payout worker. Each withdrawal is one coin. It needs
// Node.js 24, and uses network.json, issuer.key, ledger.db and checkpoint.json in the working directory.
//
//   node ledger.js charge    reads lines of "ACCOUNT NETWORK_ID HEX_SUBMISSION", and prints each submission signed
//   node ledger.js pay       pays the outputs of each round, and refunds the expired charges
//   node ledger.js abandon   gives up the network of network.json, and refunds its pending charges
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { DatabaseSync } from "node:sqlite";
import { parseArgs } from "node:util";
import { Client, parseIssuerKey, parseNetwork } from "petrel-sdk";
import { CheckpointFile, createNativeVerifier, NativeIssuer } from "petrel-sdk/node";
import { abandonNetwork, guardAgainstRollback, runPayoutLoop, SqlOutbox, wrapSqlite } from "petrel-sdk/payout";

const logError = (error) => console.error(error.message);
const client = new Client(parseNetwork(readFileSync("network.json", "utf8")), { onRetry: logError });
const connection = new DatabaseSync("ledger.db", { timeout: 60_000 });
connection.exec("CREATE TABLE IF NOT EXISTS entries (account TEXT, coins INTEGER)");
const store = await SqlOutbox.open(wrapSqlite(connection));

async function addEntries(query, accounts, coins) {
  await query("INSERT INTO entries SELECT value, $2 FROM json_each($1)", [JSON.stringify(accounts), coins]);
}

function makePayments(query, { outputs, refunds }) {
  // The first 20 bytes of a payload are the recipient's address.
  const recipients = outputs.map(({ payload }) => Buffer.from(payload).toString("hex", 0, 20));
  return addEntries(query, [...recipients, ...refunds.map(({ account }) => account)], 1);
}

async function chargeSubmissions() {
  const issuer = new NativeIssuer(client, parseIssuerKey(readFileSync("issuer.key", "utf8")));
  const charger = store.createCharger((query, charges) => addEntries(query, charges.map(({ account }) => account), -1));
  for await (const line of createInterface({ input: process.stdin })) {
    const [account, networkId, submission] = line.trim().split(/\s+/); // trim also removes a byte order mark.
    if (account === "") continue;
    const signed = await issuer.authorize(Buffer.from(submission, "hex"), networkId);
    const id = (await client.findNetwork(networkId)).getSubmissionId(signed);
    await charger.addCharge({ networkId, id, account });
    console.log(Buffer.from(signed).toString("hex"));
  }
}

// --skip-round names the round of the network's trial, of which nothing is paid. --force abandons a network that still publishes.
const { positionals, values } = parseArgs({ allowPositionals: true, options: { "skip-round": { type: "string", multiple: true }, force: { type: "boolean" } } });
const command = positionals.join(" ");
const guarded = guardAgainstRollback(store, new CheckpointFile("checkpoint.json"));
if (command === "charge") {
  await chargeSubmissions();
} else if (command === "pay") {
  const controller = new AbortController();
  store.runPayments(makePayments, { onError: logError, signal: controller.signal });
  await runPayoutLoop(client, guarded, { verifyRound: createNativeVerifier(), skipRounds: values["skip-round"]?.map(Number) });
  controller.abort(); // The network has ended without a successor.
  await store.payDue(makePayments);
} else if (command === "abandon") {
  await abandonNetwork(guarded, client, { force: values.force });
  await store.payDue(makePayments);
} else {
  throw new Error("usage: node ledger.js [--skip-round NUMBER] [--force] charge|pay|abandon");
}
