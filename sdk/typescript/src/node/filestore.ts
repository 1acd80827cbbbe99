import { createHash, randomUUID } from "node:crypto";
import { link, mkdir, open, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { SubmissionStore } from "../client/store.js";

/** The store for Node.js: one file with mode 0600 for each key. Processes can share the directory. */
export class FileStore implements SubmissionStore {
  readonly #directory: string;

  constructor(directory: string) {
    this.#directory = resolve(directory);
  }

  async getRecord(key: string): Promise<string | undefined> {
    return this.#readRecord(key).catch(ignoreErrorCode("ENOENT"));
  }

  async addRecord(key: string, record: string): Promise<string> {
    const firstCreated = await mkdir(this.#directory, { recursive: true, mode: 0o700 });
    for (let path = this.#directory; firstCreated !== undefined && path.startsWith(firstCreated); path = dirname(path)) {
      await syncDirectory(dirname(path));
    }
    const temporaryPath = join(this.#directory, `${randomUUID()}.tmp`);
    try {
      await writeFile(temporaryPath, record, { mode: 0o600, flush: true });
      // Unlike rename, link never replaces a file.
      await link(temporaryPath, this.#getPath(key)).catch(ignoreErrorCode("EEXIST"));
    } finally {
      await rm(temporaryPath, { force: true });
    }
    return this.#readRecord(key);
  }

  async #readRecord(key: string): Promise<string> {
    // The writer may not have synced the new link yet. On NTFS, syncing the file commits its links, and needs write access.
    const file = await open(this.#getPath(key), "r+");
    try {
      await file.sync();
      await syncDirectory(this.#directory);
      return await file.readFile("utf8");
    } finally {
      await file.close();
    }
  }

  #getPath(key: string): string {
    return join(this.#directory, `${createHash("sha256").update(key).digest("hex")}.json`);
  }
}

export function ignoreErrorCode(code: string): (error: unknown) => undefined {
  return (error) => {
    if ((error as NodeJS.ErrnoException).code !== code) throw error;
  };
}

export async function syncDirectory(path: string): Promise<void> {
  if (process.platform === "win32") return; // Windows refuses to sync a directory handle.
  const directory = await open(path);
  await directory.sync().finally(() => directory.close());
}
