import type { RequestOptions } from "../client/abort.js";
import type { RoundVerifier } from "../client/follow.js";
import type { Header, Hex } from "../protocol/index.js";
import type { PayoutMetrics } from "./metrics.js";

export interface PayoutOptions extends RequestOptions {
  /**
   * `createNativeVerifier()` of "petrel-sdk/node" checks every proof of a round before it is paid.
   * So does the much slower `createRoundVerifier()` of "petrel-sdk/verify".
   * With "signatures-only", a quorum of stolen identity keys can replace the outputs with their own.
   */
  verifyRound: RoundVerifier | "signatures-only";
  /** The loop stops at a round that admits any other issuer. The default is the issuers in the client's network file. */
  trustedIssuers?: readonly Hex[];
  /** Removes that default. Set it only if each payload proves its own value, as a token does. */
  allowAnyIssuer?: boolean;
  /** Turns off the error `uncharged_input`. A stolen issuer key can then create outputs, and a store that was emptied pays every round again. */
  allowUnchargedInputs?: boolean;
  /**
   * Says that the wallet pays only its own tokens, through a TokenStore. It implies the two options
   * above, so other wallets can share the network. The store gets no record of their inputs.
   */
  usesTokens?: boolean;
  /** The last round that an earlier program has paid. A store without a checkpoint starts after it, and by default at round 1. */
  after?: Header;
  /** Turns off the error `earlier_input`. It confirms that every round up to `after` is paid, so those charges become published without a payment or a refund. */
  allowEarlierInputs?: boolean;
  /**
   * Rounds of which nothing is paid, such as a trial. It applies only to a round in which no input has a charge.
   * This list and the next three hold round numbers of the client's own network, and the store records each use.
   */
  skipRounds?: readonly number[];
  /** Rounds that are paid in full even if inputs have no charge. */
  payUnchargedRounds?: readonly number[];
  /** Rounds that are paid without their proofs if their transcripts are pruned. A quorum of stolen identity keys can then replace their outputs. */
  payPrunedRounds?: readonly number[];
  /**
   * Rounds with a payload that the wallet's function refuses. SqlStore pays the other outputs, and keeps
   * each refused one in the table petrel_refused_outputs. No settlement ever pays or refunds it.
   * SqlOutbox needs no such list.
   */
  setAsideRounds?: readonly number[];
  /**
   * Is called after each round that this worker has committed, once the round's payments, refunds and
   * outcomes are all stored. It misses the round if the worker ends before that. Its error ends the loop.
   */
  onSettlement?: (header: Header) => unknown;
  /** Receives the worker's progress. */
  metrics?: PayoutMetrics;
}
