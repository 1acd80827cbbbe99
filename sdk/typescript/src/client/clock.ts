// The time by the operators' clocks. A label from a wrong device clock strands a submission until that round, which can be a year away.
import type { Endpoints } from "./endpoints.js";
import { ClockError } from "./errors.js";
import type { OperatorGroup } from "./rosters.js";

/** Two clocks agree if their readings differ by at most this, which covers skew and the latency of the answers. */
const TOLERANCE_MS = 10_000;

/** Returns the median of `quorum` offsets that agree, if there are any. One of them is then an honest operator's. */
function findAgreedOffset(offsets: readonly number[], quorum: number): number | undefined {
  const sorted = [...offsets].sort((a, b) => a - b);
  const start = sorted.findIndex((offset, index) => index + quorum <= sorted.length && sorted[index + quorum - 1] - offset <= TOLERANCE_MS);
  return start < 0 ? undefined : sorted[start + Math.floor(quorum / 2)];
}

/**
 * Returns the Unix time in milliseconds on which a quorum of operators agree. Failing that, it returns
 * the device's time if most of the operators that answered confirm it. Throws a ClockError or a RequestError.
 */
export async function fetchNetworkTime(group: OperatorGroup, endpoints: Endpoints, signal: AbortSignal | undefined): Promise<number> {
  const quorum = group.threshold;
  const offsets = await group.askAll(
    signal,
    (operator, signal) => endpoints.fetchClockOffset(operator, signal),
    { isSufficient: (offsets) => findAgreedOffset(offsets, quorum) !== undefined },
  );
  const agreedOffset = findAgreedOffset(offsets, quorum);
  if (agreedOffset !== undefined) return Date.now() + agreedOffset;
  const confirmationCount = offsets.filter((offset) => Math.abs(offset) <= TOLERANCE_MS).length;
  if (confirmationCount > offsets.length / 2) return Date.now();
  throw new ClockError(
    `the open round is unknown: of ${offsets.length} operators that answered, fewer than ${quorum} agree on the time, ` +
      `and ${confirmationCount} agree with this device's clock. Correct the clock, or retry`,
  );
}
