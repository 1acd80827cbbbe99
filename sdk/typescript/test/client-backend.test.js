import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { inspect } from "node:util";
import { ed25519, ed25519ph } from "@noble/curves/ed25519.js";
import { fetchNetwork, Issuer, parseIssuerKey, parseNetwork } from "../dist/index.js";
import { NativeIssuer, ThreadedIssuer } from "../dist/node/index.js";
import { splitSubmission, verifySubmissionIssuer } from "../dist/protocol/index.js";
import { petrelPath } from "./support/cluster.js";
import { advanceClock, createTemporaryDirectory, editResponse, encodePayload, holdRequest, startNetwork } from "./support/network.js";
import { runVerifier } from "./support/transcripts.js";

const authorizers = {
  "Client.authorize": (client, key) => async (unsigned) => (await client.findNetwork(client.network.network_id)).authorize(unsigned, key),
  Issuer: (client, key) => (unsigned) => new Issuer(client, key).authorize(unsigned),
  ThreadedIssuer(client, key) {
    const issuer = new ThreadedIssuer(client, key, { threadCount: 1 });
    return (unsigned) => issuer.authorize(unsigned);
  },
  NativeIssuer(client, key) {
    const issuer = new NativeIssuer(client, key, { executable: petrelPath });
    return (unsigned) => issuer.authorize(unsigned);
  },
};

for (const [name, createAuthorizer] of Object.entries(authorizers)) {
  test(`${name} signs only with a key that is an issuer at the label`, async (t) => {
    const net = await startNetwork(t, 3);
    const client = net.createClient();
    const addedKey = randomBytes(32);
    const addedPublicKey = Buffer.from(ed25519.getPublicKey(addedKey)).toString("hex");
    const [authorizeWithOriginal, authorizeWithAdded] = [net.issuerKey, addedKey].map((key) => createAuthorizer(client, key));
    const encryptPayload = () => client.encrypt(encodePayload("a"));
    await client.submit(await authorizeWithOriginal(encryptPayload()));
    await assert.rejects(authorizeWithOriginal(encryptPayload().fill(0, 425, 457)), { name: "VerificationError", message: name === "NativeIssuer" ? /invalid submission.*proof/ : /E1/ });
    await assert.rejects(authorizeWithOriginal(client.encrypt(encodePayload("a"), 3)), /label is 3, expected 0 to 2/);
    await assert.rejects(authorizeWithAdded(encryptPayload()), { name: "VerificationError", message: /not an issuer of this network at label 1/ });

    await net.publishRound([], [{ add_issuers: [addedPublicKey], revoke_issuers: net.network.issuers }]);
    advanceClock(t, net, 3);
    verifySubmissionIssuer(net.network, [addedPublicKey], splitSubmission(await authorizeWithAdded(encryptPayload())));
    await assert.rejects(authorizeWithOriginal(encryptPayload()), /not an issuer of this network at label 4/);
  });
}

for (const name of ["Issuer", "ThreadedIssuer"]) {
  test(`${name} takes an asynchronous signer, and refuses its invalid signatures`, async (t) => {
    const net = await startNetwork(t, 3);
    const client = net.createClient();
    const signer = { publicKey: ed25519.getPublicKey(net.issuerKey), sign: async (message) => ed25519.sign(message, net.issuerKey).buffer };
    const authorize = authorizers[name](client, signer);
    const unsigned = client.encrypt(encodePayload("a"));
    assert.deepEqual(await authorize(unsigned), client.authorize(unsigned, net.issuerKey));
    for (const sign of [(message) => ed25519ph.sign(message, net.issuerKey), (message) => ed25519.sign(message, randomBytes(32)), () => new Uint8Array(71)]) {
      signer.sign = sign;
      await assert.rejects(authorize(unsigned), /the signer returned \d+ bytes that are not an Ed25519 signature/);
    }
  });
}

test("NativeIssuer gives each concurrent call its own result, and replaces a process that has died", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const executable = join(await createTemporaryDirectory(t), "petrel");
  const script = `#!/bin/sh\n[ -e $0.failed ] && exec ${petrelPath} "$@"\ntouch $0.failed; head -c 1 >/dev/null; kill -KILL $$`;
  await writeFile(executable, script, { mode: 0o755 });
  const issuer = new NativeIssuer(client, net.issuerKey, { executable });
  const submissions = ["a", "b", "c", "d", "e"].map((text) => client.encrypt(encodePayload(text)));
  await assert.rejects(issuer.authorize(submissions[0]), { name: "LocalError", message: /SIGKILL/ });
  const expected = submissions.map((unsigned) => client.authorize(unsigned, net.issuerKey));
  submissions[3][400]++;
  expected[3] = "VerificationError";
  const indexes = Array.from({ length: 3000 }, (_, index) => (index % 601 === 0 ? 3 : index % 3));
  const results = await Promise.allSettled(indexes.map((index) => issuer.authorize(submissions[index])));
  assert.deepEqual(results.map(({ value, reason }) => value ?? reason.name), indexes.map((index) => expected[index]));
});

test("no error repeats a key, whichever argument carried it", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient();
  const digits = "fedcba98".repeat(8);
  const assertNoKey = (value) => assert.doesNotMatch(inspect(value, { depth: Infinity }), /fedcba98/i);
  const damagedStore = { getRecord: async () => "" };
  for (const text of [`petrel-issuer-key-v1:${digits}\n`, `petrel-share-key-v1:${digits.slice(1)}`, digits]) {
    for (const call of [
      () => parseNetwork(text),
      () => parseNetwork({ [text]: 1 }),
      () => parseIssuerKey(`${text}0`),
      () => fetchNetwork(text, net.network.network_id),
      () => fetchNetwork(`${net.directUrls[0]}/v1/network`, text),
      () => client.authorize(client.encrypt(encodePayload("a")), text),
      () => client.authorize(text, net.issuerKey),
      () => client.authorize(client.encrypt(encodePayload("a")), net.issuerKey, text),
      () => client.encrypt(text),
      () => client.encrypt(encodePayload("a"), text),
      () => client.encryptOnce(damagedStore, text, encodePayload("a")),
      () => client.lookup({ networkId: text, id: text }),
      () => client.getRound(text),
      () => client.followOutputs({ after: text }).next(),
      () => new Issuer(client, text),
      () => new NativeIssuer(client, text, { executable: petrelPath }),
    ]) {
      await assert.rejects(async () => call(), (error) => !assertNoKey(error), String(call));
    }
  }
  const text = `petrel-issuer-key-v1:${digits}`;
  for (const result of await Promise.all([[text], ["--round", text], ["--transcript", digits], ["--round", "1"]].map((flags) => runVerifier(flags, { PETREL_NETWORK: text })))) {
    assert.match(result.stderr, /\[redacted\]/);
    assertNoKey(result);
  }
});

test("concurrent submissions share requests, and each gets its own result", async (t) => {
  const net = await startNetwork(t);
  const client = net.createClient();
  const submissions = [net.createSubmission("a"), client.encrypt(encodePayload("unsigned")), net.createSubmission("b")];
  net.setFault(editResponse(({ results }) => results.reverse()), [1]);
  net.setFault(editResponse(({ results }) => results.pop()), [2]);
  const controller = new AbortController();
  const aborted = client.submit(net.createSubmission("aborted"), { signal: controller.signal });
  const results = Promise.allSettled([...submissions.map((submission) => client.submit(submission)), aborted]);
  controller.abort();
  assert.deepEqual(
    (await results).map(({ value, reason }) => value?.submission_id ?? reason.code),
    [client.getSubmissionId(submissions[0]), "unauthorized", client.getSubmissionId(submissions[2]), DOMException.ABORT_ERR],
  );
  assert.deepEqual(net.countRequests(), [1, 1, 1, 1, 1]);
  assert.equal((await net.publishRound()).input_count, 2);
});

test("hedging has a budget when all operators are slow, and still leaves a frozen one", async (t) => {
  const net = await startNetwork(t, 9);
  const submission = net.createSubmission("a");
  const submitCopies = (client) => Promise.all(Array.from({ length: 600 }, () => client.submit(submission, { signal: AbortSignal.timeout(19_000) })));
  // No operator answers for 40 hedge delays.
  let sentCount = 0;
  const sentBeforeAnswers = waitForDelay(2000).then(() => sentCount);
  net.setFault(({ path, body, forward }) => {
    sentCount += path.endsWith("batch") ? String(body).split("\n").length : 1;
    return sentBeforeAnswers.then(() => forward());
  });
  await submitCopies(net.createClient({ hedgeDelayMs: 50 }));
  assert.ok((await sentBeforeAnswers) <= 600 + 4 * 8, `${await sentBeforeAnswers} submissions were sent`);

  net.setFault(undefined);
  net.setFault(holdRequest, [1]);
  await submitCopies(net.createClient({ hedgeDelayMs: 50 })); // The timeout is below the stall timeout.
});

test("awaiting_submissions is explained with both counts, alone and in a batch", async (t) => {
  const net = await startNetwork(t, 3);
  const client = net.createClient({ retryTimeoutMs: 500 });
  const problem = { status: 429, code: "overloaded", reason: "awaiting_submissions", submission_count: 7, min_round_size: 100, retry_after_seconds: 1 };
  const refuseSubmissions = ({ path }) =>
    path.endsWith("batch")
      ? Response.json({ results: [{ problem }, { problem }] })
      : Response.json(problem, { status: 429, headers: { "Content-Type": "application/problem+json" } });
  const submission = net.createSubmission("a");
  const expected = { code: "overloaded", reason: "awaiting_submissions", submissionCount: 7, minRoundSize: 100, message: /has 7 of the 100 submissions.*same bytes/ };
  const assertRefusal = () => assert.rejects(client.submit(submission), expected);
  net.setFault(refuseSubmissions);
  await assertRefusal();
  await Promise.all([assertRefusal(), assertRefusal()]);

  net.setFault(undefined, [2]);
  await client.submit(submission);
  await client.submit(submission);
  assert.deepEqual(net.countRequests(), [4, 4, 2], "the refusal does not mark operator 1 as failed");
});
