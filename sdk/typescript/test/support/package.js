import { execFile } from "node:child_process";
import { readdir, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { petrelPath, repositoryDirectory } from "./cluster.js";
import { createTemporaryDirectory } from "./network.js";

export const packageDirectory = join(repositoryDirectory, "sdk", "typescript");

/** Installs the result of `npm pack` and the Go program in an empty project. Returns its directory, and a function that runs a command there. */
export async function installPackage(t) {
  const cwd = await createTemporaryDirectory(t);
  const runCommand = (program, ...commandArguments) => promisify(execFile)(program, commandArguments, { cwd });
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  await runCommand("npm", "pack", "--ignore-scripts", packageDirectory); // A rebuild would replace files that other tests are reading.
  const tarball = (await readdir(cwd)).find((name) => name.endsWith(".tgz"));
  const [os, cpu] = [process.platform, process.arch];
  await runCommand(join(repositoryDirectory, "scripts/build-npm-package"), dirname(petrelPath), os, cpu, "9.9.9", cwd);
  const flags = ["--prefer-offline", "--no-audit", "--ignore-scripts"];
  await runCommand("npm", "install", ...flags, `./${tarball}`, `./petrel-verifier-${os}-${cpu}-9.9.9.tgz`);
  return { cwd, runCommand };
}
