// "Evidence" in docs/spec-format-1.md.

import { check, decodePoints, type Network } from "../../protocol/index.js";
import { findContent, requireFailure } from "../evidence-files.js";
import { checkMembers } from "../failure.js";
import { splitRange } from "../files.js";
import { checkListEncoding, getRowMajorColumns, readColumn } from "../lists.js";
import { WorkerPool } from "../worker-pool.js";
import { type Share, type Shuffle, verifyShareRecord, verifyShuffleRecord } from "./cascade.js";
import { openShare, SEGMENT_ROW_COUNT, verifyShareSegment } from "./decryption.js";
import { verifyShuffleProofs } from "./shuffle-proof.js";

interface Evidence {
  round: number;
  operator: number;
  shuffle?: Shuffle;
  share?: Share;
}

export async function verifyBadShuffle(network: Network, { round, operator, shuffle }: Evidence, directory: string): Promise<void> {
  check(shuffle !== undefined, "evidence.shuffle is missing");
  const { stage } = shuffle;
  verifyShuffleRecord(network, shuffle);
  checkMembers(stage, { round, operator });
  const [inputList, outputList, proof] = [stage.input_list, stage.output_list, shuffle.proof].map((hash) => findContent(directory, hash));
  await requireFailure("the shuffle proof", () => {
    for (const list of [inputList, outputList]) checkListEncoding(list, stage.row_count);
    return verifyShuffleProofs(network, getRowMajorColumns(inputList), [{ stage, outputList, proof }], new WorkerPool(1));
  });
}

export async function verifyBadShare(network: Network, { round, operator, share }: Evidence, directory: string): Promise<void> {
  check(share !== undefined, "evidence.share is missing");
  verifyShareRecord(network, share);
  checkMembers(share, { round, operator });
  const [list, file] = [share.list, share.file].map((hash) => findContent(directory, hash));
  const ranges = [...splitRange(share.row_count, SEGMENT_ROW_COUNT)];
  await requireFailure("the share", () => {
    checkListEncoding(list, share.row_count);
    const source = openShare(network, share, file);
    for (const range of ranges) verifyShareSegment(network.network_id, source, decodePoints(readColumn(getRowMajorColumns(list)[0], range)), range);
  });
}
