// Converts between outputs and the packed payloads of a range.
import { concatBytes } from "@noble/hashes/utils.js";
import { type Output, RANGE_SIZE, type RoundRange } from "../client/follow.js";
import { type Header, PAYLOAD_SIZE, splitBytes } from "../protocol/index.js";

export type OutputRange = Omit<RoundRange, "inputIds">;
/** The members of a header that identify its outputs. */
export type RoundIdentity = Pick<Header, "network_id" | "round" | "header_hash">;

export function* splitIntoBatches<T>(items: T[], batchSize = RANGE_SIZE): Generator<T[]> {
  for (let start = 0; start < items.length; start += batchSize) yield items.slice(start, start + batchSize);
}

export function splitInHalf<T>(items: T[]): T[][] {
  return [...splitIntoBatches(items, Math.ceil(items.length / 2))];
}

/** `outputs` are all of one round, in order. */
export function* packOutputs(outputs: Output[]): Generator<OutputRange> {
  for (const batch of splitIntoBatches(outputs)) {
    yield { firstIndex: batch[0].index, payloads: concatBytes(...batch.map(({ payload }) => payload)) };
  }
}

/** Each payload is a copy, so that a wallet can read its `buffer`. */
export function unpackOutputs(header: RoundIdentity, { firstIndex, payloads }: OutputRange): Output[] {
  const { network_id, round, header_hash: headerHash } = header;
  return splitBytes(payloads, PAYLOAD_SIZE).map((payload, offset) => {
    const index = firstIndex + offset;
    return { id: `${network_id}:${round}:${index}`, round, index, payload: new Uint8Array(payload), headerHash };
  });
}
