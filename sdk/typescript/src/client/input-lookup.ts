// Builds a lookup proof from headers and input lists. Unlike the proofs of the API, a mirror has these too, and no operator can deny them.
import {
  type Configuration, createMerklePath, encodeSubmissionId, getLabel, type Header, type LookupProof, type ProvenStatus,
  type SubmissionId, verifyLookupProof,
} from "../protocol/index.js";
import type { RequestOptions } from "./abort.js";
import { checkHeaderLink } from "./follow.js";

interface InputSource {
  readonly configuration: Configuration;
  getRound(round: number, options: RequestOptions): Promise<Header>;
  getInputIds(header: Header, options: RequestOptions): Promise<SubmissionId[]>;
}

/** Returns undefined if the rounds up to that of the source's configuration do not decide `id`. */
export async function proveFromInputs(source: InputSource, id: SubmissionId, options: RequestOptions): Promise<ProvenStatus | undefined> {
  const { configuration } = source;
  if (!configuration.proof) return undefined;
  const { network } = configuration;
  const { header: latest, amendments } = configuration.proof;
  const label = getLabel(id);
  if (label > (configuration.getSettings(Infinity).final_round || Infinity)) return verifyLookupProof(network, id, { rounds: [{ header: latest }], amendments });
  const absences: LookupProof["rounds"] = [];
  for (let round = label; round <= Math.min(label + 1, latest.round); round++) {
    const header = await source.getRound(round, options);
    checkHeaderLink(absences[0]?.header, header);
    const leaves = selectLeaves(header.input_count === 0 ? [] : await source.getInputIds(header, options), id);
    if (leaves[0]?.submission_id === id) return verifyLookupProof(network, id, { rounds: [{ header, leaves }] });
    absences.push({ header, leaves });
  }
  return absences.length === 2 ? verifyLookupProof(network, id, { rounds: absences }) : undefined;
}

/** Returns the leaf of `id`, or else those of its neighbours. */
function selectLeaves(inputIds: SubmissionId[], id: SubmissionId): LookupProof["rounds"][number]["leaves"] {
  const [target, encodings] = [encodeSubmissionId(id), inputIds.map(encodeSubmissionId)];
  const lowerCount = encodings.filter((encoding) => encoding < target).length;
  const indexes = inputIds[lowerCount] === id ? [lowerCount] : [lowerCount - 1, lowerCount].filter((index) => index in inputIds);
  return indexes.map((index) => ({ index, submission_id: inputIds[index], path: createMerklePath(encodings, index) }));
}
