// Temporary directories for downloads.
import { lstatSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { hostname, tmpdir } from "node:os";
import { join } from "node:path";
import { LocalError } from "../client/errors.js";

/** The name of a directory continues with the ID of its process. */
const DIRECTORY_PREFIX = `petrel-verify-${hostname()}+`;

/** Turns an error of `access` into a LocalError. */
export function accessScratchFiles<T>(access: () => T): T {
  try {
    return access();
  } catch (cause) {
    throw new LocalError(`cannot store the download in the temporary directory ${tmpdir()}, which TMPDIR selects: ${String(cause)}`, { cause });
  }
}

export async function useTemporaryDirectory<T>(useDirectory: (directory: string) => Promise<T>): Promise<T> {
  const directory = accessScratchFiles(() => {
    removeStaleDirectories();
    return mkdtempSync(join(tmpdir(), `${DIRECTORY_PREFIX}${process.pid}-`));
  });
  const removeDirectory = (): void => rmSync(directory, { recursive: true, force: true });
  process.once("exit", removeDirectory);
  try {
    return await useDirectory(directory);
  } finally {
    process.off("exit", removeDirectory);
    removeDirectory();
  }
}

/** Removes the directories that killed processes of this user have left. */
function removeStaleDirectories(): void {
  for (const name of readdirSync(tmpdir()).filter((entry) => entry.startsWith(DIRECTORY_PREFIX))) {
    const [path, processId] = [join(tmpdir(), name), parseInt(name.slice(DIRECTORY_PREFIX.length), 10)];
    const stats = lstatSync(path, { throwIfNoEntry: false });
    if (!stats || stats.uid !== (process.getuid?.() ?? 0)) continue;
    // A restarted container reuses its process IDs.
    const isStale = processId === process.pid ? stats.mtimeMs < performance.timeOrigin : !isProcessRunning(processId);
    if (isStale) rmSync(path, { recursive: true, force: true });
  }
}

function isProcessRunning(processId: number): boolean {
  try {
    return process.kill(processId, 0); // Signal 0 only tests for existence.
  } catch {
    return false;
  }
}
