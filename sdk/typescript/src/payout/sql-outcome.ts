// Tells a device what has become of a submission.
import type { SubmissionReference } from "../client/client.js";
import { getLabel } from "../protocol/index.js";
import { type Checkpoint, isLabelDecided } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import { deleteCharges, insertCharges, type Outcome, readCharges, waitForStandby } from "./sql-charge-rows.js";
import { createPurgedError, readPurgedLabels } from "./sql-purge.js";
import { readCheckpoint, type Transaction } from "./sql-statements.js";
import { isLabelBeforeStart, isLabelUnrecorded } from "./unread.js";

export async function findOutcome(tx: Transaction, reference: SubmissionReference): Promise<Outcome> {
  // In the other order, a charge that is added and published between the two reads would appear expired.
  const checkpoint = await readCheckpoint(tx.query);
  let outcome = await readOutcome(tx, reference);
  const refusal = outcome.status === "unknown" && findLabelRefusal(checkpoint, reference);
  if (refusal && refusal.code !== "expired") throw refusal;
  if (refusal) outcome = await confirmUnchargedExpiry(tx, reference);
  if (outcome.status !== "expired") return outcome;
  // A device that hears of an expiry asks for a new charge, so its account must have the refund by then.
  const queuedRefunds = await tx.query("SELECT 1 FROM petrel_outbox WHERE id = $1", [reference.id]);
  if (queuedRefunds.length > 0) return { status: "pending", round: 0 };
  await waitForStandby(tx);
  return outcome;
}

async function readOutcome(tx: Transaction, { id }: SubmissionReference): Promise<Outcome> {
  const { status = "unknown", round = 0 } = (await readCharges(tx, [id])).get(id) ?? {};
  return { status, round };
}

/** An open transaction may have added a charge for a decided label under an earlier checkpoint, so this waits for it. */
async function confirmUnchargedExpiry(tx: Transaction, reference: SubmissionReference): Promise<Outcome> {
  if (tx.dialect.lockStatements) {
    const insertedIds = await insertCharges(tx, [{ ...reference, account: "" }]);
    if (insertedIds.size === 0) return readOutcome(tx, reference);
    await deleteCharges(tx, [reference.id]);
  }
  const purgedLabels = await readPurgedLabels(tx.query);
  if (purgedLabels.isPurged(reference)) throw createPurgedError();
  return { status: "expired", round: 0 };
}

export function createExpiryError(): PayoutError {
  return new PayoutError("expired", "the submission is never paid, and nothing is owed for it");
}

/** Returns the reason why the label of a submission takes no new charge. */
export function findLabelRefusal(
  checkpoint: Checkpoint | undefined, { networkId, id }: SubmissionReference,
): PayoutError | undefined {
  if (isLabelBeforeStart(checkpoint, networkId, getLabel(id))) {
    return new PayoutError("before_start", "the submission is older than the store's first round, so only the earlier program knows its outcome");
  }
  if (!isLabelDecided(checkpoint, networkId, getLabel(id))) return undefined;
  if (!isLabelUnrecorded(checkpoint, networkId, getLabel(id))) return createExpiryError();
  return new PayoutError("unrecorded_round", "the store has not yet recorded the inputs of the submission's rounds, which an earlier release has paid");
}
