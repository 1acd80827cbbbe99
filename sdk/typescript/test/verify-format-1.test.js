// The format 1 vectors have one share segment. The fixture holds the last three rows of a round of 1,283 that release 0.1.0 published.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseNetwork } from "../dist/protocol/index.js";
import { findFile } from "../dist/verify/files.js";
import { decryptList, decryptSegment } from "../dist/verify/format-1/decryption.js";
import { writeFiles } from "./support/transcripts.js";

test("decrypts the second segment of format 1 shares", async (context) => {
  const fixture = JSON.parse(readFileSync(new URL("support/format-1-segment.json", import.meta.url), "utf8"));
  const contents = Object.entries(fixture.files).map(([name, { size, tail }]) =>
    [name, Buffer.concat([Buffer.alloc(size), Buffer.from(tail, "base64")]).subarray(-size)],
  );
  const directory = writeFiles(context, Object.fromEntries(contents));
  const files = Object.fromEntries(contents.map(([name]) => [name, findFile(directory, name)]));
  const cascade = { network: parseNetwork(fixture.network), header: { input_count: 1283 }, shuffles: new Array(3), shares: fixture.shares, files };
  const pool = { run: (_, ...parameters) => (parameters.at(-1).start === 0 ? new Uint8Array() : decryptSegment(...parameters)) };
  const payloads = (await decryptList(cascade, pool)).map((payload) => Buffer.from(payload).toString("base64"));
  assert.deepEqual(payloads, fixture.payloads);
});
