// The messages between a device and its back end. Both SDKs use the same JSON text, and a device can repeat each
// request.
import type { Hex } from "../protocol/index.js";
import * as json from "../protocol/json.js";

/** The most tokens in one withdrawal. */
export const MAX_TOKEN_COUNT = 64;

/** All that the back end learns of a token. `blinded` is the purchase's name. */
export interface Purchase {
  amount: number;
  blinded: Hex;
  backup: Hex;
}

/** A blinded token, with the backup of the request that was debited. */
export interface Evaluation {
  evaluated: Hex;
  proof: Hex;
  backup: Hex;
}

export type TokenRequest =
  /** Debits the account for those tokens that it has not bought before, all or none. */
  | { operation: "purchase"; epoch_id: Hex; purchases: Purchase[] }
  /** Signs a submission for a purchase, unless another one is pending or published. */
  | { operation: "authorize"; blinded: Hex; attempt: { network_id: Hex; submission: Hex } }
  /** Returns the state of a purchase's last submission. */
  | { operation: "outcome"; blinded: Hex }
  /** Lists the backups of the purchases without a published submission. */
  | { operation: "backups" };

export interface TokenResponse {
  evaluations?: Evaluation[];
  /** `authorize` returns either the signed submission or the reason for its refusal. */
  submission?: Hex;
  refusal?: string;
  /** `unknown` before the first submission. `round` is 0 unless it is published, and once its charge is purged. */
  status?: string;
  round?: number;
  backups?: Hex[];
}

export const purchaseRequestSchema = json.object({
  epoch_id: json.hex32,
  purchases: json.array(json.object<Purchase>({ amount: json.int, blinded: json.hex32, backup: json.hex })),
});

export const attemptSchema = json.object({ network_id: json.hex32, submission: json.hex });

export const responseSchema = json.object({
  evaluations: json.optionalArray(
    json.object<Evaluation>({ evaluated: json.hex32, proof: json.hex, backup: json.hex }),
  ),
  submission: json.optional(json.hex, undefined),
  refusal: json.optional(json.string, ""),
  status: json.optional(json.string, ""),
  round: json.optional(json.int, 0),
  backups: json.optionalArray(json.hex),
});

export type ParsedResponse = json.Parsed<typeof responseSchema>;
