// Private copies of transcripts. They have no name in the file system, so they end with the process.
import { randomUUID } from "node:crypto";
import { closeSync, constants, openSync, unlinkSync, writeSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { LocalError } from "../client/errors.js";
import type { TranscriptFile } from "./files.js";

/** A flag of Linux that node:fs does not export. */
const O_TMPFILE = 0o20000000 | constants.O_DIRECTORY;

/** Turns an error of `access` into a LocalError. */
function accessScratchFile<T>(access: () => T): T {
  try {
    return access();
  } catch (cause) {
    throw new LocalError(`cannot store the download in the temporary directory ${tmpdir()}, which TMPDIR selects: ${String(cause)}`, { cause });
  }
}

function openUnnamedFile(): number {
  try {
    if (process.platform === "linux") return openSync(tmpdir(), O_TMPFILE | constants.O_RDWR, 0o600);
  } catch {
    // Some file systems lack O_TMPFILE. Any other error occurs again below.
  }
  const path = join(tmpdir(), `petrel-verify-${randomUUID()}`);
  const descriptor = openSync(path, "wx+", 0o600);
  unlinkSync(path);
  return descriptor;
}

/** Stores the files of one transcript consecutively in one temporary file, so that a manifest cannot exhaust the descriptors. */
export class TranscriptCopy {
  /** The complete files by name. */
  readonly files = new Map<string, TranscriptFile>();
  readonly #descriptor = accessScratchFile(openUnnamedFile);
  #size = 0;
  #isClosed = false;

  /**
   * Adds the chunks that `writeContent` writes as the file `name`. Calls must not overlap. If `writeContent`
   * resolves to a number, that is the file's size, and the verifier must refuse the file before it reads it.
   */
  async addFile(name: string, writeContent: (writeChunk: (chunk: Uint8Array) => void) => Promise<number | undefined>): Promise<void> {
    const offset = this.#size;
    const size = await writeContent((chunk) => this.#appendChunk(chunk));
    this.files.set(name, { name, size: size ?? this.#size - offset, location: { descriptor: this.#descriptor, offset } });
  }

  #appendChunk(chunk: Uint8Array): void {
    // A download can outlive its abort, and the descriptor may belong to another file by then.
    if (this.#isClosed) throw new LocalError("the copy of the transcript is closed");
    for (let start = 0; start < chunk.length; ) start += accessScratchFile(() => writeSync(this.#descriptor, chunk, start, chunk.length - start, this.#size + start));
    this.#size += chunk.length;
  }

  close(): void {
    if (!this.#isClosed) closeSync(this.#descriptor);
    this.#isClosed = true;
  }
}
