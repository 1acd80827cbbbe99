// Verifies a round whose transcript is at the operators, in a mirror or under a URL.

import { throwIfAborted } from "../client/abort.js";
import { formatApiUrl } from "../client/addresses.js";
import { ForkError, LocalError, OperatorError, RequestError } from "../client/errors.js";
import { fetchWithFallback, type ReadMirror } from "../client/fallback.js";
import type { RoundVerifier, VerifierSource } from "../client/follow.js";
import { joinLocation } from "../client/http.js";
import { LinkMeter } from "../client/link-meter.js";
import { askGroups, type OperatorGroup, Rosters } from "../client/rosters.js";
import { describeUntrustedIssuer, parseTrustedIssuers } from "../client/trusted-issuers.js";
import { type Header, type Hex, type Network, selectRoster } from "../protocol/index.js";
import { AuditError, createPrunedError } from "./audit-error.js";
import { copyTranscript, downloadTranscript, locateNetworkInMirror } from "./download.js";
import type { FileSource } from "./files.js";
import type { Manifest } from "./manifest.js";
import { completeFromReplicas, isExplainedByReplicas } from "./replicas.js";
import { TranscriptCopy } from "./scratch.js";
import { TranscriptError, UnknownMarkerError } from "./failure.js";
import { type VerifiedRound, type VerifyOptions, verifyTranscript } from "./transcript.js";

/** A second download starts after this delay, plus HEDGE_DELAY_PER_INPUT_MS for each input. */
const HEDGE_DELAY_MS = 3000;
const HEDGE_DELAY_PER_INPUT_MS = 1;
const RETRY_TIMEOUT_MS = 60_000;
/** A file is unusually large above this size plus USUAL_SIZE_PER_INPUT for each input. Only a round with many unpublished submissions needs more. */
const USUAL_FILE_SIZE = 8 << 20;
const USUAL_SIZE_PER_INPUT = 1024;
/** About twice the size of a transcript. A saturated link postpones hedges only for this many bytes. */
const METERED_SIZE_PER_INPUT = 4096;

export interface RoundVerifierOptions extends VerifyOptions {
  /** The URL or directory of a mirror to try first, by default the client's. If it has no valid transcript of a round, the operators are asked. */
  mirror?: string;
  /**
   * The public keys of your issuers. A round that admits any other fails with an AuditError.
   * It replaces the default of Client.followOutputs and Client.followRounds.
   */
  trustedIssuers?: readonly Hex[];
}

/** Returns the `verifyRound` option of runPayoutLoop, Client.followOutputs and Client.followRounds. Downloads go to a temporary directory. */
export function createRoundVerifier({ mirror, trustedIssuers, ...options }: RoundVerifierOptions = {}): RoundVerifier {
  const trustedKeys = trustedIssuers && parseTrustedIssuers(trustedIssuers);
  async function verifyRound(source: VerifierSource, header: Header, signal: AbortSignal): Promise<VerifiedRound> {
    const askOperators = (signal: AbortSignal): Promise<VerifiedRound> => verifyPublishedRound(source, header, options, signal);
    const root = mirror ?? source.mirror;
    if (root === undefined) return askOperators(signal);
    let mirrorOutage: OperatorError | undefined;
    const readMirror: ReadMirror<VerifiedRound> = async (signal, onDownloaded) => {
      try {
        const location = await locateNetworkInMirror(source.network, root, signal);
        return await verifyMirroredRound(source.configuration.network, location, header.round, { ...options, onDownloaded }, signal);
      } catch (error) {
        throwIfAborted(signal);
        throwIfUpgradeNeeded(error, header);
        if (error instanceof OperatorError && !error.isFinal) mirrorOutage = error;
        return void options.onProgress?.(`the mirror has no valid transcript of round ${header.round}, so the operators are asked: ${String(error)}`);
      }
    };
    const linkMeter = createLinkMeter(source, createRosters(source).listHolders(header.round)[0], header);
    const verified = await fetchWithFallback(getHedgeDelayMs(header), signal, readMirror, askOperators, linkMeter).catch((error: unknown) => {
      throwIfUpgradeNeeded(error, header);
      if (!mirrorOutage || !(error instanceof AuditError || error instanceof TranscriptError)) throw error;
      // The operators' verdict is final only once the mirror has answered. Index 0 stands for the mirror.
      const message = `the mirror did not serve round ${header.round} (${mirrorOutage.message}), and the operators cannot: ${error.message}`;
      throw Object.assign(new RequestError([{ operator: 0, error: mirrorOutage }], false), { message });
    });
    return checkSameHeader(header, verified);
  }
  const verifyTrustedRound: RoundVerifier = async (source, header, { signal = new AbortController().signal }) => {
    const verified = await verifyRound(source, header, signal);
    const refusal = trustedKeys && header.input_count > 0 && describeUntrustedIssuer(source.network, verified.configuration, header.round, trustedKeys);
    if (refusal) throw new AuditError("untrusted_issuer", refusal);
    return verified;
  };
  return Object.assign(verifyTrustedRound, { checksIssuers: trustedKeys !== undefined });
}

function getHedgeDelayMs({ input_count }: Header): number {
  return HEDGE_DELAY_MS + HEDGE_DELAY_PER_INPUT_MS * input_count;
}

function createRosters(source: VerifierSource): Rosters {
  return new Rosters(source, [], RETRY_TIMEOUT_MS);
}

function createLinkMeter(source: VerifierSource, group: OperatorGroup, { round, input_count }: Header): LinkMeter {
  const probeUrls = group.operators.map((operator) => formatApiUrl(source, operator, `rounds/${round}/transcript/submissions.bin`));
  return new LinkMeter(probeUrls, group.threshold, USUAL_FILE_SIZE + METERED_SIZE_PER_INPUT * input_count);
}

/** No other source can help with an unknown marker. One in the transcript of a later round says nothing about this round. */
function throwIfUpgradeNeeded(error: unknown, { round }: Header): void {
  if (error instanceof UnknownMarkerError && error.round <= round) throw error;
}

function checkSameHeader(header: Header, verified: VerifiedRound): VerifiedRound {
  if (verified.header.header_hash !== header.header_hash) throw new ForkError(header, verified.header);
  return verified;
}

function checkRound(round: number, verified: VerifiedRound): VerifiedRound {
  if (verified.header.round !== round) throw new AuditError("wrong_round", `the transcript is of round ${verified.header.round}, expected round ${round}`);
  return verified;
}

interface LocationOptions extends VerifyOptions {
  /** Is called once all files are on this machine. */
  onDownloaded?: () => void;
  /** Receives the private copy of a valid transcript, which is deleted afterwards. */
  onVerified?: (files: FileSource) => void;
}

/** Verifies the transcript in a directory or under a URL. It contacts no operator. */
export async function verifyLocation(
  network: Network, location: string, { onDownloaded, onVerified, ...options }: LocationOptions, signal: AbortSignal,
): Promise<VerifiedRound> {
  const copy = new TranscriptCopy();
  const verifyCopy = (): Promise<VerifiedRound> => {
    onDownloaded?.();
    return verifyTranscript(network, copy.files, { ...options, signal });
  };
  try {
    const verified = await copyTranscript(network, location, copy, signal).then(verifyCopy).catch(async (error: unknown) => {
      if (!(await isExplainedByReplicas(error, location, signal))) throw error;
      return completeFromReplicas(network, location, copy, signal).then(verifyCopy);
    });
    onVerified?.(copy.files);
    return verified;
  } finally {
    copy.close();
  }
}

export async function verifyMirroredRound(network: Network, mirror: string, round: number, options: LocationOptions, signal: AbortSignal): Promise<VerifiedRound> {
  return checkRound(round, await verifyLocation(network, joinLocation(mirror, `rounds/${round}`), options, signal));
}

/**
 * Verifies any operator's transcript of `header`. After an invalid one it tries another operator, so that a minority cannot stop the
 * caller. It throws a TranscriptError once a quorum has served invalid ones, and a RequestError if too few serve any.
 */
export function verifyPublishedRound(
  source: VerifierSource, header: Header, options: VerifyOptions, signal: AbortSignal,
): Promise<VerifiedRound> {
  const rosters = createRosters(source);
  return askGroups(() => rosters.listHolders(header.round), (group) => verifyGroupTranscript(source, group, header, options, signal));
}

async function verifyGroupTranscript(
  source: VerifierSource, group: OperatorGroup, header: Header, options: VerifyOptions, signal: AbortSignal,
): Promise<VerifiedRound> {
  const network = selectRoster(source.configuration.network, header.round);
  const copies: TranscriptCopy[] = [];
  const rejections = new Map<number, Error>();
  /** The operators whose transcripts are unusually large. */
  const largeOffers = new Set<number>();

  function rejectOperator(operator: number, error: Error): void {
    rejections.set(operator, error);
    options.onProgress?.(`operator ${operator} served an invalid transcript of round ${header.round}: ${error.message}`);
  }

  function downloadAny(allowsLargeOffers: boolean): Promise<{ operator: number; copy: TranscriptCopy }> {
    const plan = { signal, hedgeDelayMs: getHedgeDelayMs(header), isExhaustive: true, linkMeter: createLinkMeter(source, group, header) };
    const download = group.askAny(plan, async (member, signal) => {
      const operator = member.index;
      if (rejections.has(operator)) throw rejections.get(operator);
      const url = formatApiUrl(source, member, `rounds/${header.round}/transcript`);
      const checkOffer = (manifest: Manifest): void => {
        if (allowsLargeOffers || hasUsualSize(network, manifest, header)) return;
        largeOffers.add(operator);
        throw new OperatorError("invalid_response", `the transcript is unusually large for ${header.input_count} inputs`);
      };
      const copy = new TranscriptCopy();
      copies.push(copy);
      try {
        await downloadTranscript(network, url, header.input_count, copy, signal, checkOffer);
        return { operator, copy };
      } catch (error) {
        copy.close();
        if (error instanceof TranscriptError && !signal.aborted) rejectOperator(operator, error);
        throw error;
      }
    });
    return download.catch((error: unknown) => {
      if (!(error instanceof RequestError)) throw error;
      throw [...rejections.values()][group.threshold - 1] ?? findPermanentCause(group, header, error);
    });
  }

  async function verifyNextTranscript(): Promise<VerifiedRound | undefined> {
    // One operator can pad its transcript, so a large one is the last resort, and a disk that it fills is no reason to stop.
    const { operator, copy } = await downloadAny(false).catch((outage: unknown) => {
      if (largeOffers.size === 0 || !(outage instanceof RequestError)) throw outage;
      return downloadAny(true).catch((error: unknown) => {
        throw error instanceof LocalError && largeOffers.size < group.threshold ? outage : error;
      });
    });
    try {
      return checkRound(header.round, await verifyTranscript(network, copy.files, { ...options, signal }));
    } catch (error) {
      throwIfUpgradeNeeded(error, header);
      if (!(error instanceof TranscriptError || error instanceof AuditError) || rejections.size + 1 >= group.threshold) throw error;
      rejectOperator(operator, error);
      return undefined;
    }
  }

  for (;;) {
    const verified = await verifyNextTranscript().finally(() => copies.splice(0).forEach((copy) => copy.close()));
    if (verified) return checkSameHeader(header, verified);
  }
}

function hasUsualSize({ operators }: Network, { files }: Manifest, { input_count }: Header): boolean {
  const usualSize = USUAL_FILE_SIZE + USUAL_SIZE_PER_INPUT * input_count;
  return files.every(({ size }) => size <= usualSize) && files.reduce((sum, { size }) => sum + size, 0) <= (operators.length + 1) * usualSize;
}

/** Returns the cause of a failed download if no retry can remove it, and otherwise `error`. */
function findPermanentCause({ threshold }: OperatorGroup, { round }: Header, error: RequestError): unknown {
  const errors = error.failures.map((failure) => failure.error);
  if (errors.filter(({ code }) => code === "pruned").length >= threshold) {
    return createPrunedError(round, error);
  }
  // An error of the local disk, such as ENOSPC, is no operator's fault.
  return errors.find(({ cause }) => cause instanceof Error && "syscall" in cause)?.cause ?? error;
}
