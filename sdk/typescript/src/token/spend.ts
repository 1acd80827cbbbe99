// Submits one token until the payout worker has settled it.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { type RequestOptions, waitForTimeout } from "../client/abort.js";
import type { Client } from "../client/client.js";
import { RequestError, SuccessorError } from "../client/errors.js";
import type { SavedSubmission } from "../client/saved.js";
import type { SubmissionStore } from "../client/store.js";
import type { Hex, Receipt } from "../protocol/index.js";
import { quoteText } from "../protocol/json.js";
import { TokenError } from "./errors.js";
import { type ParsedResponse, responseSchema, type TokenRequest } from "./messages.js";
import { encodePayload, type Token } from "./payload.js";

const DEFAULT_POLL_INTERVAL_MS = 10_000;

/** A token that the account has paid for. It is secret until its publication. */
export interface PurchasedToken extends Token {
  /** The name of the purchase at the back end. */
  blinded: Hex;
}

export interface SpendOptions {
  client: Client;
  /** Keeps the submissions of each token across restarts. Its loss delays a withdrawal, but loses no coins. */
  store: SubmissionStore;
  /** Passes `request` to TokenBackend.handleRequest as JSON, over the wallet's authenticated connection. */
  callBackend: (request: TokenRequest, options: RequestOptions) => Promise<unknown>;
  /** Submits a token again as soon as the back end reports an expiry. It turns off the error `unpaid_output`. */
  allowSecondPublication?: boolean;
  /** The time between two requests for an outcome. Default 10,000. */
  pollIntervalMs?: number;
  onReceipt?: (receipt: Receipt) => void;
  /** Receives each error after which the device goes on, such as `attempt_expired`. */
  onRetry?: (error: Error) => void;
}

export async function sendRequest(
  { callBackend }: SpendOptions,
  request: TokenRequest,
  signal: AbortSignal | undefined,
): Promise<ParsedResponse> {
  return responseSchema.parse(await callBackend(request, { signal }), "the back end's response");
}

const createUnpaidError = (finding: string): TokenError =>
  new TokenError("unpaid_output", `${finding}, and a second submission would link it to the account`);

/** Returns the round that has published the token. */
export async function spendToken(
  options: SpendOptions,
  token: PurchasedToken,
  signal: AbortSignal | undefined,
): Promise<number> {
  const { client, store, pollIntervalMs = DEFAULT_POLL_INTERVAL_MS } = options;
  const formatKey = (attemptNumber: number): string => `token/${token.blinded}/${attemptNumber}`;
  const openAttempt = (): Promise<SavedSubmission> =>
    client.encryptOnce(store, formatKey(attemptCount), encodePayload(token), { signal });
  const publicationKey = `token/${token.blinded}/published`;
  let attemptCount = 0;
  while ((await store.getRecord(`submission/${formatKey(attemptCount + 1)}`)) !== undefined) attemptCount++;
  let attempt: SavedSubmission | undefined;
  for (let isDelivered = false; ; await waitForTimeout(pollIntervalMs, signal)) {
    const { status, round } = await sendRequest(options, { operation: "outcome", blinded: token.blinded }, signal);
    if (status === "published") {
      await store.addRecord(publicationKey, `${round}`);
      return round;
    }
    if (status !== "pending" && !options.allowSecondPublication && (await store.getRecord(publicationKey)))
      throw createUnpaidError("the back end has reported the token's publication before, and now denies it");
    if (attemptCount > 0) attempt ??= await openAttempt();
    // A pending submission can also be that of a lost device.
    if (status !== "pending" && (!attempt || (await isReplaceable(options, attempt, status, signal)))) {
      if (attempt) options.onRetry?.(new TokenError("attempt_expired", "submitting again"));
      attemptCount++;
      [attempt, isDelivered] = [await openAttempt(), false];
    }
    if (attempt && !isDelivered) isDelivered = await deliverAttempt(options, token.blinded, attempt, signal);
  }
}

/**
 * Reports whether `attempt` can no longer be published. The back end has seen it and could have submitted it, whatever
 * its `status` says. So only the operators' proof counts, unless the device's network file no longer leads to them.
 */
async function isReplaceable(
  { client, allowSecondPublication, onRetry }: SpendOptions,
  attempt: SavedSubmission,
  status: string,
  signal: AbortSignal | undefined,
): Promise<boolean> {
  if (allowSecondPublication && status === "expired") return true;
  try {
    const lookup = await (await client.findNetwork(attempt.networkId, { signal })).lookup(attempt, { signal });
    if (lookup.status !== "published" || allowSecondPublication) return lookup.status !== "pending";
    throw createUnpaidError(`round ${lookup.round} has published the token, but it is not paid`);
  } catch (error) {
    if (error instanceof SuccessorError && error.code === "no_successor") return true;
    if (!(error instanceof RequestError)) throw error;
    onRetry?.(error);
    return error.code === "pruned";
  }
}

/**
 * Obtains a signature and a receipt, and reports whether another try has no use. The outcome decides what follows a
 * refusal.
 */
async function deliverAttempt(
  options: SpendOptions,
  blinded: Hex,
  attempt: SavedSubmission,
  signal: AbortSignal | undefined,
): Promise<boolean> {
  async function authorize(unsigned: Uint8Array, network_id: Hex): Promise<Uint8Array> {
    const request = {
      operation: "authorize",
      blinded,
      attempt: { network_id, submission: bytesToHex(unsigned) },
    } as const;
    const { submission, refusal } = await sendRequest(options, request, signal);
    if (submission === undefined) throw new TokenError("signature_refused", quoteText(refusal, 200));
    return hexToBytes(submission);
  }
  try {
    const receipt = await attempt.submit({ authorize, signal });
    options.onReceipt?.(receipt);
    return true;
  } catch (error) {
    const isRefused = error instanceof TokenError && error.code === "signature_refused";
    if (!(isRefused || error instanceof RequestError || error instanceof SuccessorError)) throw error;
    options.onRetry?.(error);
    return error.code === "expired";
  }
}
