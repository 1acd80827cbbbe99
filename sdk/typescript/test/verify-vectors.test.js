import assert from "node:assert/strict";
import { test } from "node:test";
import { parseNetwork, SUBMISSION_ID_SIZE, VerificationError } from "../dist/protocol/index.js";
import { TranscriptError, verifyEvidence, verifyTranscript } from "../dist/verify/index.js";
import { collectFiles, transcriptVectors, writeFiles, writeTranscript } from "./support/transcripts.js";
import { readVectors } from "./support/vectors.js";

const network = parseNetwork(transcriptVectors.network);

async function getVerdict(directory, options, trustedNetwork = network) {
  try {
    return { header_hash: (await verifyTranscript(trustedNetwork, directory, options)).header.header_hash };
  } catch (error) {
    if (error instanceof TranscriptError) return error.failure;
    throw error;
  }
}

for (const { name, expected } of transcriptVectors.cases) {
  test(`vectors/format-1/transcripts.json: ${name}`, async (context) => {
    assert.deepEqual(await getVerdict(writeTranscript(context, name), { threadCount: 1 }), expected);
  });
}

const activationVectors = readVectors("format-1/activation");

for (const { name, input, expected } of activationVectors.cases) {
  test(`vectors/format-1/activation.json: ${name}`, async (context) => {
    assert.deepEqual(await getVerdict(writeFiles(context, input.files), { threadCount: 1 }, parseNetwork(activationVectors.network)), expected);
  });
}

const countInputs = ({ name }) => Buffer.byteLength(collectFiles(name)["inputs.bin"], "base64") / SUBMISSION_ID_SIZE;

for (const failureClass of [undefined, "submission_issuer", "shuffle_proof", "share_proof"]) {
  const { name, expected } = transcriptVectors.cases.find((vector) => vector.expected.class === failureClass && countInputs(vector) > 2);
  test(`on worker threads, in ranges of two rows: ${name}`, async (context) => {
    assert.deepEqual(await getVerdict(writeTranscript(context, name), { threadCount: 2, rowsPerTask: 2 }), expected);
  });
}

const evidenceVectors = readVectors("format-1/evidence");
const evidenceNetwork = parseNetwork(evidenceVectors.network);

for (const { name, input, expected } of evidenceVectors.cases) {
  test(`vectors/format-1/evidence.json: ${name}`, async (context) => {
    const verdict = verifyEvidence(evidenceNetwork, input.evidence, writeFiles(context, input.files ?? {}));
    await (expected ? assert.doesNotReject(verdict) : assert.rejects(verdict, VerificationError));
  });
}
