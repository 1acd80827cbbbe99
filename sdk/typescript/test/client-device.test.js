import assert from "node:assert/strict";
import { open, readdir } from "node:fs/promises";
import { test } from "node:test";
import { FileStore } from "../dist/node/index.js";
import { getLabel } from "../dist/protocol/index.js";
import { createTemporaryDirectory, decodePayload, dropConnection, encodePayload, holdRequest, refuseWith, shiftDeviceClock, startNetwork } from "./support/network.js";

const HOUR_MS = 3_600_000;
const YEAR_MS = 365 * 24 * HOUR_MS;

test("the label comes from the operators or the caller, whatever the device's clock says", async (t) => {
  const net = await startNetwork(t, 9);
  const store = new FileStore(await createTemporaryDirectory(t));
  const getSavedLabel = async (key, options) => getLabel((await net.createClient().encryptOnce(store, key, encodePayload("a"), options)).id);
  net.setClockOffset(2 * HOUR_MS);
  for (const offsetMs of [3.5 * HOUR_MS, YEAR_MS, -YEAR_MS]) {
    shiftDeviceClock(t, offsetMs);
    net.setClockOffset(offsetMs, [1, 2, 3, 4]);
    assert.equal(await getSavedLabel(`offset ${offsetMs}`), 3);
  }
  assert.equal(await getSavedLabel("from the caller", { label: 7 }), 7);
});

test("nothing is saved if only the device's clock supports a label", async (t) => {
  const net = await startNetwork(t);
  const directory = await createTemporaryDirectory(t);
  const encryptOnce = () => net.createClient().encryptOnce(new FileStore(directory), "key", encodePayload("a"));
  net.setFault(dropConnection);
  await assert.rejects(encryptOnce(), { code: "unreachable" });
  net.setFault(undefined, [1, 2]);
  shiftDeviceClock(t, YEAR_MS);
  await assert.rejects(encryptOnce(), { name: "ClockError", message: /of 2 operators that answered, fewer than 3 agree on the time, and 0 agree/ });
  assert.deepEqual(await readdir(directory), []);
  shiftDeviceClock(t, 0);
  assert.equal(getLabel((await encryptOnce()).id), 1);
});

test("a withdrawal works with the fetch and the AbortSignal of React Native", async (t) => {
  const net = await startNetwork(t, 3);
  const nodeFetch = fetch;
  t.mock.method(globalThis, "fetch", async (url, { signal, ...options } = {}) => {
    const response = await nodeFetch(url, options);
    // Only the client passes a signal. The proxies keep the real response.
    return signal ? { status: response.status, headers: response.headers, arrayBuffer: () => response.arrayBuffer() } : response;
  });
  t.mock.method(AbortSignal.prototype, "throwIfAborted", () => assert.fail("React Native has no throwIfAborted"));
  const records = new Map();
  const store = { getRecord: async (key) => records.get(key), addRecord: async (key, record) => records.get(key) ?? records.set(key, record).get(key) };
  const client = net.createClient();
  const saved = await client.encryptOnce(store, "key", encodePayload("a"));
  await saved.submit({ authorize: (unsigned) => client.authorize(unsigned, net.issuerKey) });
  await net.publishRound();
  const { header } = await client.waitForPublication(saved);
  assert.deepEqual((await client.getOutputs(header)).map(decodePayload), ["a"]);

  net.setFault(() => new Response(new Uint8Array(257)));
  await assert.rejects(client.getOutputs(header), /exceeds 256 bytes/);
  net.setFault(refuseWith(410, "expired"));
  await assert.rejects(client.submit(net.createSubmission("b")), { code: "expired" });
  net.setFault(holdRequest);
  const signal = Object.assign(new EventTarget(), { aborted: false });
  const lookup = client.lookup(saved, { signal });
  Object.assign(signal, { aborted: true }).dispatchEvent(new Event("abort"));
  await assert.rejects(lookup, { name: "AbortError" });
});

test("FileStore syncs directories, except on Windows", async (t) => {
  const directory = await createTemporaryDirectory(t);
  const handle = await open(directory);
  await handle.close();
  const syncedTypes = new Set();
  t.mock.method(Object.getPrototypeOf(handle), "sync", async function () {
    syncedTypes.add((await this.stat()).isDirectory() ? "directory" : "file");
  });
  const { platform: realPlatform } = process;
  t.after(() => Object.defineProperty(process, "platform", { value: realPlatform }));
  for (const [platform, expected] of [["win32", ["file"]], ["linux", ["directory", "file"]]]) {
    Object.defineProperty(process, "platform", { value: platform });
    assert.equal(await new FileStore(`${directory}/${platform}`).addRecord("key", "record"), "record");
    assert.deepEqual([...syncedTypes].sort(), expected);
  }
});
