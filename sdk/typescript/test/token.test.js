import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Issuer } from "../dist/index.js";
import { FileStore, NativeTokenKeys } from "../dist/node/index.js";
import {
  encodePayload,
  PrivateTokenKeys,
  PublicTokenKeys,
  TokenDevice,
  TokenStore,
  trimPadding,
} from "../dist/token/index.js";
import { blindInput, voprf } from "../dist/token/voprf.js";
import { petrelPath, repositoryDirectory } from "./support/cluster.js";
import { addEntry, testOutboxOnEachDatabase } from "./support/ledger.js";
import { createTemporaryDirectory, startNetwork } from "./support/network.js";

const SEED = new Uint8Array(32).fill(1);

/** Returns a copy of `keys`, which may be undefined, with an epoch that started `ageHours` ago. */
function addEpoch(keys, ageHours) {
  const result = new PrivateTokenKeys(keys?.encodePrivateKeys());
  result.addEpoch(new Date(Date.now() - ageHours * 3_600_000), keys?.denominations ?? [1, 10, 100]);
  return result;
}

/** Returns a device whose back end evaluates with `epochNumber` of `signer`, after `changes` to each purchase. */
function createUnchargedDevice(pinned, signer, epochNumber, changes = {}, options = {}) {
  const evaluatePurchase = (purchase) =>
    signer.evaluatePurchase(signer.findEpoch(epochNumber), { ...purchase, ...changes });
  const callBackend = async ({ purchases }) => ({ evaluations: await Promise.all(purchases.map(evaluatePurchase)) });
  return new TokenDevice({ keys: new PublicTokenKeys(pinned.encodePublicKeys()), seed: SEED, callBackend, ...options });
}

test("the vectors of RFC 9497, which the Go module circl contains", () => {
  const directory = execFileSync("go", ["list", "-f", "{{.Dir}}", "github.com/cloudflare/circl/oprf"], {
    cwd: repositoryDirectory,
    encoding: "utf8",
  });
  const suites = JSON.parse(gunzipSync(readFileSync(join(directory.trim(), "testdata/rfc9497.json.gz"))));
  const { skSm, pkSm, vectors } = suites.find(
    ({ identifier, mode }) => identifier === "ristretto255-SHA512" && mode === 1,
  );
  for (const vector of vectors.slice(0, 2)) {
    const { blinded, finalizeOutput } = blindInput(hexToBytes(vector.Input), bytesToNumberLE(hexToBytes(vector.Blind)));
    assert.equal(blinded, vector.BlindedElement);
    assert.equal(bytesToHex(finalizeOutput(pkSm, vector.EvaluationElement, vector.Proof.proof)), vector.Output);
    assert.equal(bytesToHex(voprf.evaluate(hexToBytes(skSm), hexToBytes(vector.Input))), vector.Output);
  }
});

test("a token of the example wallet of release 0.4.0", async () => {
  const stored = JSON.parse(readFileSync(join(repositoryDirectory, "client/token/testdata/release-0.4.0.json")));
  const keys = addEpoch(new PrivateTokenKeys(JSON.stringify(stored.keys)), 1);
  const device = createUnchargedDevice(keys, keys, 0, { backup: stored.backup }, { seed: hexToBytes(stored.seed) });
  const [token] = await device.buyTokens(stored.name, stored.amount, [stored.recipient]);
  assert.deepEqual([token.blinded, bytesToHex(encodePayload(token))], [stored.blinded, stored.payload]);
});

test("both implementations of the keys accept only an unchanged token, and outlast their child process", async () => {
  const keys = addEpoch(addEpoch(undefined, 1), -1);
  const native = new NativeTokenKeys(keys.encodePrivateKeys(), { executable: petrelPath });
  const [token] = await createUnchargedDevice(keys, native, 0).buyTokens("1", 10, ["carol"]);
  const changed = [0, 63, 67, 68, 99, 100, 163].map((offset) =>
    encodePayload(token).with(offset, encodePayload(token)[offset] ^ 1),
  );
  const payloads = [encodePayload(token), encodePayload({ ...token, amount: 100 }), ...changed];
  const interrupted = native.verifyPayloads(keys.epochs[0], Array(10_000).fill(payloads[0]));
  native.close();
  await assert.rejects(interrupted, { name: "LocalError" });
  for (const verifier of [keys, native]) {
    assert.deepEqual(
      await verifier.verifyPayloads(keys.epochs[0], payloads),
      payloads.map((_, index) => index === 0),
    );
    assert.deepEqual(
      await verifier.verifyPayloads(keys.epochs[1], payloads),
      payloads.map(() => false),
    );
  }
});

test("the back end cannot choose the key", async () => {
  const keys = [48, 1, -1].reduce(addEpoch, undefined);
  let otherBackup;
  const callBackend = async ({ purchases }) => void (otherBackup = purchases[0].backup);
  await assert.rejects(createUnchargedDevice(keys, keys, 0, {}, { callBackend }).buyTokens("2", 10, ["carol"]));
  for (const parameters of [
    [[48, 1].reduce(addEpoch, undefined), 1],
    [keys, 0],
    [keys, 2],
    [keys, 1, { amount: 100 }],
    [keys, 1, { backup: otherBackup }],
  ]) {
    await assert.rejects(createUnchargedDevice(keys, ...parameters).buyTokens("1", 10, ["carol"]), {
      code: "wrong_key",
    });
  }
});

test("amounts, recipients and key files", async () => {
  const keys = addEpoch(addEpoch(undefined, 2), 1);
  assert.deepEqual(keys.splitAmount(213), [100, 100, 10, 1, 1, 1]);
  for (const amount of [0, 6401, 1.5, "1", NaN])
    assert.throws(() => keys.splitAmount(amount), { name: "VerificationError" });
  await assert.rejects(createUnchargedDevice(keys, keys, 1).buyTokens("1", 21, ["a", "b"]), {
    code: "repeated_recipient",
  });
  await assert.rejects(createUnchargedDevice(keys, keys, 1).buyTokens("1", 21, "abc"), /must be a non-empty array/);
  const [first, second] = await createUnchargedDevice(keys, keys, 1, {}, { allowRepeatedRecipient: true }).buyTokens(
    "1",
    20,
    ["a"],
  );
  assert.notDeepEqual(first.serial, second.serial);

  const text = keys.encodePrivateKeys();
  assert.equal(
    new PrivateTokenKeys(`\ufeff${text.replaceAll("\n", "\r\n")}`).encodePublicKeys(),
    keys.encodePublicKeys(),
  );
  assert.throws(() => new PublicTokenKeys(text), /expected public keys/);
  const [one, ten, , later] = text.match(/[0-9a-f]{64}/g);
  for (const [invalid, pattern] of [
    [keys.encodePublicKeys(), /expected private keys/],
    ["{}", /no epoch/],
    [text.replace(ten, one), /key of another/],
    [text.replace(later, one), /key of another/],
    [text.replace(one, "0".repeat(64)), /invalid key/],
    [text.replace(one, `${one}x`), /must be an object/],
    [text.replace('"100"', '"50"'), /the denominations are/],
  ]) {
    assert.throws(
      () => new PrivateTokenKeys(invalid),
      ({ message }) => pattern.test(message) && !message.includes(one.slice(0, 16)),
    );
  }
});

/** One process of a wallet with tokens. */
async function openWallet({ t, store, net, database, runWorker }, keys) {
  const tokens = await TokenStore.open(
    store,
    new NativeTokenKeys(keys.encodePrivateKeys(), { executable: petrelPath }),
  );
  const backend = tokens.createBackend(
    new Issuer(net.createClient(), net.issuerKey),
    async (query, account, amount) => {
      if (account === "empty") throw new Error("insufficient funds");
      return account === "mistaken" ? false : addEntry(query, `debit ${account} ${amount}`);
    },
  );
  const directory = await createTemporaryDirectory(t);
  const createDevice = (account = "alice", options = {}) =>
    new TokenDevice({
      client: net.createClient(),
      keys,
      seed: SEED,
      store: new FileStore(join(directory, `${Math.random()}`)),
      pollIntervalMs: 20,
      callBackend: (request) => backend.handleRequest(account, JSON.parse(JSON.stringify(request))),
      ...options,
    });
  const counts = { invalidCount: 0, repeatedCount: 0 };
  const payDue = () =>
    store.payDue(
      tokens.wrapPayFunction(async (query, batch) => {
        for (const name of Object.keys(counts)) counts[name] += batch[name];
        for (const { recipient, amount } of batch.payments)
          await addEntry(query, `pay ${Buffer.from(trimPadding(recipient))} ${amount}`);
      }),
    );
  return {
    keys,
    tokens,
    backend,
    counts,
    createDevice,
    payDue,
    buyToken: async (recipient, amount) => (await createDevice().buyTokens("1", amount, [recipient]))[0],
    /** Resolves once each token has a receipt. */
    async startSpending(purchased, options) {
      const receipts = Promise.withResolvers();
      let receiptCount = 0;
      const onReceipt = () => ++receiptCount === purchased.length && receipts.resolve();
      const publications = createDevice("alice", { onReceipt, ...options }).spendTokens(purchased);
      await Promise.race([receipts.promise, publications]);
      return { publications };
    },
    /** Submits as another issuer could, without any charge. */
    async submitTokens(purchased) {
      const client = net.createClient();
      for (const token of purchased)
        await client.submit(client.authorize(client.encrypt(encodePayload(token), 1), net.issuerKey));
    },
    async settleRound() {
      const { round } = await net.publishRound();
      const original = store.payDue;
      store.payDue = undefined; // The ledger's own function pays every output.
      await runWorker(round, { usesTokens: true }).finally(() => (store.payDue = original));
      await payDue();
    },
    countRows: async (table) =>
      Number((await database.runTransaction((query) => query(`SELECT count(*) AS n FROM ${table}`)))[0].n),
    async expectBooks(totals, entries) {
      assert.deepEqual(
        (await tokens.listTotals()).map(({ soldAmount, paidAmount }) => `${soldAmount}/${paidAmount}`),
        totals,
      );
      const rows = await database.runTransaction((query) => query("SELECT entry FROM entries"));
      assert.deepEqual(rows.map(({ entry }) => entry).sort(), entries);
    },
  };
}

testOutboxOnEachDatabase("tokens", {
  async "each token is paid once"(ledger) {
    const wallet = await openWallet(ledger, addEpoch(undefined, 1));
    const tokens = await wallet.createDevice().buyTokens("1", 111, ["a", "b", "c"]);
    const { publications } = await wallet.startSpending(tokens);
    await wallet.submitTokens([
      tokens[0],
      { ...tokens[0], recipient: tokens[1].recipient },
      { ...tokens[2], amount: 100 },
    ]);
    await wallet.settleRound();
    assert.deepEqual(
      (await publications).map(({ amount, round }) => [amount, round]),
      [
        [100, 1],
        [10, 1],
        [1, 1],
      ],
    );
    await wallet.submitTokens([tokens[1]]);
    await wallet.settleRound();
    assert.deepEqual(
      [wallet.counts, await wallet.countRows("petrel_charges")],
      [{ invalidCount: 2, repeatedCount: 2 }, 3],
    );
    assert.equal(await ledger.store.purgeCharges(0), 3);
    await wallet.createDevice().withdraw("1", 111, ["a", "b", "c"]);
    assert.deepEqual(await wallet.createDevice().recoverTokens(), { tokens: [], otherSeedCount: 0 });
    await wallet.expectBooks(["111/111"], ["debit alice 111", "pay a 100", "pay b 10", "pay c 1"]);
  },

  async "a purchase is debited once, and has one submission"(ledger) {
    const wallet = await openWallet(ledger, addEpoch(undefined, 1));
    const buyTokens = (account) => wallet.createDevice(account).buyTokens("1", 11, ["a", "b"]);
    await assert.rejects(buyTokens("empty"), /insufficient funds/);
    await assert.rejects(buyTokens("mistaken"), /must throw to refuse/);
    const [[{ blinded }]] = await Promise.all(Array(6).fill("alice").map(buyTokens));
    await assert.rejects(buyTokens("savings"), { code: "other_account" });
    const cheap = { amount: 1, blinded: wallet.keys.epochs[0].publicKeys[1], backup: "00".repeat(284) };
    for (const purchases of [
      [{ ...cheap, blinded, amount: 100 }],
      [cheap, { ...cheap, amount: 100 }],
      [cheap, { ...cheap, blinded: cheap.blinded.toUpperCase() }],
      [{ ...cheap, amount: 7 }],
      [{ ...cheap, blinded: "00".repeat(32) }],
      [{ ...cheap, backup: "" }],
      [],
    ]) {
      const request = { operation: "purchase", epoch_id: wallet.keys.epochs[0].id, purchases };
      await assert.rejects(wallet.backend.handleRequest("alice", request), { name: "VerificationError" });
    }
    await wallet.expectBooks(["11/0"], ["debit alice 11"]);
    function authorizeAttempt(account, blinded) {
      const submission = bytesToHex(ledger.net.createClient().encrypt(new Uint8Array(256), 1));
      const attempt = { network_id: ledger.net.network.network_id, submission };
      return wallet.backend.handleRequest(account, { operation: "authorize", blinded, attempt });
    }
    await assert.rejects(authorizeAttempt("alice", cheap.blinded), { code: "no_purchase" });
    await assert.rejects(authorizeAttempt("savings", blinded), { code: "no_purchase" });
    assert.deepEqual(Object.keys(await authorizeAttempt("alice", blinded)), ["submission"]);
    assert.deepEqual(Object.keys(await authorizeAttempt("alice", blinded)), ["refusal"]);
  },

  async "keys change and retire"(ledger) {
    const old = await openWallet(ledger, addEpoch(undefined, 48));
    const [spent, forfeited] = [await old.buyToken("spent", 100), await old.buyToken("forfeited", 1)];
    const wallet = await openWallet(ledger, addEpoch(old.keys, 1));
    await assert.rejects(wallet.createDevice("alice", { keys: old.keys }).buyTokens("1", 10, ["late"]), {
      code: "epoch_not_on_sale",
    });
    assert.deepEqual(await wallet.buyToken("spent", 100), spent);
    await wallet.buyToken("new", 10);
    const { tokens } = await wallet.createDevice().recoverTokens();
    const { publications } = await wallet.startSpending(tokens.filter(({ amount }) => amount !== 1));
    await assert.rejects(
      old.settleRound(),
      ({ code, cause }) => code === "payments_suspended" && cause.code === "missing_keys",
    );
    await assert.rejects(openWallet(ledger, old.keys), { code: "missing_keys" });
    assert.equal(await wallet.countRows("petrel_outbox_ranges"), 1);
    await Promise.all([wallet.payDue(), publications]);
    await assert.rejects(wallet.tokens.retireEpoch(0, 0), { code: "tokens_outstanding" });
    await assert.rejects(wallet.tokens.retireEpoch(0), /maxForfeitedAmount/);
    await assert.rejects(wallet.tokens.retireEpoch(1, 1000), /current epoch/);
    await wallet.tokens.retireEpoch(0, 1);
    for (const table of [
      "petrel_spent_tokens",
      "petrel_withdrawals",
      "petrel_token_purchases WHERE backup IS NOT NULL",
    ]) {
      assert.equal(await wallet.countRows(table), 1);
    }
    await wallet.submitTokens([spent, forfeited]);
    await wallet.settleRound();
    await assert.rejects(wallet.buyToken("spent", 100), { code: "epoch_retired" });
    await assert.rejects(old.buyToken("unpayable", 100), { code: "epoch_retired" });
    await wallet.expectBooks(
      ["10/10", "101/100"],
      ["debit alice 1", "debit alice 10", "debit alice 100", "pay new 10", "pay spent 100"],
    );
  },

  async "stolen keys suspend the payments"(ledger) {
    const wallet = await openWallet(ledger, addEpoch(undefined, 1));
    await wallet.buyToken("honest", 10);
    await wallet.submitTokens(await createUnchargedDevice(wallet.keys, wallet.keys, 0).buyTokens("1", 100, ["thief"]));
    await assert.rejects(wallet.settleRound(), /payments_suspended: epoch_overdrawn/);
    await wallet.expectBooks(["10/0"], ["debit alice 10"]);
  },

  async "a driver that returns bigint values retires an epoch before it purges"(ledger) {
    const { database } = ledger;
    const runTransaction = database.runTransaction.bind(database);
    const convertRow = (row) =>
      Object.fromEntries(Object.entries(row).map(([name, x]) => [name, Number.isInteger(x) ? BigInt(x) : x]));
    database.runTransaction = (update) =>
      runTransaction((query) => update(async (...parameters) => (await query(...parameters)).map(convertRow)));
    const old = await openWallet(ledger, addEpoch(undefined, 48));
    const [spent] = [await old.buyToken("spent", 10), await old.buyToken("unspent", 100)];
    const wallet = await openWallet(ledger, addEpoch(old.keys, 1));
    await wallet.submitTokens([spent]);
    await wallet.settleRound();
    await wallet.tokens.retireEpoch(0, 100);
    await wallet.submitTokens([spent]);
    await wallet.settleRound();
    await wallet.expectBooks(["110/10"], ["debit alice 10", "debit alice 100", "pay spent 10"]);
  },

  async "a store with unfinished withdrawals of one denomination is refused"(ledger) {
    const keys = addEpoch(undefined, 1);
    await ledger.sendWithdrawal("a", 1);
    await assert.rejects(TokenStore.open(ledger.store, keys), { code: "unfinished_withdrawals" });
    await ledger.net.publishRound();
    await ledger.runWorker(1);
    await TokenStore.open(ledger.store, keys);
  },

  async "a finished token is not sent again after a change of the network file"(ledger) {
    const wallet = await openWallet(ledger, addEpoch(undefined, 1));
    const [store, tokens] = [new FileStore(await createTemporaryDirectory(ledger.t)), [await wallet.buyToken("a", 1)]];
    const { publications } = await wallet.startSpending(tokens, { store });
    await Promise.all([wallet.settleRound(), publications]);
    const client = (await startNetwork(ledger.t, 3)).createClient();
    const callBackend = async ({ operation }) =>
      operation === "outcome" ? { status: "unknown" } : assert.fail("the device has encrypted the token again");
    await assert.rejects(wallet.createDevice("alice", { store, client, callBackend }).spendTokens(tokens), {
      code: "unpaid_output",
    });
  },

  async "a false expiry leads to no second submission"(ledger) {
    const wallet = await openWallet(ledger, addEpoch(undefined, 1));
    const [submissions, polled] = [new Set(), Promise.withResolvers()];
    let pollCount = 0;
    async function callBackend(request) {
      if (++pollCount === 5) polled.resolve();
      if (request.operation === "outcome") return { status: "expired" };
      submissions.add(request.attempt.submission);
      return wallet.backend.handleRequest("alice", request);
    }
    const { publications } = await wallet.startSpending([await wallet.buyToken("a", 1)], { callBackend });
    await polled.promise;
    await Promise.all([ledger.net.publishRound(), assert.rejects(publications, { code: "unpaid_output" })]);
    assert.equal(submissions.size, 1);
  },
});
