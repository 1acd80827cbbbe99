// Installs the result of `npm pack` in an empty project and uses it as the documentation says.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { petrelPath, repositoryDirectory } from "./support/cluster.js";
import { limitToPaths, refuseWith, startNetwork } from "./support/network.js";
import { installPackage, packageDirectory } from "./support/package.js";

const typedProgram = `
  import { DatabaseSync } from "node:sqlite";
  import { Pool } from ${JSON.stringify(join(packageDirectory, "node_modules/@types/pg/index.js"))};
  import { Client, parseNetwork, type Receipt } from "petrel-sdk";
  import { createNativeVerifier, FileStore } from "petrel-sdk/node";
  import { type Charge, runPayoutLoop, SqlOutbox, SqlStore, wrapPostgres, wrapSqlite } from "petrel-sdk/payout";
  import { PrivateTokenKeys, TokenStore } from "petrel-sdk/token";
  import { verifyReceipt } from "petrel-sdk/protocol";
  const client = new Client(parseNetwork(""));
  const saved = await client.encryptOnce(new FileStore("state"), "key", new Uint8Array(256));
  export const receipt: Receipt = verifyReceipt(client.network, await saved.submit());
  // @ts-expect-error A lookup needs the network ID too.
  await client.lookup(saved.id);
  const store = await SqlStore.open(Math.random() ? wrapSqlite(new DatabaseSync("")) : wrapPostgres(new Pool()));
  // @ts-expect-error The caller must choose whether proofs are checked.
  await runPayoutLoop(client, store, {});
  const outbox = await SqlOutbox.open(wrapPostgres(new Pool()));
  const charger = outbox.createCharger<Charge & { fee: number }>(async (query, charges) => {
    await query("SELECT $1", [charges.map(({ fee }) => fee)]);
    return new Map([[charges[0].account, new Error()]]);
  });
  await charger.addCharge({ networkId: "", id: "", account: "", fee: 1 });
  // @ts-expect-error The rows of a statement are no refusals.
  outbox.createCharger((query) => query("SELECT 1"));
  await outbox.payDue((query, { outputs }) => query("SELECT $1", [outputs.map(({ payload }) => payload)]));
  const tokens = await TokenStore.open(outbox, new PrivateTokenKeys(""));
  await outbox.payDue(tokens.wrapPayFunction((query, { payments }) => query("SELECT $1", [payments.map(({ amount }) => amount)])));
  await runPayoutLoop(client, outbox, { verifyRound: createNativeVerifier(), usesTokens: true });`;

test("the package works in an empty project", async (t) => {
  const { cwd, runCommand } = await installPackage(t);

  async function startProjectNetwork(t) {
    const net = await startNetwork(t, 3);
    await runCommand("rm", "-rf", "state", "wallet.db", "checkpoint.json");
    await writeFile(join(cwd, "network.json"), JSON.stringify(net.network));
    await writeFile(join(cwd, "issuer.key"), net.issuerKeyText);
    return net;
  }

  /** Runs the JavaScript snippets of a page as one program. The rounds are published after its first line of output. */
  async function runSnippets(t, net, page, expectedLines, { prelude = "", amendmentsByRound = [[], []] } = {}) {
    const snippets = (await readFile(join(repositoryDirectory, page), "utf8")).matchAll(/```js\n(.*?)```/gs);
    await writeFile(join(cwd, "snippets.js"), prelude + [...snippets].map((match) => match[1]).join("\n"));
    const child = spawn(process.execPath, ["snippets.js"], { cwd, stdio: ["ignore", "pipe", "inherit"], timeout: 120_000 });
    t.after(() => child.kill());
    const lines = [];
    for await (const line of createInterface({ input: child.stdout })) {
      if (lines.push(line.replace(/[0-9a-f]{64}/, "HASH")) === expectedLines.length) break;
      if (lines.length === 1) for (const amendments of amendmentsByRound) await net.publishRound([], amendments);
    }
    assert.deepEqual(lines, expectedLines);
  }

  const publishedLines = ["receipt for 1-HASH", "published in round 1"];
  await t.test("the README", async (t) => runSnippets(t, await startProjectNetwork(t), "sdk/typescript/README.md", publishedLines));
  await t.test("the integration guide", async (t) => {
    await runSnippets(t, await startProjectNetwork(t), "docs/integration-typescript.md", [...publishedLines, "paid output HASH:1:0"]);
  });
  await t.test("the integration guide's refund", async (t) => {
    const net = await startProjectNetwork(t);
    net.setFault(limitToPaths(/submissions$/, refuseWith(410, "expired")));
    await runSnippets(t, net, "docs/integration-typescript.md", ["no receipt: expired", "expired", "refunded; balance 1"]);
  });
  await t.test("the integration guide's refund of a label after the final round", async (t) => {
    const net = await startProjectNetwork(t);
    const offsetMs = 4000 * net.network.round_duration_seconds; // Label 5 is open while round 1 is still unpublished.
    net.setClockOffset(offsetMs);
    net.setFault(limitToPaths(/submissions$/, refuseWith(410, "expired")));
    await runSnippets(t, net, "docs/integration-typescript.md", ["no receipt: expired", "expired", "refunded; balance 1"], {
      prelude: `Date.now = () => new Date().getTime() + ${offsetMs};`,
      amendmentsByRound: [[{ final_round: 4 }], [], [], [], []],
    });
  });

  await t.test("examples/ledger.js pays or refunds each withdrawal once", async () => {
    const script = join(cwd, "ledger.js");
    await copyFile(join(packageDirectory, "examples/ledger.js"), script);
    await runCommand("go", "test", "-C", repositoryDirectory, "./examples/ledger", "-script", script, "-withdrawals", "50", "-kill-delay-factor", "100");
  });

  await t.test("the type declarations", async () => {
    await writeFile(join(cwd, "program.ts"), typedProgram);
    await runCommand(join(packageDirectory, "node_modules/.bin/tsc"), "--strict", "--noEmit", "--module", "nodenext", "program.ts");
  });

  await t.test("petrel-verify", async (t) => {
    await (await startProjectNetwork(t)).publishRound(["a", "b"]);
    await runCommand(petrelPath, "export", "--network", "network.json", "--round", "1", "--out", "round-1");
    const verifyRound = () => runCommand(join(cwd, "node_modules/.bin/petrel-verify"), "--network", "network.json", "--transcript", "round-1");
    assert.match((await verifyRound()).stdout, /round 1/i);
    await writeFile(join(cwd, "round-1/outputs.bin"), new Uint8Array(512));
    await assert.rejects(verifyRound(), { code: 1 });
  });
});
