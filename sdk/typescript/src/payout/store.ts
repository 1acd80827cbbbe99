import type { SubmissionReference } from "../client/client.js";
import type { Output, RoundRange } from "../client/follow.js";
import { getLabel, type Header, type SubmissionId } from "../protocol/index.js";
import { type Checkpoint, isLabelDecided } from "./checkpoint.js";

/** Records that an account has paid for a submission. It is pending until a settlement lists it as published or expired. */
export interface Charge extends SubmissionReference {
  /** Any text that tells the wallet whom to refund. */
  account: string;
  /**
   * An account has at most one unexpired charge with each key, so a device that has lost its storage
   * cannot repeat a withdrawal. It must not depend on the payload. Settlements leave it out.
   */
  withdrawalKey?: string;
}

/** Says which round had a submission among its inputs. */
export interface Publication extends SubmissionReference {
  round: number;
}

/** The content of one transaction. */
export interface Settlement {
  /**
   * The header of the consumed round. It is absent if abandonNetwork made the settlement, or if it only
   * records the option `after`, closes a network whose last round that is, or follows a staged round.
   */
  header?: Header;
  /** The staged ranges of `header` replace `outputs` and `published`. Only a store with `staging` receives it. */
  isStaged?: boolean;
  /** That of those ranges. */
  stagingId?: string;
  /** The payloads to pay. Equal payloads are separate withdrawals. */
  outputs: Output[];
  /** The charges whose submissions are the round's inputs. */
  published: Charge[];
  /** The charges to refund. No settlement ever pays their submissions. */
  expired: Charge[];
  /**
   * The paid inputs that have no charge, the charges that a round up to `after` published, and the inputs of earlier rounds that
   * release 0.3.0 has paid. The store records each as published, unless its outcome is already final. The wallet does nothing.
   */
  otherPublications: Publication[];
  /**
   * The inputs of a round of the option `skipRounds`. The store records each as expired, unless it has a charge.
   * A Go worker of release 0.3.0 drops the checkpoint's `exceptions`, and they can then appear in `otherPublications`.
   */
  skippedInputs?: SubmissionReference[];
  /** The option `setAsideRounds` lists the round. A store may ignore it. */
  allowsSetAside?: boolean;
  /** The network has ended or is abandoned. */
  closesNetwork: boolean;
  /** Replaces the stored one. */
  checkpoint: Checkpoint;
}

/** Computes a settlement from the stored checkpoint and all pending charges. It has no side effects, so a store may call it repeatedly. */
export type Settle = (stored: Checkpoint | undefined, pending: Charge[]) => Settlement;

/**
 * Holds the checkpoint and the charges, in the database of the wallet's balances. A store also needs a way to add a charge.
 * That transaction must do nothing for a charge that exists, and must refuse a new one for which isLabelDecided or isLabelBeforeStart is true, or describeUnreachableNetwork
 * returns a text. For a submission without a charge, it must report no outcome if isLabelBeforeStart is true, and no expiry if isLabelUnrecorded is.
 */
export interface PayoutStore {
  /** Returns the checkpoint of the last commit. */
  loadCheckpoint(): Promise<Checkpoint | undefined>;
  /**
   * Runs one durable transaction. It calls `settle`, makes the payments and refunds of the result, and stores its checkpoint
   * and the status of its charges. It rethrows any error of `settle`, and then stores nothing. The transaction must not overlap
   * another commit. If the settlement has `closesNetwork` set, it must not overlap one that adds a charge either.
   *
   * Only a store with `staging` receives `maxChargeCount`. It then passes at most that many pending charges: those
   * that the stored checkpoint's round has decided and, if there is room, one of another network.
   */
  commit(settle: Settle, maxChargeCount?: number): Promise<void>;
  /** Lets the loop settle a round with transactions of bounded size. SqlOutbox has it. */
  readonly staging?: Staging;
}

export interface StagedRange extends RoundRange {
  /** It is random, and names one pass of one loop over the round's ranges. */
  stagingId: string;
}

/**
 * The loop calls `stageRange` during a round's verification, commits the round, calls `recordInputs`, and commits
 * the refunds. Each commit must first do what `recordInputs` has left, because no paid charge may expire.
 */
export interface Staging {
  /**
   * Stores a range, which has no effect until a settlement of `header` with `isStaged` is committed.
   * Returns the inputs that have no pending charge. It is called concurrently, and can be repeated.
   * The commit must throw the PayoutError `ranges_lost` if the database has lost a call with the settlement's
   * `stagingId`, even if a call with another `stagingId` has stored that range again.
   */
  stageRange(header: Header, range: StagedRange): Promise<SubmissionId[]>;
  /** Marks the pending charges among the inputs of the committed ranges as published. */
  recordInputs(): Promise<void>;
}

export function classifyCharges(pending: Charge[], checkpoint: Checkpoint, inputIds = new Set<SubmissionId>()): Pick<Settlement, "published" | "expired"> {
  return {
    published: pending.filter(({ id }) => inputIds.has(id)), // The hash in an ID covers the network.
    expired: pending.filter(({ networkId, id }) => !inputIds.has(id) && isLabelDecided(checkpoint, networkId, getLabel(id))),
  };
}

export function createClosingSettlement(pending: Charge[], checkpoint: Checkpoint): Settlement {
  return { outputs: [], ...classifyCharges(pending, checkpoint), otherPublications: [], closesNetwork: true, checkpoint };
}

/** Returns a copy for code of the wallet, which may change it. A payload is a view of the whole round, which structuredClone would copy. */
export function cloneSettlement({ outputs, published, expired, otherPublications, ...rest }: Settlement): Settlement {
  const cloneItems = <T>(items: T[]): T[] => items.map((item) => ({ ...item })); // structuredClone is too slow for each probe of a round.
  const lists = { published: cloneItems(published), expired: cloneItems(expired), otherPublications: cloneItems(otherPublications) };
  return { ...structuredClone(rest), ...lists, outputs: outputs.map((output) => ({ ...output, payload: new Uint8Array(output.payload) })) };
}

/** Aborts a commit whose work another process has done. */
export class CommitConflict extends Error {}

/** Reports whether the store has committed. */
export async function tryCommit(store: PayoutStore, settle: Settle, maxChargeCount?: number): Promise<boolean> {
  try {
    await store.commit((stored, pending) => cloneSettlement(settle(stored, pending)), maxChargeCount);
    return true;
  } catch (error) {
    if (error instanceof CommitConflict) return false;
    throw error;
  }
}
