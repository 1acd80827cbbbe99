// Two sources of the same verified data: a mirror, and the operators.
import { raceTasks, waitForTimeout } from "./abort.js";
import { ForkError } from "./errors.js";
import { LINK_RECHECK_INTERVAL_MS, type LinkMeter } from "./link-meter.js";

/** Resolves to undefined if the mirror has no valid answer. It calls `stopHedging` once only local work is left. */
export type ReadMirror<T> = (signal: AbortSignal, stopHedging: () => void) => Promise<T | undefined>;

/**
 * Returns the result of `readMirror`, or else that of `askOperators`. So that a mirror that trickles cannot hold
 * the caller, `askOperators` also runs beside it after `hedgeDelayMs`, and again that long after each failure,
 * unless `linkMeter` finds the link saturated.
 */
export async function fetchWithFallback<T>(
  hedgeDelayMs: number, signal: AbortSignal | undefined, readMirror: ReadMirror<T>, askOperators: (signal: AbortSignal) => Promise<T>, linkMeter?: LinkMeter,
): Promise<T> {
  const state: { shouldHedge: boolean; request?: Promise<T> } = { shouldHedge: true };
  const startRequest = (signal: AbortSignal): Promise<T> => (state.request ??= askOperators(signal).finally(() => (state.request = undefined)));
  async function repeatHedge(signal: AbortSignal): Promise<T> {
    for (;;) {
      await waitForTimeout(hedgeDelayMs, signal);
      while (state.shouldHedge && !state.request && linkMeter?.isSaturated(signal)) await waitForTimeout(LINK_RECHECK_INTERVAL_MS, signal);
      try {
        if (state.shouldHedge) return await startRequest(signal);
      } catch (error) {
        if (error instanceof ForkError) throw error; // After any other error, the mirror can still succeed.
      }
    }
  }
  const stopHedging = (): void => void (state.shouldHedge = false);
  return raceTasks<T>(signal, (signal) => [readMirror(signal, stopHedging).then((mirrored) => mirrored ?? startRequest(signal)), repeatHedge(signal)]);
}
