import assert from "node:assert/strict";
import { test } from "node:test";
import { parseNetwork, SUBMISSION_ID_SIZE, VerificationError } from "../dist/protocol/index.js";
import { TranscriptError, verifyEvidence, verifyTranscript } from "../dist/verify/index.js";
import { collectFiles, writeFiles, writeTranscript } from "./support/transcripts.js";
import { readVectors } from "./support/vectors.js";

async function getVerdict(network, directory, options) {
  try {
    return { header_hash: (await verifyTranscript(network, directory, options)).header.header_hash };
  } catch (error) {
    if (error instanceof TranscriptError) return error.failure;
    throw error;
  }
}

for (const [file, threadedClasses] of [
  ["transcripts", [undefined, "submission_issuer", "shuffle_proof", "share_proof", "plaintexts"]],
  ["activation", []],
  ["transition", []],
  ["supermajority/transcripts", []],
  ["key-epochs/transcripts", []],
  ["key-epochs/activation", []],
  ["roster-changes/transcripts", []],
  ["later-release", []],
  ["release-0.2.0/activation", []],
  ["release-0.2.0/operators", []],
  ["release-0.2.0/reserve", []],
  ["format-1/transcripts", [undefined, "submission_issuer", "shuffle_proof", "share_proof"]],
  ["format-1/upgrade", []],
]) {
  const vectors = readVectors(file);
  const network = parseNetwork(vectors.network);
  const testVector = (description, { name, expected }, options) =>
    test(`vectors/${file}.json${description}: ${name}`, async (context) => {
      assert.deepEqual(await getVerdict(network, writeTranscript(context, name, vectors), options), expected);
    });
  for (const vector of vectors.cases) testVector("", vector, { threadCount: 1 });
  for (const vector of vectors.cases.filter(({ name }) => ["both labels under the second key", "supermajority after two changes"].includes(name))) {
    testVector(" on worker threads", vector, { threadCount: 2, rowsPerTask: 1 });
  }

  const countInputs = ({ name }) => Buffer.byteLength(collectFiles(name, vectors)["inputs.bin"], "base64") / SUBMISSION_ID_SIZE;
  for (const failureClass of threadedClasses) {
    const [largest] = vectors.cases.filter(({ expected }) => expected.class === failureClass).sort((left, right) => countInputs(right) - countInputs(left));
    assert.ok(countInputs(largest) > 2, `${largest.name} has no task boundary`);
    testVector(" on worker threads, in ranges of two rows", largest, { threadCount: 2, rowsPerTask: 2 });
  }
}

for (const file of ["evidence", "key-epochs/evidence", "key-epochs/activation-evidence", "format-1/evidence"]) {
  const vectors = readVectors(file);
  const network = parseNetwork(vectors.network);
  for (const { name, input, expected } of vectors.cases) {
    test(`vectors/${file}.json: ${name}`, async (context) => {
      const verdict = verifyEvidence(network, input.evidence, writeFiles(context, input.files ?? {}));
      await (expected ? assert.doesNotReject(verdict) : assert.rejects(verdict, VerificationError));
    });
  }
}
