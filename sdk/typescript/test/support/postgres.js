// Runs a private PostgreSQL server, from Debian's package, that listens only on a Unix socket.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

const INSTALL_DIRECTORY = "/usr/lib/postgresql";

export const postgresSkipReason = !existsSync(INSTALL_DIRECTORY) && !process.env.CI && "install postgresql to run this test";

/**
 * Returns the `options` of a pg.Pool, and `crash`, which ends the server without a flush and waits for its recovery.
 * Each of `settings` is "NAME=VALUE". The server stops when test `t` ends.
 */
export async function startPostgres(t, settings = []) {
  const cwd = mkdtempSync(join(tmpdir(), "petrel-postgres-"));
  const programDirectory = join(INSTALL_DIRECTORY, readdirSync(INSTALL_DIRECTORY)[0], "bin");
  const options = { cwd, uid: process.getuid() || 65534 }; // PostgreSQL refuses to run as root.
  chownSync(cwd, options.uid, -1);
  execFileSync(join(programDirectory, "initdb"), ["--pgdata=data", "--username=petrel", "--auth=trust", "--no-sync"], options);
  const flags = ["-D", "data", "-k", cwd, "-h", "", ...settings.map((setting) => `--${setting}`)];
  let server, exited;
  function startServer() {
    server = spawn(join(programDirectory, "postgres"), flags, options);
    exited = once(server, "exit");
    return new Promise((resolve, reject) => {
      createInterface({ input: server.stderr }).on("line", (line) => line.includes("ready to accept connections") && resolve());
      exited.then(([code]) => reject(new Error(`postgres exited with ${code}`)));
    });
  }
  function stopServer(signal) {
    server.kill(signal);
    return exited;
  }
  t.after(() => stopServer("SIGQUIT").then(() => rmSync(cwd, { recursive: true })));
  await startServer();
  return { options: { host: cwd, user: "petrel", database: "postgres" }, crash: () => stopServer("SIGQUIT").then(startServer) };
}
