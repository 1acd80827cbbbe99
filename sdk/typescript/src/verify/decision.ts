// "Decisions" and "Adoption" in docs/spec.md: checks 7 and 8.

import {
  type AdoptedAmendment, type Amendment, amendmentSchema, check, checkEqual, checkRange, computeAmendmentDigest, Configuration, hashMessage, type Hex,
  isStrictlyAscending, list, type Network, selectRoster, signatureSchema, u64, verifyAmendment, verifyQuorum, verifySignature,
} from "../protocol/index.js";
import * as json from "../protocol/json.js";

const sealSchema = json.object({
  round: json.int,
  tips: json.optionalArray(json.object({ label: json.int, hash: json.hex32 })),
  amendments: json.optionalArray(amendmentSchema),
  signature: signatureSchema,
});
type Seal = json.Parsed<typeof sealSchema>;

export const decisionSchema = json.object({
  round: json.int,
  view: json.int,
  value: json.object({ seals: json.optionalArray(sealSchema) }),
  commits: json.optionalArray(signatureSchema),
  early_commits: json.optionalArray(signatureSchema),
});
export type Decision = json.Parsed<typeof decisionSchema>;

/** Requires a valid seal for `round`, and returns its digest. */
function verifySeal(network: Network, round: number, seal: Seal): Hex {
  const { tips, amendments, signature } = seal;
  const name = `the seal of operator ${signature.operator}`;
  checkEqual(`the round of ${name}`, seal.round, round);
  checkRange(`the number of tips in ${name}`, tips.length, 0, 16_384);
  for (const { label } of tips) checkRange(`a label in ${name}`, label, Math.max(1, round - 1), round);
  const sortKeys = tips.map(({ label, hash }) => String(label).padStart(16, "0") + hash);
  check(isStrictlyAscending(sortKeys), `the tips in ${name} are not strictly ascending`);
  checkRange(`the number of amendments in ${name}`, amendments.length, 0, 16);
  checkRange(`the number of amendments with a roster in ${name}`, amendments.filter(({ roster }) => roster).length, 0, 1);
  for (const amendment of amendments) verifyAmendment(network, amendment);
  const tipList = list(tips.map(({ label, hash }) => [u64(label), hash]));
  const digest = hashMessage("seal", u64(round), tipList, list(amendments.map(computeAmendmentDigest)));
  verifySignature(network, { type: "seal", round, slot: 0, digest }, signature);
  return digest;
}

export function verifyDecision(network: Network, round: number, decision: Decision): void {
  const { seals } = decision.value;
  checkEqual("the decision's round", decision.round, round);
  checkRange("the number of seals", seals.length, network.threshold, network.operators.length);
  check(isStrictlyAscending(seals.map((seal) => seal.signature.operator)), "the seals are not strictly ascending by operator");
  const digest = hashMessage("value", list(seals.map((seal) => [u64(seal.signature.operator), verifySeal(network, round, seal)])));
  const isEarly = decision.early_commits.length > 0;
  check(!isEarly || decision.commits.length === 0, "the decision has both commits and early_commits");
  verifyQuorum(network, { type: isEarly ? "early commit" : "commit", round, slot: decision.view, digest }, isEarly ? decision.early_commits : decision.commits);
}

/** Verifies the amendments of the rounds before `round`. */
export function verifyEarlierAmendments(network: Network, amendments: readonly AdoptedAmendment[], round: number): Configuration {
  const configuration = new Configuration(network);
  for (const adopted of amendments) {
    checkRange("the round of an earlier amendment", adopted.round, 1, round - 1);
    verifyAmendment(selectRoster(network, adopted.round), adopted.amendment);
    configuration.append(adopted);
  }
  return configuration;
}

/** Returns the distinct amendments of `decision` in the order of adoption. */
export function sortAmendments(decision: Decision): Amendment[] {
  const decided = decision.value.seals.flatMap((seal) => seal.amendments);
  const byDigest = new Map(decided.map((amendment) => [computeAmendmentDigest(amendment), amendment]));
  return [...byDigest].sort(([left], [right]) => (left < right ? -1 : 1)).map(([, amendment]) => amendment);
}
