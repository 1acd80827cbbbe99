import { type Header, type Hex, isSameRosterChange } from "../protocol/index.js";
import { ForkError } from "./errors.js";

const MAX_HEADER_COUNT = 1024;

/** Compares each verified header with the recently seen ones of its own and the adjacent rounds. */
export class HeaderLog {
  readonly #headers = new Map<number, Header>();
  /** Kept, so that a retry does not succeed merely because the holder of the other header is then down. */
  #fork: ForkError | undefined;
  /** The first fork whose headers disagree on the replacement of their roster. */
  #rosterFork: ForkError | undefined;

  /** By `roster_id`: the earliest header that names the next roster, and the highest header. */
  readonly #announcements = new Map<Hex | undefined, Header>();
  readonly #latestHeaders = new Map<Hex | undefined, Header>();

  /** The round of the highest argument of compareRosterChange, or 0. */
  get latestRound(): number {
    return Math.max(0, ...[...this.#latestHeaders.values()].map(({ round }) => round));
  }

  /** Records a fork if the roster of `header` has named its successor in one round, and not in a later one. */
  compareRosterChange(header: Header): void {
    const { roster_id, round } = header;
    if (round > (this.#latestHeaders.get(roster_id)?.round ?? 0)) this.#latestHeaders.set(roster_id, header);
    const isEarliest = header.next_roster_id !== undefined && round < (this.#announcements.get(roster_id)?.round ?? Infinity);
    const previous = this.#announcements.get(roster_id);
    if (isEarliest) this.#announcements.set(roster_id, header);
    const announcement = this.#announcements.get(roster_id);
    for (const other of [header, previous, this.#latestHeaders.get(roster_id)]) {
      if (announcement && other && other.round >= announcement.round && !isSameRosterChange(announcement, other)) this.recordRosterFork(announcement, other);
    }
  }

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

  recordRosterFork(first: Header, second: Header): void {
    this.#rosterFork ??= new ForkError(first, second);
    this.#fork ??= this.#rosterFork;
  }

  /** After such a fork, the known keys and successor can be those of a thief of the roster's identity keys. */
  throwIfRosterForked(): void {
    if (this.#rosterFork) throw this.#rosterFork;
  }

  throwIfForked(): void {
    if (this.#fork) throw this.#fork;
  }
}
