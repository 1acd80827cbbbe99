// Where the operators are, by the network file, the amendments and the roster changes.
import {
  type Configuration, findOperator, getOpenRound, listRosterChanges, type Operator,
} from "../protocol/index.js";

/** What a client has verified about one network. */
export interface NetworkSource {
  readonly configuration: Configuration;
  readonly headers?: { readonly latestRound: number };
}

/** Returns the round after the highest verified header. */
export function getNextRound({ configuration: { network, proof }, headers }: NetworkSource): number {
  return Math.max(proof?.header.round ?? 0, listRosterChanges(network).at(-1)?.header.round ?? 0, headers?.latestRound ?? 0) + 1;
}

/** Returns the open round. A verified header overrules a slow clock. */
export function getCurrentLabel(source: NetworkSource): number {
  return Math.max(getOpenRound(source.configuration.network, Date.now()), getNextRound(source));
}

/** Returns the URL of `path` in the API of `operator`, at the address that the amendments give it now. */
export function formatApiUrl(source: NetworkSource, operator: Operator, path: string): string {
  const entries = source.configuration.listTerms(getCurrentLabel(source)).map((term) => findOperator(term, operator.identity_key));
  const { api_url } = entries.findLast((entry) => entry !== undefined) ?? operator;
  return `${api_url.replace(/\/$/, "")}/v1/${path}`;
}

/** Returns every API URL that the network has had, as far as `configuration` knows. */
export function listKnownUrls(configuration: Configuration): string[] {
  const addresses = [
    ...configuration.listTerms(0)[0].operators,
    ...listRosterChanges(configuration.network).flatMap(({ roster }) => roster.operators),
    ...(configuration.proof?.amendments ?? []).flatMap(({ amendment }) => amendment.addresses),
  ];
  return addresses.map(({ api_url }) => api_url).filter((url) => url !== "");
}
