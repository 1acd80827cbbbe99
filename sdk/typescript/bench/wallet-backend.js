// The back end of `tools/walletbench --backend typescript`, which sets the three variables and passes the arguments.
// Each of its processes signs a part of the submissions of a file in place. It prints the rate and latencies.
// ISSUER=threaded times ThreadedIssuer.
import cluster from "node:cluster";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { openSync, readFileSync, writeSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { Client, parseIssuerKey, parseNetwork } from "../dist/index.js";
import { NativeIssuer, ThreadedIssuer } from "../dist/node/index.js";
import { SqlOutbox, wrapPostgres } from "../dist/payout/index.js";
import { splitBytes, SUBMISSION_SIZE } from "../dist/protocol/index.js";

const { PETREL_NETWORK, PETREL_EXECUTABLE, DATABASE_URL, ISSUER } = process.env;
const [path, callerCount, requestRate, processCount] = [process.argv[2], ...process.argv.slice(3).map(Number)];

async function debitAccounts(query, charges) {
  const refused = new Set(charges.map(({ account }) => account));
  const statement = "UPDATE balances SET coins = coins - 1 WHERE account = ANY($1) AND coins >= 1 RETURNING account";
  for (const { account } of await query(statement, [[...refused]])) refused.delete(account);
  return new Map(Array.from(refused, (account) => [account, new Error("insufficient funds")]));
}

async function serveRequests(processIndex) {
  const client = new Client(parseNetwork(readFileSync(PETREL_NETWORK, "utf8")));
  const networkId = client.network.network_id;
  const key = parseIssuerKey(readFileSync(join(dirname(PETREL_NETWORK), "issuer.key"), "utf8"));
  const issuer = new (ISSUER === "threaded" ? ThreadedIssuer : NativeIssuer)(client, key, { executable: PETREL_EXECUTABLE });
  const store = await SqlOutbox.open(wrapPostgres(new pg.Pool({ connectionString: DATABASE_URL })));
  const charger = store.createCharger(debitAccounts);

  const file = readFileSync(path);
  const getBound = (index) => Math.floor((index * file.length) / SUBMISSION_SIZE / processCount);
  const firstIndex = getBound(processIndex);
  const content = file.subarray(firstIndex * SUBMISSION_SIZE, getBound(processIndex + 1) * SUBMISSION_SIZE);
  const submissions = splitBytes(content, SUBMISSION_SIZE);
  const accounts = submissions.map((_, index) => createHash("md5").update(String(firstIndex + index + 1)).digest("hex"));
  await client.findNetwork(networkId);
  process.send("ready");
  await once(process, "message");

  const [latencies, queue, start, startUsage] = [[], submissions.entries(), performance.now(), process.cpuUsage()];
  await Promise.all(Array.from({ length: Math.ceil(callerCount / processCount) }, async () => {
    for (const [index, unsigned] of queue) {
      const requestStart = requestRate > 0 ? start + (1000 * index * processCount) / requestRate : performance.now();
      const delayMs = requestStart - performance.now();
      if (delayMs > 0) await setTimeout(delayMs);
      const signed = await issuer.authorize(unsigned, networkId);
      const id = (await client.findNetwork(networkId)).getSubmissionId(signed);
      await charger.addCharge({ networkId, id, account: accounts[index], withdrawalKey: `order-${index}` });
      unsigned.set(signed);
      latencies.push((performance.now() - requestStart) / 1000);
    }
  }));
  const [seconds, { user, system }] = [(performance.now() - start) / 1000, process.cpuUsage(startUsage)];
  writeSync(openSync(path, "r+"), content, 0, content.length, firstIndex * SUBMISSION_SIZE);
  process.send({ latencies, seconds, cpuMicroseconds: user + system });
}

async function timeProcesses() {
  cluster.on("exit", () => process.exit(1));
  const children = Array.from({ length: processCount }, () => cluster.fork());
  const readMessages = () => Promise.all(children.map(async (child) => (await once(child, "message"))[0]));
  await readMessages();
  for (const child of children) child.send("start");
  const results = await readMessages();
  const latencies = results.flatMap((result) => result.latencies).sort((a, b) => a - b);
  const cpuMicroseconds = results.reduce((sum, result) => sum + result.cpuMicroseconds, 0);
  console.error(`${(cpuMicroseconds / latencies.length).toFixed(0)} µs of CPU for each charge in Node.js`);
  const rate = latencies.length / Math.max(...results.map(({ seconds }) => seconds));
  const [median, p99] = [0.5, 0.99].map((fraction) => latencies[Math.floor(latencies.length * fraction)]);
  console.log(JSON.stringify({ charges_per_second: rate, charge_median_seconds: median, charge_p99_seconds: p99 }));
  process.exit(); // The children end with it.
}

await (cluster.isPrimary ? timeProcesses() : serveRequests(cluster.worker.id - 1));
