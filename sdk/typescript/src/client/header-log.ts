import type { Header } from "../protocol/index.js";
import { ForkError } from "./errors.js";

const MAX_HEADER_COUNT = 1024;

/** Compares each verified header with the recently seen ones of its own and the adjacent rounds. */
export class HeaderLog {
  readonly #headers = new Map<number, Header>();
  /** Kept, so that a retry does not succeed merely because the holder of the other header is then down. */
  #fork: ForkError | undefined;

  addHeader(header: Header): void {
    const [previous, known, next] = [-1, 0, 1].map((offset) => this.#headers.get(header.round + offset));
    if (known && known.header_hash !== header.header_hash) this.#fork ??= new ForkError(known, header);
    if (previous && previous.header_hash !== header.previous_header_hash) this.#fork ??= new ForkError(previous, header);
    if (next && next.previous_header_hash !== header.header_hash) this.#fork ??= new ForkError(header, next);
    this.#headers.set(header.round, header);
    const [oldestRound] = this.#headers.keys();
    if (this.#headers.size > MAX_HEADER_COUNT) this.#headers.delete(oldestRound);
  }

  recordFork(first: Header, second: Header): void {
    this.#fork ??= new ForkError(first, second);
  }

  throwIfForked(): void {
    if (this.#fork) throw this.#fork;
  }
}
