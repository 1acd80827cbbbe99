// "Markers" in docs/spec.md. The vectors cover the input-set rules that the markers select.
import assert from "node:assert/strict";
import { test } from "node:test";
import { amendmentSchema, decodeMarker, listGenesisMarkers } from "../dist/protocol/index.js";
import { createRoundVerifier } from "../dist/verify/index.js";
import { advanceClock, limitToPaths, startNetwork } from "./support/network.js";

const createMarker = (marker) => ({ version: 1, expiry_round: Number.MAX_SAFE_INTEGER - marker });

test("a marker is an amendment without changes, with one of 256 values of expiry_round", () => {
  for (const [marker, changes, expected] of [[1, {}, 1], [2, {}, 2], [256, {}, 256], [257, {}, undefined], [2, { min_round_size: 5 }, undefined]]) {
    assert.equal(decodeMarker(amendmentSchema.parse({ ...createMarker(marker), ...changes }, "amendment")), expected);
  }
});

test("ceremony_id gives every marker up to the genesis marker", () => {
  for (const [prefix, expected] of [
    ["petrel/1", []], ["petrel/2", [1]], ["petrel/2/marker\0", [1]], ["petrel/2/marker\x01", [1]], ["petrel/2/marker\x02", [1, 2]], ["petrel/2/marker\x03", [1, 2, 3]],
  ]) {
    assert.deepEqual(listGenesisMarkers({ ceremony_id: Buffer.from(prefix).toString("hex").padEnd(64, "f") }), expected);
  }
});

test("a client submits and looks up across an unknown marker, and a verifier stops at it", async (t) => {
  const net = await startNetwork(t, 3);
  const headers = [await net.publishRound(["a"], [createMarker(1), createMarker(2)]), await net.publishRound(["b"], [createMarker(4)])];
  for (let round = 3; round <= 4; round++) await net.publishRound();
  advanceClock(t, net, 4);
  const client = net.createClient();
  await client.refreshConfiguration();
  const { submission_id } = await client.submit(net.createSubmission("c", 5));
  await net.publishRound();
  const { status, round } = await client.lookup({ networkId: net.network.network_id, id: submission_id });
  assert.deepEqual([status, round], ["published", 5]);

  const verifyRound = createRoundVerifier({ threadCount: 1 });
  let downloadCount = 0;
  const countDownload = ({ path }) => (downloadCount += Number(path.endsWith("manifest.json")));
  net.setFault((request) => {
    countDownload(request);
    return request.forward();
  });
  await assert.rejects(verifyRound(client, headers[1], {}), (error) => error.failure.class === "unknown_marker" && /marker 4.*upgrade/.test(error.message));
  assert.equal(downloadCount, 1);

  // One operator cannot stop the verifier early by serving the later round's transcript.
  downloadCount = 0;
  net.setFault(limitToPaths(/transcript/, (request) => request.forward(countDownload(request) === 1 ? request.path.replace("rounds/1", "rounds/2") : request.path)));
  assert.equal((await verifyRound(client, headers[0], {})).header.round, 1);
});
