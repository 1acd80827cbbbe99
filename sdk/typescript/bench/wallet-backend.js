// The back end of `tools/walletbench --backend typescript`, which sets the three variables and passes the arguments.
// It signs the submissions of a file in place, and prints the rate and latencies. ISSUER=threaded times ThreadedIssuer.
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { Client, parseIssuerKey, parseNetwork } from "../dist/index.js";
import { NativeIssuer, ThreadedIssuer } from "../dist/node/index.js";
import { SqlOutbox, wrapPostgres } from "../dist/payout/index.js";
import { splitBytes, SUBMISSION_SIZE } from "../dist/protocol/index.js";

const { PETREL_NETWORK, PETREL_EXECUTABLE, DATABASE_URL, ISSUER } = process.env;
const [path, callerCount, requestRate] = [process.argv[2], ...process.argv.slice(3).map(Number)];
const client = new Client(parseNetwork(readFileSync(PETREL_NETWORK, "utf8")));
const networkId = client.network.network_id;
const key = parseIssuerKey(readFileSync(join(dirname(PETREL_NETWORK), "issuer.key"), "utf8"));
const issuer = new (ISSUER === "threaded" ? ThreadedIssuer : NativeIssuer)(client, key, { executable: PETREL_EXECUTABLE });
const store = await SqlOutbox.open(wrapPostgres(new pg.Pool({ connectionString: DATABASE_URL, allowExitOnIdle: true })));

const charger = store.createCharger(async (query, charges) => {
  const refused = new Set(charges.map(({ account }) => account));
  const statement = "UPDATE balances SET coins = coins - 1 WHERE account = ANY($1) AND coins >= 1 RETURNING account";
  for (const { account } of await query(statement, [[...refused]])) refused.delete(account);
  return new Map(Array.from(refused, (account) => [account, new Error("insufficient funds")]));
});

const content = readFileSync(path);
const submissions = splitBytes(content, SUBMISSION_SIZE);
const accounts = submissions.map((_, index) => createHash("md5").update(String(index + 1)).digest("hex"));
await client.findNetwork(networkId);
const [latencies, queue, start, startUsage] = [[], submissions.entries(), performance.now(), process.cpuUsage()];
await Promise.all(Array.from({ length: callerCount }, async () => {
  for (const [index, unsigned] of queue) {
    const requestStart = requestRate > 0 ? start + (1000 * index) / requestRate : performance.now();
    if (requestStart > performance.now()) await setTimeout(requestStart - performance.now());
    const signed = await issuer.authorize(unsigned, networkId);
    const id = (await client.findNetwork(networkId)).getSubmissionId(signed);
    await charger.addCharge({ networkId, id, account: accounts[index], withdrawalKey: `order-${index}` });
    unsigned.set(signed);
    latencies.push((performance.now() - requestStart) / 1000);
  }
}));
const rate = (1000 * submissions.length) / (performance.now() - start);
const { user, system } = process.cpuUsage(startUsage);
console.error(`${((user + system) / submissions.length).toFixed(0)} µs of CPU for each charge in Node.js`);
writeFileSync(path, content);
latencies.sort((a, b) => a - b);
const [median, p99] = [0.5, 0.99].map((fraction) => latencies[Math.floor(latencies.length * fraction)]);
console.log(JSON.stringify({ charges_per_second: rate, charge_median_seconds: median, charge_p99_seconds: p99 }));
