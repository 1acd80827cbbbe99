import assert from "node:assert/strict";
import { cp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { computeMerkleRoot } from "../dist/protocol/index.js";
import { createRoundVerifier, verifyEvidence } from "../dist/verify/index.js";
import { createMirror, serveDirectory } from "./support/mirror.js";
import { decodePayload, dropConnection, encodePayload, limitToPaths, refuseWith, startNetwork } from "./support/network.js";
import { runVerifier } from "./support/transcripts.js";

test("verifyRound yields only outputs that a transcript proves", async (t) => {
  const net = await startNetwork(t, 3);
  const header = await net.publishRound(["real"]);
  const mirror = await createMirror(t, net, 1);
  /** Returns the first output, or throws the first error, also one after which the client would retry. */
  async function readFirstOutput(options) {
    const controller = new AbortController();
    const client = net.createClient({ onRetry: (error) => controller.abort(error) });
    const verifyRound = options && createRoundVerifier({ threadCount: 1, ...options });
    return decodePayload((await client.followOutputs({ verifyRound, signal: controller.signal }).next()).value);
  }
  const corruptOutputs = limitToPaths(/transcript\/outputs/, () => new Response(encodePayload("invented")));
  let downloadCount = 0;
  net.setFault(limitToPaths(/transcript\/outputs/, (request) => (++downloadCount === 1 ? corruptOutputs(request) : request.forward())));
  assert.equal(await readFirstOutput({ mirror: join(mirror, "absent") }), "real");
  assert.equal(downloadCount, 2);
  net.setFault(corruptOutputs);
  await assert.rejects(readFirstOutput({}), { name: "TranscriptError", message: /outputs.bin/ });
  net.setFault(limitToPaths(/transcript/, refuseWith(410, "pruned")));
  await assert.rejects(readFirstOutput({}), { name: "AuditError", message: /pruned the transcript of round 1: read it from a mirror/ });
  assert.equal(await readFirstOutput({ mirror }), "real");

  const forged = await net.signHeader({ ...header, output_root: computeMerkleRoot([encodePayload("invented")]) });
  const serveForgery = (serveTranscript) => (request) => {
    if (request.path.includes("transcript")) return serveTranscript(request);
    return request.path.includes("outputs") ? new Response(encodePayload("invented")) : limitToPaths(/rounds/, () => Response.json(forged))(request);
  };
  net.setFault(serveForgery(refuseWith(404, "not_found")));
  assert.equal(await readFirstOutput(), "invented");
  await assert.rejects(readFirstOutput({}), { name: "RequestError", code: "not_found" });
  net.setFault(serveForgery(({ forward }) => forward()));
  await assert.rejects(readFirstOutput({}), { name: "ForkError" });
});

test("trustedIssuers stops at an issuer that an amendment or a successor adds", async (t) => {
  const net = await startNetwork(t, 3);
  const addedIssuer = net.network.operators[0].identity_key;
  await net.publishRound(["real"], [{ add_issuers: [addedIssuer] }]);
  await net.publishRound([], [{ revoke_issuers: [addedIssuer] }]);
  for (const texts of [[], ["label 4"], ["label 4 or 5"]]) await net.publishRound(texts);
  const successor = await net.startSuccessor();
  await successor.publishRound(["successor"]);
  const readOutput = async (firstRound, ...addedIssuers) => {
    const verifyRound = createRoundVerifier({ threadCount: 1, trustedIssuers: [...net.network.issuers, ...addedIssuers] });
    return decodePayload((await net.createClient().followOutputs({ firstRound, verifyRound }).next()).value);
  };
  assert.equal(await readOutput(1), "real");
  for (const round of [4, 5, 6]) await assert.rejects(readOutput(round), { failureClass: "untrusted_issuer" });
  assert.equal(await readOutput(4, addedIssuer.toUpperCase()), "label 4");
  assert.equal(await readOutput(6, ...successor.network.issuers), "successor");
});

test("petrel-verify audits operators and mirrors", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const honoured = await client.submit(net.createSubmission("a"));
  await net.publishRound();
  const secondHeader = await net.publishRound([], [{ final_round: 5 }]);
  const mirror = await createMirror(t, net, 2);
  const mirrorUrl = await serveDirectory(t, mirror);
  async function writeReceipts(text) {
    await writeFile(join(mirror, "receipts"), text);
    return `--receipts ${join(mirror, "receipts")}`;
  }
  /** `expected` has the round number, the receipt count or the failure class of each line of output. */
  async function assertAudit(flags, expected, environment) {
    const { exitCode, stdout } = await runVerifier(`--network ${mirror}/network.json --json --threads 1 ${flags}`.split(" "), environment);
    const results = stdout.trim().split("\n").map((line) => JSON.parse(line));
    assert.deepEqual(results.map((result) => result.class ?? result.round ?? `${result.honoured_receipt_count} honoured`), expected, stdout);
    assert.equal(exitCode, results.at(-1).valid ? 0 : 1);
    return results.at(-1);
  }
  const nextDay = { NODE_OPTIONS: "--import=data:text/javascript,Date.now=()=>+new%20Date()+864e5" };

  await t.test("downloads and receipts", async () => {
    const receipts = await writeReceipts(`\ufeff${JSON.stringify({ results: [{ receipt: honoured }] }, null, 2).replaceAll("\n", "\r\n")}`);
    await assertAudit(`--from 1 ${receipts}`, [1, 2, "1 honoured"]);
    await assertAudit(`--round 2 ${receipts}`, [2, 1, "1 honoured"]);
    await assertAudit(`--from 1 --mirror ${mirrorUrl}/ ${receipts}`, [1, 2, "1 honoured"]);
    await assertAudit(`--transcript ${mirrorUrl}/rounds/2/manifest.json ${receipts}`, [2, "receipt_undecided"]);
    await assertAudit(`--round 2 ${await writeReceipts(JSON.stringify({ ...honoured, index: 1 }))}`, ["invalid_receipt"]);
    const broken = await writeReceipts(JSON.stringify(await net.signReceipt(net.createSubmission("omitted"))));
    await assertAudit(`--from 1 --mirror ${mirror} ${broken}`, [1, 2, "receipt_broken"]);
    await assertAudit(`--round 2 ${broken}`, [2, "receipt_broken"]);
  });

  await t.test("a stale mirror", async () => {
    assert.match((await assertAudit(`--from 2 --mirror ${mirror}`, [2, "stale_mirror"], nextDay)).message, /ends at round 2, but round 3 closed at/);
    await assertAudit(`--from 2 --to 2 --mirror ${mirror}`, [2], nextDay);
  });

  await t.test("forks, missing rounds and substituted rounds", async () => {
    assert.equal((await assertAudit("--from 2 --to 3", [2, "unavailable"])).round, 3);
    await cp(join(mirror, "rounds/2"), join(mirror, "rounds/3"), { recursive: true });
    await assertAudit(`--round 3 --mirror ${mirror}`, ["wrong_round"]);
    await rm(join(mirror, "rounds/3"), { recursive: true });
    await assertAudit(`--round 3 --mirror ${mirrorUrl}`, ["unavailable"]);
    const forked = await net.signHeader({ ...secondHeader, previous_header_hash: "ab".repeat(32) });
    net.setFault(limitToPaths(/rounds\/2/, () => Response.json(forked)));
    assert.deepEqual((await assertAudit("--from 1", [1, "fork"])).headers[1], forked);
    net.setFault(undefined);
  });

  await t.test("--follow ends with the network, whose mirror is then never stale", async (t) => {
    net.setFault(dropConnection, [1]);
    const audit = assertAudit("--follow --from 2", [2, 3, 4, 5, 6]);
    for (let round = 3; round <= 6; round++) await net.publishRound();
    await audit;
    await assertAudit(`--from 6 --mirror ${await createMirror(t, net, 6)}`, [6], nextDay);
  });
});

test("lost_receipt evidence needs a valid receipt and its absence from both rounds", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const receipts = [await client.submit(net.createSubmission("a")), await net.signReceipt(net.createSubmission("omitted"))];
  await net.publishRound();
  await net.publishRound();
  const [honoured, lost] = await Promise.all(receipts.map(async (receipt) => {
    const { proof } = await client.lookup({ networkId: net.network.network_id, id: receipt.submission_id });
    return { version: 1, kind: "lost_receipt", round: 1, operator: 0, receipt, expiry: proof };
  }));
  assert.equal((await verifyEvidence(net.network, lost, "")).kind, "lost_receipt");
  for (const [members, message] of [
    [honoured, /number of round proofs is 1/],
    [{ receipt: honoured.receipt }, /round proofs for an inclusion/],
    [{ receipt: { ...lost.receipt, signatures: lost.receipt.signatures.slice(0, 1) } }, /number of ack signatures/],
    [{ expiry: { rounds: lost.expiry.rounds.slice(0, 1) } }, /absence from one round/],
    [{ expiry: undefined }, /must be an object/],
    [{ operator: 1 }, /operator is 1/],
    [{ round: 2 }, /round is 2/],
  ]) {
    await assert.rejects(verifyEvidence(net.network, { ...lost, ...members }, ""), { name: "VerificationError", message });
  }
});
