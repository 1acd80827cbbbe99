// The text form and the 40-byte form of a submission ID.

import { type Hex, MAX_INTEGER } from "./bytes.js";
import * as json from "./json.js";

/** A submission ID in canonical text form, `LABEL-HASH`. */
export type SubmissionId = string;

export const SUBMISSION_ID_SIZE = 40;

export const submissionIdSchema = json.primitive<SubmissionId>("a round number, a hyphen and 32 bytes in hexadecimal", (value) => {
  const match = typeof value === "string" ? /^(\d{1,16})-(.*)$/.exec(value.trim()) : null;
  const label = Number(match?.[1]);
  const hash = json.normalizeHex(match?.[2], 32);
  return hash !== undefined && label >= 1 && label <= MAX_INTEGER ? `${label}-${hash}` : undefined;
});

/** Returns the canonical form of an ID as a user typed it. Throws a VerificationError. */
export function parseSubmissionId(text: unknown): SubmissionId {
  return submissionIdSchema.parse(text, "the submission ID");
}

export function getLabel(id: SubmissionId): number {
  return Number.parseInt(id, 10);
}

/** Returns the 40 bytes by which IDs are ordered and hashed. */
export function encodeSubmissionId(id: SubmissionId): Hex {
  return getLabel(id).toString(16).padStart(16, "0") + id.slice(-64);
}

/** The inverse of encodeSubmissionId. */
export function decodeSubmissionId(encoding: Hex): SubmissionId {
  return `${Number.parseInt(encoding.slice(0, 16), 16)}-${encoding.slice(16)}`;
}
