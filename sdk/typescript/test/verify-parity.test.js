// `petrel verify` and petrel-verify give one verdict for one input.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFile, cp, mkdir, readFile, rm, symlink, truncate, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { petrelPath } from "./support/cluster.js";
import { createMirror } from "./support/mirror.js";
import { createTemporaryDirectory, dropConnection, limitToPaths, refuseWith, startNetwork, startServer } from "./support/network.js";
import { runVerifier } from "./support/transcripts.js";

/** The Go command has an exit code of its own for an outage. */
const OUTAGE = "outage";
const EXIT_CODES = { valid: [0, 0], usage: [2, 2], [OUTAGE]: [3, 1] };

function runGoVerifier(flags) {
  return new Promise((resolve) => execFile(petrelPath, ["verify", ...flags], (error, stdout) => resolve({ exitCode: error?.code ?? 0, stdout })));
}

/** `expected` is "valid", OUTAGE or a class. `resetSource` runs before each verifier. */
async function assertVerdict(flagText, expected, resetSource = () => {}) {
  const verdicts = [];
  for (const runCommand of [runGoVerifier, (flags) => runVerifier([...flags, "--threads", "1"])]) {
    resetSource();
    const { exitCode, stdout } = await runCommand(`--json ${flagText}`.split(" "));
    const lines = stdout.trim().split("\n").map((line) => JSON.parse(line));
    verdicts.push({ exitCode, failureClass: lines.at(-1).class, rounds: lines.filter(({ valid, round }) => valid && round).map(({ round }) => round), message: lines.at(-1).message });
  }
  const failureClass = expected === "valid" ? undefined : expected.replace(OUTAGE, "unavailable");
  assert.deepEqual(
    verdicts.map(({ exitCode, failureClass, rounds }) => ({ exitCode, failureClass, rounds })),
    (EXIT_CODES[expected] ?? [1, 1]).map((exitCode) => ({ exitCode, failureClass, rounds: verdicts[0].rounds })),
    `${flagText}: ${JSON.stringify(verdicts)}`,
  );
}

/** Serves `directory`. `editAnswer(path, content, response)` can end the response, or return other content. */
function serveFiles(t, directory, editAnswer = (_, content) => content) {
  return startServer(t, async ({ url }, response) => {
    const content = editAnswer(url, await readFile(join(directory, url)).catch(() => undefined), response);
    if (!response.writableEnded && !response.destroyed) response.writeHead(content ? 200 : 404).end(content);
  });
}

function flipBit(content) {
  return Buffer.from(content).fill(content[0] ^ 1, 0, 1);
}

test("both verifiers give the same verdict", async (t) => {
  const net = await startNetwork(t, 3);
  const receipt = await net.createClient().submit(net.createSubmission("a"));
  const brokenReceipt = await net.signReceipt(net.createSubmission("omitted"));
  await net.publishRound();
  const successor = await net.startSuccessor();
  const successorHeader = await successor.publishRound();
  const lastRound = (await net.createClient().getLatestRound()).round;
  const original = await createMirror(t, net, lastRound);
  await cp(await createMirror(t, successor, 1), join(original, "successor"), { recursive: true });
  const inputs = await createTemporaryDirectory(t);
  const files = { old: net.network, new: successor.network, receipt, broken: brokenReceipt, forged: { ...receipt, signatures: receipt.signatures.slice(0, 1) } };
  for (const [name, value] of Object.entries(files)) await writeFile(join(inputs, name), JSON.stringify(value));
  const formatFlags = (flags, location) => `--network ${inputs}/${flags}`.replace("$MIRROR", location).replace("--receipts ", `--receipts ${inputs}/`);

  const remove = (path) => (mirror) => rm(join(mirror, path), { recursive: true });
  const append = (path, text) => (mirror) => appendFile(join(mirror, path), text);
  const overwrite = (path, text) => (mirror) => writeFile(join(mirror, path), text);
  const replace = (path, source) => async (mirror) => {
    await remove(path)(mirror);
    await cp(join(mirror, source), join(mirror, path), { recursive: true });
  };
  const [TRANSCRIPT, TAIL] = ["old --transcript $MIRROR/rounds/1", `old --mirror $MIRROR --from ${lastRound}`];
  const forkedHeader = await successor.signHeader({ ...successorHeader, output_root: "ab".repeat(32) });
  for (const [name, flags, expected, damageMirror] of [
    ["a whole mirror with receipts", "old --mirror $MIRROR --from 1 --receipts receipt", "valid"],
    ["the successor's network file", "new --mirror $MIRROR/ --from 1", "valid"],
    ["a transcript of another network", "new --transcript $MIRROR/rounds/1", "wrong_network"],
    ["a mirror of another network", "old --mirror $MIRROR/successor --from 1", "header"],
    ["a range past the network's end", `${TAIL} --to ${lastRound + 1}`, "unavailable"],
    ["a start past the network's end", `old --mirror $MIRROR --from ${lastRound + 1}`, "stale_mirror"],
    ["a broken receipt", "old --mirror $MIRROR --from 1 --to 2 --receipts broken", "receipt_broken"],
    ["an undecided receipt", `${TRANSCRIPT} --receipts broken`, "receipt_undecided"],
    ["a forged receipt", `${TRANSCRIPT} --receipts forged`, "invalid_receipt"],
    ["a missing manifest", TRANSCRIPT, "manifest", remove("rounds/1/manifest.json")],
    ["a missing header", TRANSCRIPT, "file_content", remove("rounds/1/header.json")],
    ["a missing list", TRANSCRIPT, "file_content", remove("rounds/1/outputs.bin")],
    ["a truncated list", TRANSCRIPT, "file_content", (mirror) => truncate(join(mirror, "rounds/1/submissions.bin"), 9)],
    ["an oversized manifest", TRANSCRIPT, "manifest", append("rounds/1/manifest.json", " ".repeat(1 << 17))],
    ["an oversized header", TRANSCRIPT, "file_content", append("rounds/1/header.json", " ".repeat(1 << 17))],
    ["a directory for a list", TRANSCRIPT, "file_content", (mirror) => remove("rounds/1/inputs.bin")(mirror).then(() => mkdir(join(mirror, "rounds/1/inputs.bin")))],
    ["a dangling link for a list", TRANSCRIPT, "file_content", (mirror) => remove("rounds/1/inputs.bin")(mirror).then(() => symlink("absent", join(mirror, "rounds/1/inputs.bin")))],
    ["a missing round", TAIL, "unavailable", remove(`rounds/${lastRound}`)],
    ["a file for a round", TAIL, "unavailable", (mirror) => remove(`rounds/${lastRound}`)(mirror).then(() => overwrite(`rounds/${lastRound}`, "")(mirror))],
    ["a substituted round", TAIL, "wrong_round", replace(`rounds/${lastRound}`, "rounds/2")],
    ["a missing latest.json", TAIL, "unavailable", remove("latest.json")],
    ["a damaged latest.json", TAIL, "header", overwrite("latest.json", Buffer.of(0xfb))],
    ["an oversized latest.json", TAIL, "header", append("latest.json", " ".repeat(1 << 17))],
    ["a reformatted latest.json", TAIL, "header", append("latest.json", " ")],
    ["a missing successor", TAIL, "stale_mirror", remove("successor")],
    ["a damaged file of the successor", TAIL, "stale_mirror", overwrite("successor/network.json", "{")],
    ["another network as the successor", TAIL, "stale_mirror", replace("successor/network.json", "network.json")],
    ["a successor without rounds yet", TAIL, "valid", remove("successor/latest.json")],
    ["a damaged latest.json of the successor", TAIL, "header", overwrite("successor/latest.json", "{")],
    ["a fork in the successor", TAIL, "fork", overwrite("successor/latest.json", `${JSON.stringify(forkedHeader)}\n`)],
    ["a predecessor's round in the successor", TAIL, "wrong_network", replace("successor/rounds/1", "rounds/1")],
    ["a damaged top network file", "old --mirror $MIRROR --round 2", "valid", overwrite("network.json", "{")],
  ]) {
    await t.test(name, async (t) => {
      const mirror = await createTemporaryDirectory(t);
      await cp(original, mirror, { recursive: true });
      await damageMirror?.(mirror);
      for (const location of [mirror, await serveFiles(t, mirror)]) await assertVerdict(formatFlags(flags, location), expected);
    });
  }

  const line = JSON.stringify(receipt);
  for (const [name, expected, text] of [
    ["no text", "usage", ""],
    ["prose", "usage", "Dear support,\n"],
    ["a truncated receipt", "usage", `${line}\n${line.slice(0, 99)}`],
    ["another document", "usage", JSON.stringify(successorHeader)],
    ["an empty array", "usage", "[]"],
    ["a refusal", "usage", JSON.stringify({ code: "overloaded", status: 429 })],
    ["a batch response with a refusal", "invalid_receipt", JSON.stringify({ results: [{ receipt }, { problem: { code: "overloaded", status: 429 } }] })],
    ["a publication without a receipt", "invalid_receipt", JSON.stringify({ submission_id: receipt.submission_id, published_round: 1 })],
    ["an ID", "usage", receipt.submission_id],
    ["a receipt that lacks a member", "invalid_receipt", JSON.stringify({ ...receipt, signatures: undefined })],
    ["a receipt with two IDs", "invalid_receipt", `{"submission_id":"${brokenReceipt.submission_id}",${line.slice(1)}`],
    ["a receipt with a malformed member", "usage", JSON.stringify({ ...receipt, signatures: "none" })],
  ]) {
    await writeFile(join(inputs, "text"), text);
    await t.test(`a receipts file with ${name}`, () => assertVerdict(formatFlags(`${TRANSCRIPT} --receipts text`, original), expected));
  }

  const answerWith = (status, headers, body = "<p>") => (_, response) => void response.writeHead(status, headers).end(body);
  const answerWithProblem = (status, code) => answerWith(status, { "Content-Type": "application/problem+json" }, JSON.stringify({ code }));
  const dropRequest = (_, response) => void response.destroy();
  let readCount;
  const readCountsByPath = new Map();
  /** A second replica answers each second request for the manifest, and four of five for another file. */
  const answerInTurn = (editContent) => (content, { req: { url } }) => {
    const count = readCountsByPath.get(url) ?? 0;
    readCountsByPath.set(url, count + 1);
    return (url.includes("manifest") ? count % 2 === 0 : count % 5 === 4) ? content : editContent(content);
  };
  for (const [name, flags, pattern, expected, editAnswer] of [
    ["a list that changes after its first read", `${TRANSCRIPT} --receipts receipt`, /\/inputs.bin/, "valid", (content) => (readCount++ === 0 ? content : flipBit(content))],
    ["a list that changes with each read", TRANSCRIPT, /outputs.bin/, "file_content", (content) => Buffer.from(content).fill(++readCount, 0, 1)],
    ["a server that is down", TRANSCRIPT, /./, OUTAGE, dropRequest],
    ["HTTP 503 for a list", TRANSCRIPT, /outputs.bin/, OUTAGE, answerWith(503)],
    ["HTTP 403 for a list", TRANSCRIPT, /outputs.bin/, "unavailable", answerWith(403)],
    ["HTTP 410 for a list", TRANSCRIPT, /outputs.bin/, "unavailable", answerWith(410)],
    ["an operator's not_found for a list", TRANSCRIPT, /outputs.bin/, "unavailable", answerWithProblem(404, "not_found")],
    ["an operator's not_found for a round", TRANSCRIPT, /./, "unavailable", answerWithProblem(404, "not_found")],
    ["an operator's pruned for a list", TRANSCRIPT, /outputs.bin/, "unavailable", answerWithProblem(410, "pruned")],
    ["HTTP 410 for a round", TAIL, /rounds/, "unavailable", answerWith(410)],
    ["HTTP 429 for each second request", TAIL, /outputs|latest/, "valid", (content, response) => (readCount++ % 2 ? content : answerWith(429, { "Retry-After": 1 })(content, response))],
    ["one HTTP 503", TRANSCRIPT, /outputs.bin/, "valid", (content, response) => (readCount++ ? content : answerWith(503)(content, response))],
    ["a redirect to the file", TRANSCRIPT, /^\/rounds/, "valid", (content, response) => answerWith(307, { Location: `/.//${response.req.url}` })(content, response)],
    ["a redirect to plain HTTP on another host", TRANSCRIPT, /./, "unavailable", (content, response) => answerWith(302, { Location: `http://localhost:${response.req.socket.localPort}/` })(content, response)],
    ["a replica without the round", TRANSCRIPT, /manifest|outputs/, "valid", answerInTurn(() => undefined)],
    ["a replica with other files", TRANSCRIPT, /manifest|outputs/, "valid", answerInTurn(flipBit)],
    ["an endless redirect", TRANSCRIPT, /./, "unavailable", answerWith(302, { Location: "/" })],
    ["an HTML page for latest.json", TAIL, /latest/, "unavailable", answerWith(200, { "Content-Type": "text/html" })],
    ["HTTP 503 for latest.json", TAIL, /latest/, OUTAGE, answerWith(503)],
    ["a truncated response for latest.json", TAIL, /latest/, OUTAGE, (_, response) => response.writeHead(200, { "Content-Length": 99, Connection: "close" }).end("{")],
    ["HTTP 503 for the successor's file", TAIL, /successor.network/, OUTAGE, answerWith(503)],
    ["HTTP 403 for the successor's file", TAIL, /successor.network/, "stale_mirror", answerWith(403)],
    ["HTTP 503 for the top network file", "old --mirror $MIRROR --round 2", /network/, "valid", answerWith(503)],
    ["HTTP 503 for the top network file, above a successor", "new --mirror $MIRROR --round 1", /^.network/, OUTAGE, answerWith(503)],
  ]) {
    await t.test(name, async (t) => {
      const url = await serveFiles(t, original, (path, content, response) => (pattern.test(path) ? editAnswer(content, response) : content));
      await assertVerdict(formatFlags(flags, url), expected, () => {
        readCount = 0;
        readCountsByPath.clear();
      });
    });
  }

  await t.test("a token in the query", async (t) => {
    const url = await startServer(t, async (request, response) => {
      const [path, query] = request.url.split("?");
      const content = query === "sig=TOKEN" ? await readFile(join(original, path)).catch(() => undefined) : undefined;
      response.writeHead(content ? 200 : 403).end(content);
    });
    await assertVerdict(formatFlags(TAIL, `${url}/?sig=TOKEN`), "valid");
  });

  for (const [name, flags, expected, fault] of [
    ["operators across a handover", `old --from ${lastRound} --receipts receipt`, "valid"],
    ["an unpublished round", "new --round 2", "unavailable"],
    ["operators that are down", "old --round 1", OUTAGE, dropConnection],
    ["a pruned round", "old --round 1", "pruned", limitToPaths(/transcript/, refuseWith(410, "pruned"))],
    ["a missing directory", "old --transcript $MIRROR/absent", "usage"],
    ["a reversed range", "old --from 2 --to 1", "usage"],
    ["round 0", "old --round 0", "usage"],
    ["a missing receipts file", "old --round 1 --receipts absent", "usage"],
    ["both a transcript and a mirror", `${TRANSCRIPT} --mirror ${original}`, "usage"],
  ]) {
    net.setFault(fault);
    await t.test(name, () => assertVerdict(formatFlags(flags, original), expected));
  }
});
