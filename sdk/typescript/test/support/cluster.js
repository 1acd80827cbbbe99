// Runs a network of real operator processes for a test.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

export const repositoryDirectory = fileURLToPath(new URL("../../../../", import.meta.url));
export const petrelPath = join(repositoryDirectory, "bin", "petrel");

/**
 * Starts `petrel cluster up` on free ports and waits until all operators are ready.
 * The caller must await `stop()`. The processes also exit if this one dies.
 */
export async function startCluster({ operatorCount = 9, roundDuration = "10s", extraFlags = [] } = {}) {
  if (!existsSync(petrelPath)) throw new Error(`${petrelPath} does not exist: run "make build"`);
  const directory = await mkdtemp(join(tmpdir(), "petrel-cluster-"));
  const flags = `--base-port 0 --operators ${operatorCount} --round-duration ${roundDuration} --max-message-delay 500ms --release-delay 1s`;
  const child = spawn(petrelPath, ["cluster", "up", "--dir", directory, ...flags.split(" "), ...extraFlags], {
    env: { ...process.env, PETREL_EXIT_WITH_PARENT: "1" },
    stdio: ["pipe", "ignore", "pipe"],
  });
  const exited = once(child, "close");
  const stop = async () => {
    child.kill("SIGINT");
    await exited;
    await rm(directory, { recursive: true, force: true });
  };
  let log = "";
  const ready = new Promise((resolve) => {
    child.stderr.on("data", (chunk) => {
      log += chunk;
      if (log.includes("All operators are ready")) resolve(true);
    });
  });
  if (!(await Promise.race([ready, exited.then(() => false)]))) {
    await stop();
    throw new Error(`petrel cluster up exited:\n${log}`);
  }
  const processIds = [...log.matchAll(/^\d+\s+http\S+\s+(\d+)/gm)].map((match) => Number(match[1]));
  const networkPath = join(directory, "network.json");
  const networkText = await readFile(networkPath, "utf8");
  return {
    directory,
    networkPath,
    networkText,
    issuerKeyPath: join(directory, "issuer.key"),
    /** apiUrls[i] belongs to operator i + 1. */
    apiUrls: JSON.parse(networkText).operators.map((operator) => operator.api_url),
    killOperator: (operator) => process.kill(processIds[operator - 1], "SIGKILL"),
    stop,
  };
}
