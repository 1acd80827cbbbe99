// Follows headers and outputs across rounds and successor networks.
import { check, type Configuration, type Header, headerSchema, type Hex, type Network, selectRoster, type SubmissionId, verifyHeader, ZERO_HASH } from "../protocol/index.js";
import { int, quoteText } from "../protocol/json.js";
import type { RequestOptions } from "./abort.js";
import { ForkError, UntrustedIssuerError } from "./errors.js";
import { describeUntrustedIssuer, parseTrustedIssuers } from "./trusted-issuers.js";

const CURSOR_ADVICE = "the cursor is damaged, or the network has forked";

/** One published payload. Equal payloads are separate outputs. */
export interface Output {
  /** The stable identity `NETWORK_ID:ROUND:INDEX`. */
  id: string;
  round: number;
  /** From 0. */
  index: number;
  payload: Uint8Array;
  /** The `header_hash` of the round. */
  headerHash: Hex;
}

export interface PublishedRound {
  header: Header;
  outputs: Output[];
}

/**
 * The number of rows in each RoundRange of a round but the last. It is part of the payout
 * store's format, because the workers of both SDKs can stage one round at the same time.
 */
export const RANGE_SIZE = 1000;

/** A part of a round's two lists, which match its header. Each list is sorted on its own. */
export interface RoundRange {
  firstIndex: number;
  inputIds: SubmissionId[];
  /** 256 bytes for each input. */
  payloads: Uint8Array;
}

/** What a RoundVerifier uses of a Client. */
export type VerifierSource = Pick<RoundSource, "network" | "configuration" | "mirror" | "reportRetry">;

/** The methods of Client that following uses. */
export interface RoundSource {
  readonly network: Network;
  readonly configuration: Configuration;
  readonly mirror?: string;
  findNetwork(networkId: Hex, options: RequestOptions): Promise<RoundSource>;
  refreshConfiguration(options: RequestOptions): Promise<void>;
  waitForRound(round: number, options: RequestOptions): Promise<Header>;
  getOutputs(header: Header, options: RequestOptions): Promise<Output[]>;
  retryDuringOutage<T>(sendRequest: () => Promise<T>, options: RequestOptions): Promise<T>;
  reportRetry?(error: Error): void;
}

/** Resolves once the transcript of `header` is verified. After a RequestError it is called again. Any other error ends the iteration. */
export interface RoundVerifier {
  (source: VerifierSource, header: Header, options: RequestOptions): Promise<unknown>;
  /** The verifier has its own list of trusted issuers, which replaces the default of `trustedIssuers`. */
  readonly checksIssuers?: boolean;
  /**
   * Makes the same checks, and meanwhile yields the round's ranges in order.
   * They are verified only once the iteration has ended without an error.
   */
  streamRanges?(source: VerifierSource, header: Header, options: RequestOptions): AsyncGenerator<RoundRange, void>;
}

export interface FollowOptions<Cursor = string> extends RequestOptions {
  /**
   * The last item that was handled: an output's `id` for followOutputs, and a header for followRounds.
   * Both name the network, because round numbers restart in a successor. Append a colon and the
   * output's `headerHash` to its `id`, so that a fork since the last call is found.
   */
  after?: Cursor;
  /** Accepts an output's `id` alone in `after`. A fork between two calls can then go unnoticed, and yield a payload twice. */
  allowMissingHeaderHash?: boolean;
  /** The round to start with if `after` is undefined. Default 1. */
  firstRound?: number;
  /**
   * Checks each round's proofs before anything of it is yielded: pass `createRoundVerifier()` of "petrel-sdk/verify".
   * Without it only the header's signatures vouch for the outputs, so a quorum of stolen identity keys can invent some.
   */
  verifyRound?: RoundVerifier;
  /**
   * A round that admits any other issuer ends the iteration with an UntrustedIssuerError: a quorum of operators can add an issuer, or name a successor
   * that has its own. The default is the issuers of the client's network file and `successors`, unless that file has open admission.
   */
  trustedIssuers?: readonly Hex[];
  /** Removes that default. Set it only if no money moves, or each payload proves its own value, as a token does. */
  allowAnyIssuer?: boolean;
}

interface FollowPlan extends FollowOptions<unknown> {
  /** 1 includes the empty round after a network's final round, whose header the expiry proofs of the last label contain. */
  extraRoundCount: 0 | 1;
}

/** The first output to yield. `previous` is the header of the round before, if it is known. */
interface Position {
  networkId: Hex;
  round: number;
  index: number;
  previous?: Header;
  /** The hash that the header of `round` had for the caller. */
  headerHash?: Hex;
}

export async function* followOutputs(source: RoundSource, options: FollowOptions): AsyncGenerator<Output, void> {
  const start = options.after === undefined ? undefined : parseCursor(options.after);
  check(
    start === undefined || start.headerHash !== undefined || options.allowMissingHeaderHash === true,
    "without the header hash of the last output, a fork since then could yield a payload twice: append a colon and its headerHash to after, or set allowMissingHeaderHash",
  );
  for await (const { outputs } of followNetworks(source, start, { ...options, extraRoundCount: 0 })) yield* outputs;
}

export async function* followRounds(source: RoundSource, options: FollowOptions<Header>): AsyncGenerator<PublishedRound, void> {
  const previous = options.after === undefined ? undefined : headerSchema.parse(options.after, "after");
  const start = previous && { networkId: previous.network_id, round: previous.round + 1, index: 0, previous };
  yield* followNetworks(source, start, { ...options, extraRoundCount: 1 });
}

/** Returns the position that follows the output `after`. */
function parseCursor(after: string): Position {
  const match = /^([0-9a-f]{64}):([1-9]\d{0,14}):(\d{1,9})(?::([0-9a-f]{64}))?$/i.exec(after.trim());
  check(match !== null, `after is ${quoteText(after)}, expected an output's id: NETWORK_ID:ROUND:INDEX`);
  return { networkId: match[1], round: Number(match[2]), index: Number(match[3]) + 1, headerHash: match[4]?.toLowerCase() };
}

async function* followNetworks(source: RoundSource, cursor: Position | undefined, options: FollowPlan): AsyncGenerator<PublishedRound, void> {
  let start = cursor ?? { networkId: source.network.network_id, round: int.parse(options.firstRound ?? 1, "firstRound"), index: 0 };
  do {
    source = await source.retryDuringOutage(() => source.findNetwork(start.networkId, options), options);
    yield* followNetwork(source, start, options);
    start = { networkId: source.configuration.getSettings(Infinity).successor, round: 1, index: 0 };
  } while (start.networkId !== ZERO_HASH);
}

async function* followNetwork(source: RoundSource, start: Position, plan: FollowPlan): AsyncGenerator<PublishedRound, void> {
  const { verifyRound, trustedIssuers, signal, extraRoundCount } = plan;
  const trustedKeys = trustedIssuers && parseTrustedIssuers(trustedIssuers);
  const retryRequest = <T>(sendRequest: () => Promise<T>): Promise<T> => source.retryDuringOutage(sendRequest, { signal });
  // The network may have ended before start.round, which would then never be published.
  await retryRequest(() => source.refreshConfiguration({ signal }));
  let previous = start.previous && verifyKnownHeader(source.configuration.network, start.previous);
  const getLastRound = (): number => (source.configuration.getSettings(Infinity).final_round || Infinity) + extraRoundCount;
  for (let round = start.round; ; round++) {
    const header = await retryRequest(async () => round <= getLastRound() && source.waitForRound(round, { signal })); // The closing amendment can come during the wait.
    if (!header) {
      check(round > start.round || start.index === 0, `after names an output of round ${round}, but the network ended before it: ${CURSOR_ADVICE}`);
      return;
    }
    checkHeaderLink(previous, header);
    const startIndex = round === start.round ? start.index : 0;
    if (startIndex > 0) checkCursor(start, header);
    const hasOutputs = startIndex < header.input_count;
    const refusal = trustedKeys && hasOutputs && describeUntrustedIssuer(source.network, source.configuration, round, trustedKeys);
    if (refusal) throw new UntrustedIssuerError(refusal);
    if (verifyRound && (hasOutputs || startIndex === 0)) await retryRequest(() => verifyRound(source, header, { signal }));
    yield { header, outputs: hasOutputs ? (await retryRequest(() => source.getOutputs(header, { signal }))).slice(startIndex) : [] };
    previous = header;
  }
}

function checkCursor({ index, headerHash }: Position, { round, input_count, header_hash }: Header): void {
  check(index <= input_count, `after names output ${index - 1} of round ${round}, which has ${input_count} outputs: ${CURSOR_ADVICE}`);
  check((headerHash ?? header_hash) === header_hash, `after names header ${headerHash} of round ${round}, but the operators serve ${header_hash}: ${CURSOR_ADVICE}`);
}

/**
 * Like verifyHeader, but only parses a header that names another roster than `network` gives for its round. It is for
 * a header that was verified earlier, and that is now only compared: the operators that answer may withhold its roster.
 */
export function verifyKnownHeader(network: Network, value: unknown): Header {
  const header = headerSchema.parse(value, "header");
  return header.roster_id === selectRoster(network, header.round).roster_id ? verifyHeader(network, header) : header;
}

/** Throws a ForkError unless `header` continues the chain of `previous`, the header of the round before. */
export function checkHeaderLink(previous: Header | undefined, header: Header): void {
  if (previous && header.previous_header_hash !== previous.header_hash) throw new ForkError(previous, header);
}
