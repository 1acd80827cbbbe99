// What the checks from 16 on, which differ between the transcript formats, share with the earlier ones.

import { check, checkRange, type Header, type Network } from "../protocol/index.js";
import { runCheck } from "./failure.js";
import type { FileAuthors, ListedFiles } from "./manifest.js";

/** The results of checks 1 to 15. */
export interface CheckedRound {
  network: Network;
  publisher: number;
  header: Header;
  files: ListedFiles;
  onProgress?: (description: string) => void;
}

/** The records that lead from the inputs to the outputs. None is verified until `verify` has resolved. */
export interface Mix<Pool> {
  shufflers: number[];
  decrypters: number[];
  listFileAuthors(publisher: number): FileAuthors;
  /** Returns the payloads in the order of the last list. */
  verify(round: CheckedRound, pool: Pool, rowsPerTask?: number): Promise<Uint8Array[]>;
}

/** Checks 17 to 19. The callbacks take the position of a stage. */
export async function verifyChain(
  { network, publisher }: CheckedRound, shufflers: readonly number[], verifyStage: (position: number) => void, verifyLink: (position: number) => void,
): Promise<void> {
  const authors = shufflers.map((operator, index) => ({ position: index + 1, operator }));
  for (const author of authors) await runCheck({ class: "shuffle_record", ...author }, () => verifyStage(author.position));
  for (const author of authors) {
    await runCheck({ class: "chain_link", ...author }, () => verifyLink(author.position));
    const isFirstShuffle = shufflers.indexOf(author.operator) === author.position - 1;
    await runCheck({ class: "shuffler_count", ...author }, () => check(isFirstShuffle, "the operator has an earlier shuffle in the chain"));
  }
  await runCheck({ class: "shuffler_count", operator: publisher }, () =>
    checkRange("the number of shuffles", shufflers.length, network.threshold, network.operators.length),
  );
}
