// "Verification" in docs/spec-format-1.md: checks 16 to 23.

import { getInputColumns } from "../lists.js";
import type { FileAuthors } from "../manifest.js";
import type { Mix } from "../mix.js";
import type { WorkerPool } from "../worker-pool.js";
import { getListName, getProofName, getShareName, type Share, type Shuffle, verifyCascadeRecords } from "./cascade.js";
import { decryptList } from "./decryption.js";
import { verifyShuffleProofs } from "./shuffle-proof.js";

export function openCascade(shuffles: Shuffle[], shares: Share[]): Mix<WorkerPool> {
  return {
    shufflers: shuffles.map(({ stage }) => stage.operator),
    decrypters: shares.map(({ operator }) => operator),
    listFileAuthors() {
      const authors: FileAuthors = new Map(shares.map(({ operator }) => [getShareName(operator), { operator }]));
      shuffles.forEach(({ stage }, index) => {
        const author = { position: index + 1, operator: stage.operator };
        authors.set(getListName(author.position), author).set(getProofName(author.position), author);
      });
      return authors;
    },
    async verify(round, pool, rowsPerTask) {
      const { network, header, files, onProgress } = round;
      const cascade = { ...round, shuffles, shares };
      await verifyCascadeRecords(cascade);
      if (header.input_count === 0) return [];
      onProgress?.(`checking ${shuffles.length} shuffle proofs`);
      const chain = shuffles.map(({ stage }) => ({ stage, outputList: files[getListName(stage.position)], proof: files[getProofName(stage.position)] }));
      await verifyShuffleProofs(network, getInputColumns(files["submissions.bin"]), chain, pool, rowsPerTask);
      onProgress?.(`checking ${shares.length} decryption shares`);
      return decryptList(cascade, pool);
    },
  };
}
