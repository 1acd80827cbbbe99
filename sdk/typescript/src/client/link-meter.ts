// Tells a slow downlink from a slow source. Where the link is the limit, another copy of a download only delays the first.
import { raceTasks, waitForTimeout } from "./abort.js";
import { fetchBody, getReceivedSize, MIN_BYTES_PER_SECOND } from "./http.js";

export const LINK_RECHECK_INTERVAL_MS = 250;
/** How long a probe waits for a quorum of responses to begin. */
const PROBE_START_TIMEOUT_MS = 5000;
const PROBE_DURATION_MS = 2000;
const SAMPLE_DURATION_MS = 5000;

/** Returns a function for the rate of all responses since this call, in bytes per second. */
function startRateSample(): () => number {
  const [startSize, startTime] = [getReceivedSize(), performance.now()];
  return () => (1000 * (getReceivedSize() - startSize)) / (performance.now() - startTime);
}

/**
 * Measures the link's capacity while a quorum of operators, and thus an honest one, is sending. The link is saturated
 * while this process receives at half of that rate or more. So a faulty source delays a hedge by at most the
 * time that `maxSize` bytes take at half the capacity. Create the meter when the download starts.
 */
export class LinkMeter {
  readonly #endSize: number;
  #getRate = startRateSample();
  #state: "idle" | "measuring" | "unsaturated" = "idle";

  /** `probeUrls` has one URL for each operator, of a file that is a large part of the download. */
  constructor(
    private readonly probeUrls: readonly string[],
    private readonly quorum: number,
    maxSize: number,
  ) {
    this.#endSize = getReceivedSize() + maxSize;
  }

  /** Call this repeatedly once a hedge is due, and start the hedge when it returns false. `signal` ends the measurement. */
  isSaturated(signal: AbortSignal): boolean {
    if (this.#state === "idle" && this.#getRate() >= MIN_BYTES_PER_SECOND && getReceivedSize() < this.#endSize) {
      this.#state = "measuring";
      void this.#waitForSpareCapacity(signal).catch(() => undefined).then(() => (this.#state = "unsaturated"));
    }
    if (this.#state === "measuring") return true;
    [this.#state, this.#getRate] = ["idle", startRateSample()];
    return false;
  }

  async #waitForSpareCapacity(signal: AbortSignal): Promise<void> {
    let rate = this.#getRate();
    const capacity = await this.#measureCapacity(signal);
    while (2 * rate >= capacity && getReceivedSize() < this.#endSize) {
      const getRate = startRateSample();
      await waitForTimeout(SAMPLE_DURATION_MS, signal);
      rate = getRate();
    }
  }

  /** Returns Infinity unless a quorum of responses lasts for the whole probe. */
  #measureCapacity(signal: AbortSignal): Promise<number> {
    const { probeUrls, quorum } = this;
    const maxSize = this.#endSize - getReceivedSize();
    const activeUrls = new Set<string>();
    let startSample: () => void;
    async function measureRate(signal: AbortSignal): Promise<number> {
      await waitForTimeout(PROBE_START_TIMEOUT_MS, signal, (endWait) => (startSample = endWait));
      const [getRate, initialUrls] = [startRateSample(), [...activeUrls]];
      if (initialUrls.length >= quorum) await waitForTimeout(PROBE_DURATION_MS, signal);
      return initialUrls.filter((url) => activeUrls.has(url)).length >= quorum ? getRate() : Infinity;
    }
    async function readResponse(url: string, signal: AbortSignal): Promise<number> {
      const writeChunk = (): void => {
        if (activeUrls.add(url).size >= quorum) startSample();
      };
      await fetchBody(url, { signal, maxSize, writeChunk }).finally(() => activeUrls.delete(url));
      return Infinity;
    }
    return raceTasks(signal, (signal) => [measureRate(signal), Promise.any(probeUrls.map((url) => readResponse(url, signal)))]);
  }
}
