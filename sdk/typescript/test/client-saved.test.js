import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, readdir, stat, truncate } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { FileStore } from "../dist/node/index.js";
import { createTemporaryDirectory, decodePayload, dropConnection, encodePayload, limitToPaths, startNetwork } from "./support/network.js";

const deviceProgram = `
  import { Client, parseIssuerKey, parseNetwork } from "${new URL("../dist/index.js", import.meta.url)}";
  import { FileStore } from "${new URL("../dist/node/index.js", import.meta.url)}";
  const [networkText, issuerKeyText, directory] = process.argv.slice(1);
  const client = new Client(parseNetwork(networkText));
  const saved = await client.encryptOnce(new FileStore(directory), "key", new Uint8Array(256));
  await saved.submit({ authorize: (unsigned) => client.authorize(unsigned, parseIssuerKey(issuerKeyText)) });`;

test("a device that loses the reply, is killed and runs again causes one output", async (t) => {
  const net = await startNetwork(t, 3);
  const commandArguments = ["--input-type=module", "-e", deviceProgram, JSON.stringify(net.network), net.issuerKeyText, await createTemporaryDirectory(t)];
  const startDevice = () => spawn(process.execPath, commandArguments, { stdio: "inherit" });
  const killed = startDevice();
  net.setFault(limitToPaths(/submissions/, ({ forward }) => forward().then(() => killed.kill("SIGKILL")).then(dropConnection)));
  assert.deepEqual(await once(killed, "exit"), [null, "SIGKILL"]);
  net.setFault(undefined);
  assert.deepEqual(await once(startDevice(), "exit"), [0, null]);
  assert.equal((await net.publishRound()).input_count, 1);
});

// Releases 0.1.0 to 0.4.0 all write this file name and record.
test("a record of release 0.4.0 keeps its submission", async (t) => {
  const [net, directory] = await Promise.all([startNetwork(t, 3), createTemporaryDirectory(t)]);
  await cp(new URL("support/device-0.4.0", import.meta.url), directory, { recursive: true });
  const payload = new Uint8Array(256).fill(2, 19, 20);
  const saved = await net.createClient().encryptOnce(new FileStore(directory), "2", payload);
  assert.equal(saved.id, "2-dde4ee5c6d94ac967bb12f92a74acaaaba5d92798560a9939e15d8da3bd558ca");
});

test("encryptOnce makes one submission for each key", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const directory = join(await createTemporaryDirectory(t), "new", "store");
  const encryptText = (key, text = "a") => client.encryptOnce(new FileStore(directory), key, encodePayload(text), { label: 1 });
  const authorize = (unsigned) => client.authorize(unsigned, net.issuerKey);

  net.setFault(dropConnection); // With a label, it works offline.
  const saved = await Promise.all(["../first", "../first", "../first", "second"].map((key) => encryptText(key)));
  net.setFault(undefined);
  await assert.rejects(saved[0].submit({ authorize: () => net.createSubmission("substituted") }), /the ID of the authorized submission is/);
  await Promise.all(saved.map((submission) => submission.submit({ authorize })));
  assert.deepEqual((await client.getOutputs(await net.publishRound())).map(decodePayload), ["a", "a"]);

  net.setFault(dropConnection);
  assert.equal((await (await encryptText("second")).submit({ authorize: assert.fail })).submission_id, saved[3].id);
  await assert.rejects(encryptText("second", "b"), /key "second" is damaged or belongs to another payload/);
  await assert.rejects(encryptText(undefined), /key must be a non-empty string/);
  const names = await readdir(directory);
  assert.equal(names.length, 4);
  for (const name of names) {
    assert.equal((await stat(join(directory, name))).mode & 0o777, 0o600);
    await truncate(join(directory, name));
  }
  await assert.rejects(encryptText("second"), /key "second" is not JSON/);
  await assert.rejects(saved[3].submit({ authorize }), { code: "unreachable" });
});
