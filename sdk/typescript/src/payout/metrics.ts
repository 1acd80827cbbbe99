// The metrics of docs/payouts.md, in the text format of Prometheus.
import { getCutoffTime, getOpenRound, type Header, type Network } from "../protocol/index.js";
import { type Checkpoint, getLastRound } from "./checkpoint.js";

const CHARGE_BUCKET_SECONDS = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, Infinity];

/** Each key of `samples` follows the metric's name. */
function formatMetric(type: string, name: string, help: string, samples: Record<string, number>): string {
  const metric = `petrel_payout_${name}`;
  const lines = Object.entries(samples).map(([suffix, value]) => `${metric}${suffix} ${value}\n`);
  return `# HELP ${metric} ${help}\n# TYPE ${metric} ${type}\n${lines.join("")}`;
}

/** Returns no text for a `value` that is not known. */
export function formatGauge(name: string, help: string, value: number | undefined): string {
  return value === undefined ? "" : formatMetric("gauge", name, help, { "": value });
}

/** The durations of the calls that add a charge. */
export class ChargeHistogram {
  readonly #buckets = CHARGE_BUCKET_SECONDS.map((maxSeconds) => ({ maxSeconds, count: 0 }));
  #totalSeconds = 0;
  #count = 0;

  async measureCall(call: () => Promise<void>): Promise<void> {
    const start = performance.now();
    try {
      await call();
    } finally {
      const seconds = (performance.now() - start) / 1000;
      for (const bucket of this.#buckets) if (seconds <= bucket.maxSeconds) bucket.count++;
      this.#totalSeconds += seconds;
      this.#count++;
    }
  }

  formatMetrics(): string {
    const buckets = this.#buckets.map(({ maxSeconds, count }) =>
      [`_bucket{le="${maxSeconds === Infinity ? "+Inf" : maxSeconds}"}`, count]);
    const samples = { ...Object.fromEntries(buckets), _sum: this.#totalSeconds, _count: this.#count };
    const help = "Duration of the calls of addCharge, whatever their result.";
    return formatMetric("histogram", "charge_duration_seconds", help, samples);
  }
}

/** The progress of a worker. Pass it as the option `metrics` of runPayoutLoop. */
export class PayoutMetrics {
  #position: { network: Network; lastRound: number } | undefined;
  #settlementSeconds: number | undefined;

  /** The loop calls it with the checkpoint that it has loaded. */
  setPosition(network: Network, checkpoint: Checkpoint): void {
    this.#position = { network, lastRound: getLastRound(checkpoint, network.network_id) };
  }

  /** The loop calls it after the commit of a round. */
  recordSettlement(network: Network, { round }: Header): void {
    this.#position = { network, lastRound: round };
    this.#settlementSeconds = (Date.now() - getCutoffTime(network, round)) / 1000;
  }

  /** Returns lines for a /metrics page. It counts the rounds by the local clock, so a stalled network shows too. */
  formatMetrics(): string {
    const position = this.#position;
    const roundCount = position && Math.max(getOpenRound(position.network, Date.now()) - 1 - position.lastRound, 0);
    const behindHelp = "Rounds whose cutoff has passed and that the worker has not seen settled.";
    const delayHelp = "Time from the cutoff to the commit of the last round that this worker has settled.";
    return (
      formatGauge("rounds_behind", behindHelp, roundCount) +
      formatGauge("cutoff_to_settlement_seconds", delayHelp, this.#settlementSeconds)
    );
  }
}
