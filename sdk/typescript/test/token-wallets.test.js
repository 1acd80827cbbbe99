/* global petrel -- defined in the page */
// The Go example wallet and examples/token-wallet.js share a network of operator processes.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { build } from "esbuild";
import { Client, parseNetwork } from "../dist/index.js";
import { FileStore } from "../dist/node/index.js";
import { PublicTokenKeys, TokenDevice } from "../dist/token/index.js";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { petrelPath, repositoryDirectory, startCluster } from "./support/cluster.js";
import { sqlite, sqliteSkipReason } from "./support/ledger.js";
import { startServer } from "./support/network.js";
import { installPackage, packageDirectory } from "./support/package.js";

const [ROUND_MS, DEPOSIT] = [4000, 10_000];
const runProgram = promisify(execFile);

/** Returns a function that kills the program and starts it again. `onUrl` receives the address on which it listens. */
function startRestartable(t, cwd, [program, ...flags], onUrl) {
  let child, exited;
  const killChild = () => child?.kill("SIGKILL") && exited;
  t.after(killChild);
  return async () => {
    assert.equal(child?.exitCode ?? null, null, `${flags} has exited`);
    await killChild();
    child = spawn(program, flags, { cwd, stdio: ["ignore", "pipe", "inherit"] });
    exited = once(child, "exit");
    const [line] = await Promise.race([once(child.stdout, "data"), exited]);
    child.stdout.resume();
    onUrl?.(/http\S+/.exec(line)[0]);
  };
}

/** A wallet's address outlasts its processes. It loses the first signature of each account whose name ends in "absent". */
async function startWallet(t, name, directory, files, servers) {
  const wallet = { name, directory, expectedCredits: {}, expectedDebits: {}, absences: new Map() };
  let backendUrl;
  wallet.restarts = servers.map((command, index) =>
    startRestartable(t, directory, command, index === 0 ? (url) => (backendUrl = url) : undefined),
  );
  wallet.url = await startServer(t, async (request, response) => {
    if (request.method === "GET") return response.end(files[request.url]);
    try {
      const [body, { authorization }] = [await buffer(request), request.headers];
      const answer = await fetch(`${backendUrl}/tokens`, { method: "POST", body, headers: { authorization } });
      const [text, account] = [await answer.text(), authorization.replace("Bearer ", "")];
      if (account.endsWith("absent") && text.includes('"submission"') && !wallet.absences.has(account)) {
        wallet.absences.set(account, setTimeout(2.5 * ROUND_MS));
        throw new Error("dropped");
      }
      response.writeHead(answer.status).end(text);
    } catch {
      response.writeHead(502).end();
    }
  });
  return wallet;
}

/** Runs in the page. */
async function withdrawInPage({ networkText, keysText, seed, account, amount, recipients }) {
  const device = new petrel.TokenDevice({
    client: new petrel.Client(petrel.parseNetwork(networkText)),
    keys: new petrel.PublicTokenKeys(keysText),
    seed: new Uint8Array(seed),
    store: new petrel.IndexedDbStore(),
    pollIntervalMs: 300,
    async callBackend(request) {
      const response = await fetch("/tokens", {
        method: "POST",
        body: JSON.stringify(request),
        headers: { authorization: `Bearer ${account}` },
      });
      if (!response.ok) throw new Error(await response.text());
      return response.json();
    },
  });
  await device.withdraw("1", amount, recipients);
}

test(
  "two wallets pay each coin once, through crashes, expiries and a change of keys",
  { skip: sqliteSkipReason || browserSkipReason, timeout: 300_000 },
  async (t) => {
    const { cwd, runCommand } = await installPackage(t);
    const [goDirectory, goWallet, script] = ["go", "wallet", "token-wallet.js"].map((name) => join(cwd, name));
    await mkdir(goDirectory);
    await copyFile(join(packageDirectory, "examples/token-wallet.js"), script);
    await runCommand("go", "build", "-C", repositoryDirectory, "-o", goWallet, "./examples/wallet");
    const secondIssuer = /[0-9a-f]{64}/.exec(
      (await runCommand(petrelPath, "issuer", "keygen", "--out", "issuer.key")).stdout,
    )[0];
    const cluster = await startCluster({
      operatorCount: 3,
      roundDuration: `${ROUND_MS}ms`,
      extraFlags: ["--issuer", secondIssuer],
    });
    t.after(cluster.stop);
    const { networkText } = cluster;
    for (const directory of [cwd, goDirectory]) await writeFile(join(directory, "network.json"), networkText);

    const contents = 'export * from "petrel-sdk"; export * from "petrel-sdk/token";';
    const bundle = await build({
      stdin: { contents, resolveDir: cwd },
      bundle: true,
      minify: true,
      globalName: "petrel",
      write: false,
    });
    const files = { "/": '<!doctype html><script src="/sdk.js"></script>', "/sdk.js": bundle.outputFiles[0].text };
    const browser = await launchBrowser();
    t.after(() => browser.close());
    const browserContext = await browser.newContext();

    // Each kind of device resumes from its own storage, and the page is loaded anew for each run.
    const devices = {
      async go(wallet, { account, seed, amount, recipients }) {
        await writeFile(join(wallet.directory, `${account}.seed`), Buffer.from(seed).toString("hex"));
        const flags = `-network network.json -data ${account} -token-keys public.json -seed ${account}.seed -token ${account} -id 1`;
        await runProgram(
          goWallet,
          `withdraw ${flags} -to ${recipients} -amount ${amount} -backend ${wallet.url}`.split(" "),
          { cwd: wallet.directory, signal: t.signal },
        );
      },
      node: (wallet, { keysText, account, seed, amount, recipients }) =>
        new TokenDevice({
          client: new Client(parseNetwork(networkText)),
          keys: new PublicTokenKeys(keysText),
          seed: new Uint8Array(seed),
          store: new FileStore(join(wallet.directory, account)),
          pollIntervalMs: 300,
          callBackend: async (request) =>
            (
              await fetch(wallet.url, {
                method: "POST",
                body: JSON.stringify(request),
                headers: { authorization: `Bearer ${account}` },
              })
            ).json(),
        }).withdraw("1", amount, recipients, { signal: t.signal }),
      async browser(wallet, withdrawal) {
        const page = await browserContext.newPage();
        await page
          .goto(wallet.url)
          .then(() => page.evaluate(withdrawInPage, withdrawal))
          .finally(() => page.close());
      },
    };
    const listAccounts = (phase) =>
      Object.keys(devices).flatMap((kind) => ["present", "absent"].map((mode) => `${kind}-${phase}-${mode}`));
    const accounts = [1, 2].flatMap(listAccounts);

    const runGoWallet = (flags) => runProgram(goWallet, flags.split(" "), { cwd: goDirectory });
    await Promise.all([
      runGoWallet("keygen -data ."),
      runCommand(process.execPath, script, "add-epoch", new Date().toISOString()),
    ]);
    await writeFile(
      join(goDirectory, "deposits.json"),
      JSON.stringify(Object.fromEntries(accounts.map((account) => [account, DEPOSIT]))),
    );
    const ledger = new sqlite.DatabaseSync(join(cwd, "ledger.db"), { timeout: 60_000 });
    ledger.exec("CREATE TABLE entries (account TEXT, coins INTEGER)");
    for (const account of accounts) ledger.prepare("INSERT INTO entries VALUES (?, ?)").run(account, DEPOSIT);
    const goFlags = "-network network.json -data ledger -token-keys private.json";
    const wallets = [
      await startWallet(t, "go", goDirectory, files, [
        [
          goWallet,
          ...`backend ${goFlags} -issuer-key ${cluster.issuerKeyPath} -deposits deposits.json -listen 127.0.0.1:0`.split(
            " ",
          ),
        ],
        [goWallet, ...`payout ${goFlags} -shared`.split(" ")],
      ]),
      await startWallet(t, "ts", cwd, files, [[process.execPath, script, "serve", "0"]]),
    ];
    const restarts = wallets.flatMap((wallet) => wallet.restarts);
    const restartAll = () => Promise.all(restarts.map((restart) => restart()));

    let runCount = 0;
    async function withdrawCoins(wallet, account) {
      const index = accounts.indexOf(account);
      const parts = [[100, 10], [10, 1, 1], [1], [100, 100, 1]][index % 4];
      const recipients = parts.map((_, part) => `${wallet.name}-shop-${index}-${part}`);
      const amount = parts.reduce((sum, part) => sum + part);
      Object.assign(
        wallet.expectedCredits,
        Object.fromEntries(recipients.map((recipient, part) => [recipient, parts[part]])),
      );
      wallet.expectedDebits[account] = amount;
      for (; ; await setTimeout(300, undefined, { signal: t.signal })) {
        await wallet.absences.get(account);
        const keysText = await readFile(join(wallet.directory, "public.json"), "utf8");
        const withdrawal = { networkText, keysText, account, amount, recipients, seed: Array(32).fill(index + 1) };
        runCount++;
        const error = await devices[account.split("-")[0]](wallet, withdrawal).then(
          () => undefined,
          (error) => error,
        );
        if (!error) return;
        assert.doesNotMatch(error.message, /pinned key|wrong_key|unpaid_output|not paid/);
      }
    }
    const startPhase = (phase) =>
      wallets.flatMap((wallet) => listAccounts(phase).map((account) => withdrawCoins(wallet, account)));

    // The keys change while tokens of the first epoch are unspent.
    await restartAll();
    const withdrawals = startPhase(1);
    while (wallets.some(({ absences }) => absences.size < 3)) await setTimeout(50, undefined, { signal: t.signal });
    await setTimeout(1000); // A Go key file has whole seconds.
    const start = new Date().toISOString().replace(/\.\d+/, "");
    await Promise.all([
      runGoWallet(`rotate -data . -start ${start}`),
      runCommand(process.execPath, script, "add-epoch", start),
    ]);
    await restartAll();
    let [isDone, killCount] = [false, 0];
    const finished = Promise.all([...withdrawals, ...startPhase(2)]).finally(() => (isDone = true));
    finished.catch(() => undefined);
    for (; !isDone; killCount++)
      await setTimeout(400 + ((killCount * 337) % 1100)).then(restarts[killCount % restarts.length]);
    await finished;

    // Retirement without a forfeit succeeds once the first epoch has paid all that it sold.
    const goLedger = new sqlite.DatabaseSync(join(goDirectory, "ledger/wallet.db"), { timeout: 60_000 });
    const selectPairs = (database, statement) =>
      Object.fromEntries(database.prepare(statement).all().map(Object.values));
    const isPaid = (database) =>
      database.prepare("SELECT sum(sold - paid) AS amount FROM petrel_token_totals").get().amount === 0;
    while (![goLedger, ledger].every(isPaid)) await setTimeout(50, undefined, { signal: t.signal });
    await Promise.all([
      runGoWallet(`retire ${goFlags} -epoch 0`),
      runCommand(process.execPath, script, "retire", "0", "0"),
    ]);

    const [go, ts] = wallets;
    const sumValues = (amounts) => Object.values(amounts).reduce((sum, amount) => sum + amount);
    assert.deepEqual(
      selectPairs(goLedger, "SELECT substr(key, 9), 0 + value FROM records WHERE key GLOB 'balance/*'"),
      go.expectedCredits,
    );
    const goDebits = selectPairs(goLedger, "SELECT key, 0 + value FROM records WHERE key GLOB 'spent/*'");
    assert.deepEqual(Object.values(goDebits).sort(), Object.values(go.expectedDebits).sort());
    const balances = Object.entries(ts.expectedDebits).map(([account, amount]) => [account, DEPOSIT - amount]);
    assert.deepEqual(selectPairs(ledger, "SELECT account, sum(coins) FROM entries GROUP BY 1"), {
      ...Object.fromEntries(balances),
      ...ts.expectedCredits,
    });
    for (const [database, { name, expectedDebits }] of [
      [goLedger, go],
      [ledger, ts],
    ]) {
      const firstPhaseAmount =
        sumValues(expectedDebits) - sumValues(listAccounts(2).map((account) => expectedDebits[account]));
      const paidByEpoch = selectPairs(database, "SELECT epoch, sum(paid) FROM petrel_token_totals GROUP BY 1");
      const { published, expired } = selectPairs(database, "SELECT status, count(*) FROM petrel_charges GROUP BY 1");
      t.diagnostic(
        `${name}: ${published} published and ${expired} expired submissions; paid by epoch: ${JSON.stringify(paidByEpoch)}`,
      );
      assert.ok(paidByEpoch[0] > 0 && paidByEpoch[0] <= firstPhaseAmount && paidByEpoch[1] > 0 && expired > 0);
      assert.equal(sumValues(paidByEpoch), sumValues(expectedDebits));
    }
    t.diagnostic(`${2 * accounts.length} withdrawals in ${runCount} runs of devices; ${killCount} servers killed`);
  },
);
