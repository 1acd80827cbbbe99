import { getCutoffTime, type Header } from "../protocol/index.js";
import type { Endpoints } from "./endpoints.js";
import { OperatorError, RequestError } from "./errors.js";
import type { OperatorGroup } from "./rosters.js";

export interface LatestRound {
  header: Header;
  /** Set if the operators that did not answer may have published a later round. */
  unconfirmedError?: RequestError | undefined;
}

/** Returns the highest header that an operator serves. Before round 1 it throws a RequestError with the code `not_found`. */
export async function fetchLatestRound(group: OperatorGroup, endpoints: Endpoints, signal: AbortSignal | undefined): Promise<LatestRound> {
  const { network } = endpoints;
  const answers = await group.askAll(signal, async (operator, signal) => {
    const header = await endpoints.fetchLatestHeader(operator, signal).catch((error: unknown): undefined => {
      if (!(error instanceof OperatorError && error.code === "not_found")) throw error;
    });
    return { operator: operator.index, header };
  });
  const header = answers.flatMap((answer) => answer.header ?? []).sort((a, b) => a.round - b.round).pop();
  const nextRound = (header?.round ?? 0) + 1;
  const responders = answers.map(({ operator }) => operator);
  const createError = (operators: number[], error: OperatorError): RequestError => new RequestError(operators.map((operator) => ({ operator, error })), false);
  let unconfirmedError: RequestError | undefined;
  if (answers.length < group.threshold && Date.now() >= getCutoffTime(network, nextRound)) {
    const detail = `round ${nextRound} may be published: its cutoff has passed, and ${answers.length} operators answered, expected ${group.threshold}`;
    unconfirmedError = createError(group.operators.map(({ index }) => index).filter((index) => !responders.includes(index)), new OperatorError("unreachable", detail));
  }
  if (!header) throw unconfirmedError ?? createError(responders, new OperatorError("not_found", "no round is published yet"));
  return { header, unconfirmedError };
}
