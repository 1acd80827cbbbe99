import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, renameSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { parseNetwork } from "../dist/protocol/index.js";
import { verifyTranscript } from "../dist/verify/index.js";
import { runVerifier, transcriptVectors, writeTranscript } from "./support/transcripts.js";

const networkText = JSON.stringify(transcriptVectors.network, null, 2);
const windowsText = `\ufeff${networkText.replace(/[0-9a-f]{64,}/g, (digits) => `0x${digits.toUpperCase()}`).replaceAll("\n", "\r\n")}\r\n`;

const writeContent = (content) => (path) => writeFileSync(path, content);
const resizeFile = (size) => (path) => truncateSync(path, size);
const replaceText = (text, replacement) => (path) => writeFileSync(path, readFileSync(path, "utf8").replace(text, replacement));

function replaceWithPipe(path) {
  rmSync(path);
  execFileSync("mkfifo", [path]);
}

for (const [description, name, editFile, exitCode, output] of [
  ["a byte order mark, CRLF and upper-case digits", "network.json", writeContent(windowsText), 0, /round 1 is valid/],
  ["truncated text", "network.json", resizeFile(100), 2, /network.json: .* not JSON/],
  ["UTF-16", "network.json", writeContent(Buffer.from(windowsText, "utf16le")), 2, /utf-8/],
  ["a size of 64 GiB", "network.json", resizeFile(2 ** 36), 2, /above the limit/],
  ["a port above 65535", "network.json", replaceText(":7101", ":71010"), 2, /peer_address of operator 1/],
  ["a relative path", "manifest.json", replaceText("batches.bin", "../batches.bin"), 1, /class manifest.*not a valid file name/],
  ["a control character", "manifest.json", replaceText("batches.bin", "\u009b2J"), 1, /"\ufffd2J" is not a valid file name/],
  ["a size of 64 GiB", "manifest.json", resizeFile(2 ** 36), 1, /class manifest.*expected 0 to 4194304/],
  ["truncated content", "proof-2.bin", resizeFile(10), 1, /class file_content, position 2, operator 2.*is 10, expected/],
  ["a size of 64 GiB", "outputs.bin", resizeFile(2 ** 36), 1, /class file_content.*size of outputs.bin/],
  ["the type of a named pipe", "previous-inputs.bin", replaceWithPipe, 1, /class file_content.*not a regular file/],
]) {
  test(`exits with ${exitCode} if ${name} has ${description}`, { timeout: 60_000 }, async (context) => {
    const directory = writeTranscript(context, "first round");
    writeFileSync(join(directory, "network.json"), networkText);
    editFile(join(directory, name));
    const result = await runVerifier(["--network", join(directory, "network.json"), "--transcript", directory, "--threads", "1"]);
    assert.match(exitCode === 0 ? result.stdout : result.stderr, output);
    assert.equal(result.exitCode, exitCode);
  });
}

test("gives each use of the flags its exit code", async (context) => {
  const directory = writeTranscript(context, "empty round");
  const networkPath = join(directory, "network.json");
  writeFileSync(networkPath, networkText);
  for (const [flags, exitCode, output] of [
    [["--help"], 0, /^Usage/],
    [["--transcript", directory, "--json"], 0, /^\{"valid":true,.*"input_count":0/],
    [["--transcript", directory, "--json", "--successor", networkPath], 1, /^\{"valid":false,"class":"wrong_network".*name none/],
    [[], 2, /--transcript are required/],
    [["--rounds", "1", "--json"], 2, /^\{"valid":false,"class":"usage","message":"Unknown option '--rounds'/],
    [["--round", "1", "--transcript", directory], 2, /--round and --transcript exclude each other/],
    [["--from", "3", "--to", "2"], 2, /--to 2 is before --from 3/],
    [["--round", "0"], 2, /--round is 0, expected 1 to/],
    [["--transcript", networkPath], 2, /not a directory/],
    [["--transcript", directory, "--threads", "0"], 2, /--threads is 0/],
  ]) {
    const result = await runVerifier(flags, { PETREL_NETWORK: networkPath });
    assert.match(result.stdout + result.stderr, output);
    assert.equal(result.exitCode, exitCode, flags.join(" "));
  }
});

test("gives no verdict if a file is replaced after its hash was checked", async (context) => {
  const directory = writeTranscript(context, "first round");
  const path = join(directory, "list.bin");
  const onProgress = () => {
    writeFileSync(`${path}.new`, readFileSync(path).reverse());
    renameSync(`${path}.new`, path);
  };
  const verdict = verifyTranscript(parseNetwork(networkText), directory, { threadCount: 2, onProgress });
  await assert.rejects(verdict, { name: "Error", message: /list.bin changed during verification/ });
});
