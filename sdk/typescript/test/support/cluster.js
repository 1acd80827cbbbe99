// Runs a network of real operator processes for a test.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const repositoryDirectory = fileURLToPath(new URL("../../../../", import.meta.url));
export const petrelPath = join(repositoryDirectory, "bin", "petrel");

const env = { ...process.env, PETREL_EXIT_WITH_PARENT: "1" };
const runPetrel = async (...args) => (await promisify(execFile)(petrelPath, args)).stdout;

/**
 * Starts `petrel cluster up` on free ports and waits until all operators are ready.
 * The caller must await `stop()`. The processes also exit if this one dies.
 */
export async function startCluster({ operatorCount = 9, roundDuration = "10s", extraFlags = [] } = {}) {
  if (!existsSync(petrelPath)) throw new Error(`${petrelPath} does not exist: run "make build"`);
  const directory = await mkdtemp(join(tmpdir(), "petrel-cluster-"));
  const flags = `--base-port 0 --operators ${operatorCount} --round-duration ${roundDuration} --max-message-delay 500ms --release-delay 1s`;
  const child = spawn(petrelPath, ["cluster", "up", "--dir", directory, ...flags.split(" "), ...extraFlags], {
    env,
    stdio: ["pipe", "ignore", "pipe"],
  });
  const exited = once(child, "close");
  const newcomers = [];
  const stop = async () => {
    const processes = [{ child, exited }, ...newcomers];
    for (const { child } of processes) child.kill("SIGINT");
    await Promise.all(processes.map(({ exited }) => exited));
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
  const apiUrls = JSON.parse(networkText).operators.map((operator) => operator.api_url);

  /** Starts an operator that is in no roster, on unused ports of the cluster. Returns the path of its operator.json. */
  async function startNewcomer() {
    const name = `newcomer-${newcomers.length + 1}`;
    const apiPort = Number(new URL(apiUrls.at(-1)).port) + newcomers.length + 1;
    const [api, peer, admin] = [0, 33, 66].map((offset) => `127.0.0.1:${apiPort + offset}`);
    await runPetrel("operator", "init", "--dir", join(directory, name), "--name", name, "--network", networkPath,
      "--api-url", `http://${api}`, "--peer-address", peer, "--admin-listen", admin);
    const child = spawn(petrelPath, ["operator", "run", "--dir", join(directory, name)], { env, stdio: ["pipe", "ignore", "ignore"] });
    newcomers.push({ child, exited: once(child, "close") });
    return join(directory, name, "operator.json");
  }

  /** Has every operator of the network file approve the result of `petrel network amend` with `amendFlags`. */
  async function approveAmendment(...amendFlags) {
    const path = join(directory, "amendment.json");
    await writeFile(path, await runPetrel("network", "amend", "--network", networkPath, ...amendFlags));
    for (let operator = 1; operator <= operatorCount; operator++) {
      await runPetrel("operator", "approve", "--dir", join(directory, `operator-${operator}`), path);
    }
  }

  return {
    directory,
    networkPath,
    networkText,
    issuerKeyPath: join(directory, "issuer.key"),
    /** apiUrls[i] belongs to operator i + 1. */
    apiUrls,
    startNewcomer,
    approveAmendment,
    killOperator: (operator) => process.kill(processIds[operator - 1], "SIGKILL"),
    stop,
  };
}
