// The epochs of a wallet's token keys, and their files.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { check, hashMessage, type Hex, u64 } from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { TokenError } from "./errors.js";
import { type Evaluation, MAX_TOKEN_COUNT, type Purchase } from "./messages.js";
import { decodePayload, encodeInput } from "./payload.js";
import { derivePublicKey, isValidElement, voprf } from "./voprf.js";

/** How long before its start, and after the next one's, a back end sells the tokens of an epoch. */
const MAX_CLOCK_SKEW_MS = 600_000;
const MAX_UINT32 = 2 ** 32 - 1;

/** Devices buy the tokens of an epoch from its start until the next one's. They stay valid until it is retired. */
export interface Epoch {
  readonly number: number;
  /** Milliseconds since 1970, or -Infinity. */
  readonly startTime: number;
  /** A hash of the public keys. */
  readonly id: Hex;
  readonly publicKeys: KeysByDenomination;
}

type KeysByDenomination = Readonly<Record<number, Hex>>;

const keysSchema = json.primitive("an object with 32 bytes in hexadecimal for each positive denomination", (value) => {
  const entries = Object.entries(value as object).map(([name, key]) => [name, json.normalizeHex(key, 32)] as const);
  const isValid = entries.every(([name, key]) => /^[1-9]\d*$/.test(name) && Number(name) <= MAX_UINT32 && key);
  return isValid && entries.length > 0 ? (Object.fromEntries(entries) as KeysByDenomination) : undefined;
});

const startSchema = json.primitive("a time of RFC 3339", (value) =>
  typeof value === "string" && /T.*(Z|[+-]\d\d:\d\d)$/.test(value) && isFinite(Date.parse(value))
    ? Date.parse(value)
    : undefined,
);

const keyMembers = { public: json.optional(keysSchema, undefined), private: json.optional(keysSchema, undefined) };
const epochSchema = json.object(
  { number: json.int, start: json.optional(startSchema, -Infinity), ...keyMembers },
  { rejectUnknown: true },
);
/** A file of the example wallet of release 0.4.0 has only the keys of epoch 0. */
const fileSchema = json.object({ epochs: json.optionalArray(epochSchema), ...keyMembers }, { rejectUnknown: true });

function parseKeyFile(
  text: string,
  kind: "public" | "private",
): [number: number, startTime: number, KeysByDenomination][] {
  const { epochs, ...first } = fileSchema.parse(json.parseText(text, "the file of token keys"), "token keys");
  if (first.public || first.private) epochs.unshift({ number: 0, start: -Infinity, ...first });
  check(epochs.length > 0, "token keys: the file has no epoch");
  return epochs.map((epoch) => {
    const keys = epoch[kind];
    check(
      keys !== undefined && !(epoch.public && epoch.private),
      `token keys: epoch ${epoch.number}: expected ${kind} keys, and no others`,
    );
    return [epoch.number, epoch.start, keys];
  });
}

/** What the public and the private keys share. */
export class TokenKeys {
  readonly #epochs: Epoch[] = [];

  /** In ascending order. */
  get epochs(): readonly Epoch[] {
    return this.#epochs;
  }

  /** The amounts of the tokens in ascending order. All epochs have the same. */
  get denominations(): number[] {
    return listDenominations(this.#epochs[0]?.publicKeys ?? {});
  }

  findEpoch(number: number): Epoch | undefined {
    return this.#epochs.find((epoch) => epoch.number === number);
  }

  /** Returns the last epoch that has started at `time`, or else the first. */
  getCurrentEpoch(time = Date.now()): Epoch {
    return this.#epochs.findLast(({ startTime }) => startTime <= time) ?? this.#epochs[0];
  }

  /** Returns the epoch with the given ID, or the refusal if no device with a nearly right clock can choose it. */
  findEpochOnSale(id: Hex, time = Date.now()): Epoch | TokenError {
    const epoch = this.#epochs.find((epoch) => epoch.id === id);
    const [first, current, last] = [-1, 0, 1].map(
      (sign) => this.getCurrentEpoch(time + sign * MAX_CLOCK_SKEW_MS).number,
    );
    if (epoch && first <= epoch.number && epoch.number <= last) return epoch;
    const finding = epoch
      ? `the device uses epoch ${epoch.number}, expected ${current}; update the app, or correct its clock`
      : "the back end and the device have different keys";
    return new TokenError("epoch_not_on_sale", `nothing was debited: ${finding}`);
  }

  /** Returns the denominations of the tokens that make up `amount`, the largest first. */
  splitAmount(amount: number): number[] {
    const parts: number[] = [];
    let remainder = json.int.parse(amount, "amount");
    for (const denomination of this.denominations.reverse()) {
      for (; remainder >= denomination && parts.length < MAX_TOKEN_COUNT; remainder -= denomination)
        parts.push(denomination);
    }
    const refusal = `amount ${amount} does not split into 1 to ${MAX_TOKEN_COUNT} tokens of the denominations ${this.denominations}`;
    check(amount > 0 && remainder === 0, refusal);
    return parts;
  }

  /** Returns the JSON file to build into the app. */
  encodePublicKeys(): string {
    return encodeKeyFile(this.#epochs, ({ publicKeys }) => ({ public: publicKeys }));
  }

  protected appendEpoch(number: number, startTime: number, publicKeys: KeysByDenomination): void {
    const [name, last, denominations] = [
      `token keys: epoch ${number}`,
      this.#epochs.at(-1),
      listDenominations(publicKeys),
    ];
    check(number <= MAX_UINT32, `${name}: the number exceeds ${MAX_UINT32}`);
    if (last) {
      check(
        number > last.number && startTime > last.startTime,
        `${name}: its number and start must be greater than those of epoch ${last.number}`,
      );
      // A resumed withdrawal would be split into new tokens.
      check(
        `${denominations}` === `${this.denominations}`,
        `${name}: the denominations are ${denominations}, expected ${this.denominations}`,
      );
    }
    // Only its key tells the amount and the epoch of a token.
    const allKeys = [publicKeys, ...this.#epochs.map((epoch) => epoch.publicKeys)].flatMap(Object.values);
    check(new Set(allKeys).size === allKeys.length, `${name} has the key of another denomination or epoch`);
    check(Object.values(publicKeys).every(isValidElement), `${name} has an invalid key`);
    const id = hashMessage(
      "token-epoch",
      denominations.map((denomination) => [u64(denomination), publicKeys[denomination]]),
    );
    this.#epochs.push({ number, startTime, id, publicKeys });
  }
}

function listDenominations(keys: KeysByDenomination): number[] {
  return Object.keys(keys)
    .map(Number)
    .sort((a, b) => a - b);
}

function encodeKeyFile(epochs: readonly Epoch[], getKeys: (epoch: Epoch) => object): string {
  const formatStart = (time: number): string | undefined => (isFinite(time) ? new Date(time).toISOString() : undefined);
  const entries = epochs.map((epoch) => ({
    number: epoch.number,
    start: formatStart(epoch.startTime),
    ...getKeys(epoch),
  }));
  return `${JSON.stringify({ epochs: entries }, undefined, 2)}\n`;
}

/**
 * An app has these keys built in. If it took them from the back end, that
 * could give each user different keys, and recognize the user's outputs by them.
 */
export class PublicTokenKeys extends TokenKeys {
  /** `text` is a result of encodePublicKeys. It refuses private keys, which no app may contain. */
  constructor(text: string) {
    super();
    for (const epoch of parseKeyFile(text, "public")) this.appendEpoch(...epoch);
  }
}

/**
 * These keys create and verify tokens, in any JavaScript runtime. NativeTokenKeys of "petrel-sdk/node" is much faster.
 */
export class PrivateTokenKeys extends TokenKeys {
  readonly #privateKeys = new Map<number, KeysByDenomination>();

  /** `text` is a result of encodePrivateKeys, which may lack retired and future epochs. Without it, call addEpoch. */
  constructor(text?: string) {
    super();
    for (const epoch of text === undefined ? [] : parseKeyFile(text, "private")) this.#appendPrivateEpoch(...epoch);
  }

  /** Generates the keys of an epoch that follows the others, with the same denominations. */
  addEpoch(start: Date, denominations: readonly number[]): void {
    const entries = denominations.map((denomination) => [denomination, bytesToHex(voprf.generateKeyPair().secretKey)]);
    const [number, startTime] = [
      (this.epochs.at(-1)?.number ?? -1) + 1,
      startSchema.parse(start.toISOString(), "start"),
    ];
    this.#appendPrivateEpoch(number, startTime, keysSchema.parse(Object.fromEntries(entries), "denominations"));
  }

  /**
   * Returns the JSON file for the back end and the worker, by default with all epochs. Whoever reads it can create
   * coins.
   */
  encodePrivateKeys(epochs = this.epochs): string {
    return encodeKeyFile(epochs, ({ number }) => ({ private: this.#privateKeys.get(number) }));
  }

  /** Creates a token. Call it only after the debit is durable, and only with that debit's epoch and amount. */
  async evaluatePurchase(epoch: Epoch, { amount, blinded, backup }: Purchase): Promise<Evaluation> {
    const [privateKey, publicKey] = [this.#privateKeys.get(epoch.number)?.[amount], epoch.publicKeys[amount]];
    check(privateKey !== undefined, `the token keys lack denomination ${amount} of epoch ${epoch.number}`);
    const { evaluated, proof } = voprf.blindEvaluate(
      hexToBytes(privateKey),
      hexToBytes(publicKey),
      hexToBytes(blinded),
    );
    return { evaluated: bytesToHex(evaluated), proof: bytesToHex(proof), backup };
  }

  /**
   * Reports for each of `payloads` whether it has a valid token of `epoch`. It does not know which tokens are spent.
   */
  async verifyPayloads(epoch: Epoch, payloads: readonly Uint8Array[]): Promise<boolean[]> {
    return payloads.map(decodePayload).map((token) => {
      const key = this.#privateKeys.get(epoch.number)?.[token.amount];
      return key !== undefined && equalBytes(voprf.evaluate(hexToBytes(key), encodeInput(token)), token.authenticator);
    });
  }

  #appendPrivateEpoch(number: number, startTime: number, privateKeys: KeysByDenomination): void {
    const entries = Object.entries(privateKeys).map(([denomination, key]) => [
      denomination,
      derivePublicKey(key) ?? "",
    ]);
    this.appendEpoch(number, startTime, Object.fromEntries(entries));
    this.#privateKeys.set(number, privateKeys);
  }
}
