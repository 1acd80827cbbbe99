import { randomUUID } from "node:crypto";
import { readFile, rename, rm, writeFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import type { Checkpoint } from "../payout/checkpoint.js";
import type { CheckpointCopy } from "../payout/rollback.js";
import { ignoreErrorCode, syncDirectory } from "./filestore.js";

/** The copy for guardAgainstRollback of "petrel-sdk/payout". Processes can share the file, also with those of the Go package. */
export class CheckpointFile implements CheckpointCopy {
  readonly name: string;

  constructor(path: string) {
    this.name = resolve(path);
  }

  async loadCheckpoint(): Promise<Checkpoint | undefined> {
    const text = await readFile(this.name, "utf8").catch(ignoreErrorCode("ENOENT"));
    try {
      return text === undefined ? undefined : JSON.parse(text);
    } catch (cause) {
      throw new Error(`${this.name}: ${cause}`, { cause });
    }
  }

  async saveCheckpoint(checkpoint: Checkpoint): Promise<void> {
    const temporaryPath = `${this.name}.${randomUUID()}.tmp`;
    try {
      await writeFile(temporaryPath, `${JSON.stringify(checkpoint)}\n`, { mode: 0o600, flush: true });
      await rename(temporaryPath, this.name);
    } finally {
      await rm(temporaryPath, { force: true });
    }
    await syncDirectory(dirname(this.name));
  }
}
