import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { SODIUM_GROUP } from "../dist/node/sodium-group.js";
import * as protocol from "../dist/protocol/index.js";
import { splitReceiptText } from "../dist/protocol/receipt-text.js";
import { readVectors } from "./support/vectors.js";

/** Reports whether `verify` succeeds. Any error except a VerificationError fails the test. */
function isAccepted(verify) {
  try {
    verify();
    return true;
  } catch (error) {
    if (error instanceof protocol.VerificationError) return false;
    throw error;
  }
}

const evaluators = {
  networks: (network, input) => isAccepted(() => protocol.parseNetwork({ ...network, ...input })),
  receipts: (network, input) => isAccepted(() => protocol.verifyReceipt(network, input)),
  submissions(network, input) {
    const bytes = Buffer.from(input ?? "", "base64");
    const isProofValid = (group) => isAccepted(() => protocol.verifySubmissionProof(network, protocol.splitSubmission(bytes), group));
    assert.equal(isProofValid(SODIUM_GROUP), isProofValid());
    if (!isProofValid()) return { code: "invalid_submission" };
    const submission = protocol.splitSubmission(bytes);
    if (!isAccepted(() => protocol.verifySubmissionIssuer(network, network.issuers, submission))) return { code: "unauthorized" };
    return { submission_id: protocol.computeSubmissionId(network, submission) };
  },
  lookups(network, input) {
    const verifyProof = () => protocol.verifyLookupProof(network, input.submission_id, input.proof);
    const { status, round } = isAccepted(verifyProof) ? verifyProof() : { status: "invalid" };
    return round === undefined ? { status } : { status, round };
  },
};

function evaluateChain(file, { known, rosters, header, receipt, lookup }) {
  try {
    const network = protocol.extendRosters(protocol.extendRosters(file, known), rosters);
    if (header) protocol.verifyHeader(network, header);
    if (receipt) protocol.verifyReceipt(network, receipt);
    if (lookup) protocol.verifyLookupProof(network, lookup.submission_id, lookup.proof);
    return "valid";
  } catch (error) {
    if (!(error instanceof protocol.VerificationError)) throw error;
    return error instanceof protocol.RosterForkError ? "fork" : "invalid";
  }
}

const laterFileNames = ["supermajority/networks", "supermajority/receipts", "key-epochs/networks", "roster-changes/chains"];
for (const fileName of [...Object.keys(evaluators), ...laterFileNames]) {
  const evaluate = { ...evaluators, chains: evaluateChain }[fileName.split("/").at(-1)];
  describe(`vectors/${fileName}.json`, () => {
    const vectors = readVectors(fileName);
    const network = protocol.parseNetwork(vectors.network);
    for (const { name, input, expected } of vectors.cases) test(name, () => assert.deepEqual(evaluate(network, input), expected));
  });
}

test("libsodium and the portable group accept the same encodings, and agree on the identity", () => {
  const fieldOrder = Buffer.from(`ed${"ff".repeat(30)}7f`, "hex");
  for (const base of [protocol.G.toBytes(), new Uint8Array(32), fieldOrder]) {
    for (let bit = 0; bit <= 256; bit++) {
      const encoding = Uint8Array.from(base, (byte, index) => (index === bit >> 3 ? byte ^ (1 << bit % 8) : byte));
      assert.equal(isAccepted(() => SODIUM_GROUP.decodePoints(encoding)), isAccepted(() => protocol.decodePoints(encoding)), `bit ${bit}`);
    }
  }
  const [identity] = SODIUM_GROUP.decodePoints(new Uint8Array(32));
  assert.ok(SODIUM_GROUP.G.multiplyUnsafe(0n).equals(identity.add(identity.multiplyUnsafe(5n))));
});

describe("splitReceiptText", () => {
  const receipt = readVectors("receipts").cases.find(({ expected }) => expected).input;
  const [line, indented] = [0, 2].map((indent) => JSON.stringify(receipt, null, indent));
  const listKinds = (text) => Array.from(splitReceiptText(text), ({ kind }) => kind).join(" ");

  test("finds the items of each form", () => {
    for (const [text, expected] of [
      [`\ufeff ${receipt.submission_id.toUpperCase()}\r\n\r\n"${receipt.submission_id}", receipt for ${receipt.submission_id}.`, "id id id"],
      [`${line}${line}\r\n${indented},\n${indented}\n`, "receipt receipt receipt receipt"],
      [`[\n${line},\n${line}\n]\n${line}`, "receipt receipt receipt"],
      [`[${line},${line.slice(0, 99)}`, "receipt incomplete"],
      [JSON.stringify({ results: [{ receipt }, { problem: { code: "expired" } }] }), "receipt problem"],
      [`{"results":[{"receipt":${line}},{"rec`, "receipt incomplete"],
      [`hello\n${receipt.submission_id.slice(0, -1)}\n{}\n${line}`, "unrecognized malformed_id unrecognized receipt"],
      ["[".repeat(1_000_000), "incomplete"],
      [" \n", ""],
    ]) {
      assert.equal(listKinds(text), expected, text.slice(0, 200));
    }
  });

  test("keeps the receipt after one that is truncated at any index", () => {
    for (const text of [line, indented]) {
      for (let length = 1; length < text.length; length++) assert.equal(listKinds(`${text.slice(0, length)}\n${text}`), "incomplete receipt");
    }
  });

  test("reports a receipt without its start, or without both ends, as one incomplete item", () => {
    for (const text of [line, indented]) {
      for (let start = 1; start < text.length - 20; start++) {
        assert.equal(listKinds(text.slice(start)), "incomplete", `start ${start}`);
        assert.equal(listKinds(text.slice(start, start + 300)), "incomplete", `start ${start}`);
        assert.equal(listKinds(`${text}\n${receipt.submission_id}\n${text.slice(start)}\n${text}`), "receipt id incomplete receipt", `start ${start}`);
      }
    }
    assert.equal(listKinds(`${line.slice(0, 99)}\n${line.slice(0, 99)}`), "incomplete incomplete");
    assert.equal(listKinds(`"submission_id": "${receipt.submission_id}",`), "id");
  });

  test("restores items that were wrapped at any width, or quoted", () => {
    const expected = { kind: "receipt", value: receipt };
    for (const text of [line, indented, `[${line}]`, `{"results":[{"receipt":${line}}]}`]) {
      for (let width = 20; width <= 100; width++) {
        for (const [prefix, lineBreak] of [["", "\n"], ["> > ", " \r\n"], ["", "=\r\n"]]) {
          const wrapped = text.match(new RegExp(`.{1,${width}}`, "g")).map((part) => prefix + part.trim()).join(lineBreak);
          assert.deepEqual([...splitReceiptText(`${wrapped}\n${wrapped}`)], [expected, expected], wrapped);
        }
      }
    }
    for (const text of [`"${line}"`, ["```json", line, "```"].join("\n"), JSON.stringify(line), `"${line.replaceAll('"', '""')}"`, line.replace(/"(.*?)"/g, "“$1”"), indented.replaceAll(" ", "\u00a0")]) {
      assert.deepEqual([...splitReceiptText(text)], [expected], text);
    }
    const id = receipt.submission_id;
    for (let index = id.length - 64; index < id.length; index++) {
      assert.deepEqual([...splitReceiptText(`> ${id.slice(0, index)}\r\n> ${id.slice(index)}`)], [{ kind: "id", id }]);
    }
    assert.equal(listKinds(`${id.slice(0, -1)}\n${id}`), "malformed_id id");
  });

  test("joins an ID that wraps onto an indented line", () => {
    const id = receipt.submission_id;
    for (let index = id.length - 64; index < id.length; index++) {
      for (const gap of ["\n    ", "  \r\n\t", "\n>   ", "\n\u00a0\u00a0"]) {
        assert.deepEqual([...splitReceiptText(`- ${id.slice(0, index)}${gap}${id.slice(index)}`)], [{ kind: "id", id }]);
      }
    }
  });

  test("gives an ID with one typing error at any index its own item", () => {
    const id = receipt.submission_id;
    for (let index = 0; index < id.length; index++) {
      for (const replacement of ["", "O", "é", " ", ".", "–", "\n  ", id[index].repeat(2), `${id[index]} `]) {
        const mistyped = id.slice(0, index) + replacement + id.slice(index + 1);
        const texts = [
          `My withdrawals ${id} and ${mistyped} have not arrived`, `${mistyped}, ${id}`, `${mistyped}\n${mistyped}`,
          JSON.stringify([id, mistyped]),
        ];
        for (const text of texts) assert.equal(listKinds(text).match(/id\b/g)?.length, 2, text);
      }
    }
    assert.equal(listKinds(JSON.stringify({ ids: [id, id.slice(0, -1)], root: "a".repeat(64) })), "id malformed_id");
    assert.equal(listKinds(`${id} ${id.slice(0, 14)}… ${id.slice(-64)}`), "id malformed_id malformed_id");
  });

  test("takes no date, telephone number or UUID for an ID", () => {
    const prose = "On 2027-01-10 12:30, 10-12 Feb 2027, call 030-123456789 about 123e4567-e89b-12d3-8456-4266a4174000";
    assert.equal(listKinds(`${prose} and ${receipt.submission_id}`), "id");
  });

  test("takes linear time on repetitive text", () => {
    const startTime = process.cpuUsage();
    for (const unit of ["{\n", '["1-', '[{"a":', '{"results":[', "> ", " ", "\n", "1-a\n", "0", "1 ", "1-a ", '{"label"']) listKinds(unit.repeat(20_000));
    assert.ok(process.cpuUsage(startTime).user < 10e6);
  });
});

test("an amendment invalidates the issuers only in a network of release 0.1.0", () => {
  const network = protocol.parseNetwork(readVectors("networks").network);
  for (const change of [{ add_issuers: ["01".padEnd(64, "0")] }, { revoke_issuers: network.issuers }]) {
    const amendment = protocol.amendmentSchema.parse({ version: 1, expiry_round: 9, ...change }, "amendment");
    const isAdopted = (prefix) => new protocol.Configuration({ ...network, ceremony_id: prefix.padEnd(64, "0") }).tryAdopt(1, amendment);
    assert.deepEqual([isAdopted(""), isAdopted(Buffer.from("petrel/2").toString("hex"))], [true, false]);
  }
});
