import type { Configuration, Hex, Network } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";

export function parseTrustedIssuers(keys: readonly Hex[]): Hex[] {
  return keys.map((key) => hex32.parse(key, "an element of trustedIssuers"));
}

/** Returns an error message if either label that `round` can publish admits an issuer outside `trustedKeys`. */
export function describeUntrustedIssuer({ network_id, open_admission }: Network, configuration: Configuration, round: number, trustedKeys: Hex[]): string | undefined {
  const issuers = [round - 1, round].flatMap((label) => configuration.getSettings(label).issuers);
  const untrusted = open_admission ? "anybody" : issuers.find((key) => !trustedKeys.includes(key));
  return untrusted && `round ${round} of network ${network_id} admits submissions from ${untrusted}, expected only trustedIssuers`;
}
