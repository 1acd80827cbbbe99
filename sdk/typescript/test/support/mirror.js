import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { petrelPath } from "./cluster.js";
import { createTemporaryDirectory, startServer } from "./network.js";

/** Copies rounds 1 to `lastRound` into a new mirror with the Go command, and returns its directory. */
export async function createMirror(t, net, lastRound) {
  const directory = await createTemporaryDirectory(t);
  await writeFile(join(directory, "network.json"), JSON.stringify(net.network));
  await promisify(execFile)(petrelPath, ["mirror", "--network", join(directory, "network.json"), "--out", directory, "--to", String(lastRound)]);
  return directory;
}

/** Returns the URL of a web server for `directory`. It answers with 503 whenever `isUnavailable(path)` returns true. */
export function serveDirectory(t, directory, isUnavailable = () => false) {
  return startServer(t, ({ url }, response) =>
    isUnavailable(url) ? response.writeHead(503).end() : readFile(join(directory, url)).then((content) => response.end(content), () => response.writeHead(404).end()),
  );
}
