// Notices a store that has gone back to an earlier state.
import { type Checkpoint, getLastConsumedRound, restoreCheckpoint } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { PayoutStore } from "./store.js";

/** Keeps the latest checkpoint outside the database. CheckpointFile of "petrel-sdk/node" is one. */
export interface CheckpointCopy {
  /** Names the copy in an error. */
  readonly name?: string;
  loadCheckpoint(): Promise<Checkpoint | undefined>;
  saveCheckpoint(checkpoint: Checkpoint): Promise<void>;
}

function createMemoryCopy(): CheckpointCopy {
  let latest: Checkpoint | undefined;
  return { loadCheckpoint: async () => latest, saveCheckpoint: async (checkpoint) => void (latest = checkpoint) };
}

/** Returns a text unless commits can have led from `seen` to `stored`. */
function describeLostSettlement(seen: Checkpoint, stored: Checkpoint): string | undefined {
  for (const [networkId, closure] of Object.entries(seen.closed ?? {})) {
    if (stored.closed?.[networkId]?.last_round !== closure?.last_round) return `it had closed network ${networkId} after round ${closure?.last_round}`;
  }
  if (!seen.header) return undefined;
  const { network_id, round, header_hash } = seen.header;
  // No round after these two can publish an input of the chain of `seen` again.
  const { header } = stored;
  const storedHash = header?.network_id === network_id &&
    { [header.round]: header.header_hash, [header.round - 1]: header.previous_header_hash }[round];
  if (storedHash && storedHash !== header_hash) {
    return `it had consumed header ${header_hash} as round ${round} of network ${network_id}, and now follows another branch`;
  }
  const storedRound = getLastConsumedRound(stored, network_id);
  return storedRound < round ? `it had consumed round ${round} of network ${network_id}, and is now at round ${storedRound}` : undefined;
}

/**
 * Returns a store that throws the PayoutError `rolled_back` instead of settling a round of `store` again. It keeps the latest checkpoint that it
 * has seen in `copy`, which must not be restored together with the database. The default is memory, which runPayoutLoop and SqlStore always use.
 */
export function guardAgainstRollback(store: PayoutStore, copy = createMemoryCopy()): PayoutStore {
  // The copy is read before the store and written after it, so it is never ahead of an intact store.
  function checkContinuity(seen: Checkpoint | undefined, stored: Checkpoint | undefined): void {
    const finding = seen && describeLostSettlement(seen, restoreCheckpoint(stored));
    const advice = `check the database, and to settle those rounds again, ${copy.name ? `delete ${copy.name} and ` : ""}restart`;
    if (finding) throw new PayoutError("rolled_back", `the store has lost committed settlements: ${finding}; ${advice}`);
  }
  async function saveLatest(checkpoint = restoreCheckpoint(undefined)): Promise<void> {
    if (checkpoint.sequence > ((await copy.loadCheckpoint())?.sequence ?? -1)) await copy.saveCheckpoint(checkpoint);
  }
  return {
    staging: store.staging,
    async loadCheckpoint() {
      const seen = await copy.loadCheckpoint();
      const stored = await store.loadCheckpoint();
      checkContinuity(seen, stored);
      await saveLatest(stored);
      return stored;
    },
    async commit(settle, maxChargeCount) {
      let seen = await copy.loadCheckpoint();
      let next: Checkpoint | undefined;
      try {
        await store.commit((stored, pending) => {
          checkContinuity(seen, stored);
          seen = stored;
          const settlement = settle(stored, pending);
          next = settlement.checkpoint;
          return settlement;
        }, maxChargeCount);
        seen = next;
      } finally {
        await saveLatest(seen); // A repeated abandonNetwork takes its refusal for a success.
      }
    },
  };
}
