import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { readVectors } from "./vectors.js";

export const transcriptVectors = readVectors("transcripts");

export function collectFiles(caseName, vectors) {
  const { base, removed, files } = vectors.cases.find(({ name }) => name === caseName).input;
  const inherited = Object.entries(base ? collectFiles(base, vectors) : {}).filter(([name]) => !removed?.includes(name));
  return { ...Object.fromEntries(inherited), ...files };
}

export function writeTranscript(context, caseName, vectors = transcriptVectors) {
  return writeFiles(context, collectFiles(caseName, vectors));
}

/** Writes the `files` of a vector to a directory that is removed after the test, and returns its path. */
export function writeFiles(context, files) {
  const directory = mkdtempSync(join(tmpdir(), "petrel-transcript-"));
  context.after(() => rmSync(directory, { recursive: true }));
  for (const [name, content] of Object.entries(files)) writeFileSync(join(directory, name), content, "base64");
  return directory;
}

/** Runs petrel-verify in a child process. */
export function runVerifier(commandArguments, environment = {}) {
  const script = fileURLToPath(new URL("../../dist/verify/cli.js", import.meta.url));
  const options = { timeout: 300_000, env: { ...process.env, PETREL_NETWORK: "", ...environment } };
  return new Promise((resolve) => {
    execFile(process.execPath, [script, ...commandArguments], options, (error, stdout, stderr) =>
      resolve({ exitCode: error ? error.code : 0, stdout, stderr }),
    );
  });
}
