// Keeps the verified roster changes across runs: "Proving a roster" in docs/spec-rosters.md.
import { type Hex, isFinalHeader, listRosterChanges } from "../protocol/index.js";
import type { Endpoints } from "./endpoints.js";
import type { SubmissionStore } from "./store.js";

/** A record cannot be replaced, so the proof by the parent's last header has a key of its own. */
function formatKey(networkId: Hex, index: number, isFinal: boolean): string {
  return `roster/${networkId}/${index}${isFinal ? "/final" : ""}`;
}

export class RosterStore {
  /** Settles once the stored changes are adopted, and all changes known so far are stored. It never rejects. */
  #lastTask = Promise.resolve();
  #store: SubmissionStore | undefined;
  readonly #storedKeys = new Set<string>();

  constructor(private readonly endpoints: Endpoints, private readonly reportFailure: (error: Error) => void) {}

  /** Starts to use `store`, unless there is one already. */
  attachStore(store: SubmissionStore | undefined): void {
    if (!store || this.#store) return;
    this.#store = store;
    this.#addTask("read", () => this.#readChanges(store));
    this.endpoints.onRosterChange = () => this.#addTask("store", () => this.#writeChanges(store));
    this.endpoints.onRosterChange();
  }

  waitUntilCurrent(): Promise<void> {
    return this.#lastTask;
  }

  #addTask(action: string, runTask: () => Promise<void>): void {
    this.#lastTask = this.#lastTask.then(runTask).catch((cause: unknown) => {
      this.reportFailure(new Error(`cannot ${action} the roster changes: ${String(cause)}`, { cause }));
    });
  }

  async #readChanges(store: SubmissionStore): Promise<void> {
    const { network_id } = this.endpoints.network;
    const changes: unknown[] = [];
    for (;;) {
      const keys = [true, false].map((isFinal) => formatKey(network_id, changes.length, isFinal));
      const text = (await store.getRecord(keys[0])) ?? (await store.getRecord(keys[1]));
      if (text === undefined) return;
      changes.push(JSON.parse(text));
      this.endpoints.adoptRosters(changes); // A damaged record loses only the later changes.
    }
  }

  /** Adopting the record that a key then has reveals a conflicting chain of another process. */
  async #writeChanges(store: SubmissionStore): Promise<void> {
    const changes = listRosterChanges(this.endpoints.configuration.network);
    for (const [index, change] of changes.entries()) {
      const key = formatKey(this.endpoints.network.network_id, index, isFinalHeader(change.header));
      if (this.#storedKeys.has(key)) continue;
      const text = await store.addRecord(key, JSON.stringify(change));
      this.#storedKeys.add(key);
      this.endpoints.adoptRosters([...changes.slice(0, index), JSON.parse(text)]);
    }
  }
}
