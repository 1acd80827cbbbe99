import { equalBytes } from "@noble/curves/utils.js";
import { abytes } from "@noble/hashes/utils.js";
import type { RequestOptions } from "../client/abort.js";
import { check, checkEqual } from "../protocol/index.js";
import { TokenError } from "./errors.js";
import type { PublicTokenKeys } from "./keys.js";
import { type Evaluation, MAX_TOKEN_COUNT } from "./messages.js";
import { encodePayload, padRecipient, type Token } from "./payload.js";
import { blindToken, decryptBackup, deriveSerial, encryptBackup } from "./seed.js";
import { type PurchasedToken, sendRequest, type SpendOptions, spendToken } from "./spend.js";
import type { Blinding } from "./voprf.js";

export interface DeviceOptions extends SpendOptions {
  keys: PublicTokenKeys;
  /** 32 random bytes that the user backs up. Whoever learns them can link the user's withdrawals. */
  seed: Uint8Array;
  /** Turns off the error `repeated_recipient`. The tokens then go to the recipients in turn. */
  allowRepeatedRecipient?: boolean;
}

/** The result for one token. `round` is 0 if the back end has purged that record. */
export interface TokenPublication {
  recipient: Uint8Array;
  amount: number;
  round: number;
}

type Recipients = readonly (Uint8Array | string)[];

const isSameToken = (a: Token, b: Token): boolean => equalBytes(encodePayload(a), encodePayload(b));

/** Withdraws for one account. */
export class TokenDevice {
  readonly #options: DeviceOptions;

  constructor(options: DeviceOptions) {
    check(
      abytes(options.seed, 32, "seed").some((byte) => byte !== 0),
      "the seed is all zeros, expected 32 random bytes",
    );
    this.#options = { ...options, seed: new Uint8Array(options.seed) };
  }

  /**
   * Buys the tokens of `keys.splitAmount(amount)`, and resolves once the payout worker has settled all of them.
   * The first token goes to the first of `recipients`, and so on. Each should be a fresh address of at most 64 bytes.
   *
   * After any error, a call with the same seed, name, amount and recipients resumes the withdrawal, also on another
   * device. A new withdrawal needs a new name, because equal names, recipients and denominations make the same token.
   * A token is never refunded: it is encrypted again after each expiry.
   */
  async withdraw(
    name: string,
    amount: number,
    recipients: Recipients,
    options: RequestOptions = {},
  ): Promise<TokenPublication[]> {
    return this.spendTokens(await this.buyTokens(name, amount, recipients, options), options);
  }

  /** The first half of withdraw. */
  async buyTokens(
    name: string,
    amount: number,
    recipients: Recipients,
    { signal }: RequestOptions = {},
  ): Promise<PurchasedToken[]> {
    const { keys, seed, allowRepeatedRecipient } = this.#options;
    check(typeof name === "string" && name !== "", "name must be a non-empty string");
    check(Array.isArray(recipients) && recipients.length > 0, "recipients must be a non-empty array");
    const [denominations, tokens] = [keys.splitAmount(amount), [] as Token[]];
    for (const [index, denomination] of denominations.entries()) {
      const recipient = padRecipient(recipients[index % recipients.length]);
      const useCount = tokens.filter((token) => equalBytes(token.recipient, recipient)).length;
      if (useCount > 0 && !allowRepeatedRecipient) {
        const finding = `amount ${amount} needs ${denominations.length} distinct recipients`;
        throw new TokenError(
          "repeated_recipient",
          `${finding}, or else the sum of its tokens can identify the account`,
        );
      }
      const serial = deriveSerial(seed, name, recipient, useCount);
      tokens.push({ recipient, amount: denomination, serial, authenticator: new Uint8Array(64) });
    }
    return this.#obtainTokens(tokens, signal);
  }

  /**
   * Returns the account's tokens that no round has published, for spendTokens. It needs only the seed.
   * `otherSeedCount` is the number of those that another seed has bought.
   */
  async recoverTokens({ signal }: RequestOptions = {}): Promise<{ tokens: PurchasedToken[]; otherSeedCount: number }> {
    const { backups } = await sendRequest(this.#options, { operation: "backups" }, signal);
    const decrypted = backups.flatMap((backup) => decryptBackup(this.#options.seed, backup)?.token ?? []);
    // A second submission would mark the token.
    const distinct = decrypted.filter(
      (token, index) => decrypted.findIndex((other) => isSameToken(token, other)) === index,
    );
    const tokens: PurchasedToken[] = [];
    while (distinct.length > 0) tokens.push(...(await this.#obtainTokens(distinct.splice(0, MAX_TOKEN_COUNT), signal)));
    return { tokens, otherSeedCount: backups.length - decrypted.length };
  }

  /** The second half of withdraw. It works on all tokens at once, and an error of one stops no other. */
  async spendTokens(tokens: readonly PurchasedToken[], { signal }: RequestOptions = {}): Promise<TokenPublication[]> {
    const publications = tokens.map(async (token) => ({
      recipient: token.recipient,
      amount: token.amount,
      round: await spendToken(this.#options, token, signal),
    }));
    await Promise.allSettled(publications);
    return Promise.all(publications);
  }

  /** It chooses the epoch by the device's own clock. A back end that could choose it could single out a user. */
  async #obtainTokens(tokens: Token[], signal: AbortSignal | undefined): Promise<PurchasedToken[]> {
    const { keys, seed } = this.#options;
    const [epoch, blindings] = [keys.getCurrentEpoch(), tokens.map((token) => blindToken(seed, token))];
    const purchases = tokens.map((token, index) => ({
      amount: token.amount,
      blinded: blindings[index].blinded,
      backup: encryptBackup(seed, token, epoch.number),
    }));
    const { evaluations } = await sendRequest(
      this.#options,
      { operation: "purchase", epoch_id: epoch.id, purchases },
      signal,
    );
    checkEqual("the number of the back end's evaluations", evaluations.length, tokens.length);
    return tokens.map((token, index) => this.#unblindToken(token, blindings[index], evaluations[index]));
  }

  /** It accepts an earlier epoch only from a backup that this seed has made for the same token. */
  #unblindToken(
    token: Token,
    { blinded, finalizeOutput }: Blinding,
    { evaluated, proof, backup }: Evaluation,
  ): PurchasedToken {
    const stored = decryptBackup(this.#options.seed, backup);
    if (!stored || !isSameToken(stored.token, token))
      throw new TokenError("wrong_key", "the back end returned the backup of another token");
    const epoch = this.#options.keys.findEpoch(stored.epochNumber);
    check(epoch !== undefined, `the token was bought in epoch ${stored.epochNumber}, which the device's keys lack`);
    try {
      return { ...token, blinded, authenticator: finalizeOutput(epoch.publicKeys[token.amount], evaluated, proof) };
    } catch (cause) {
      const finding = `the back end did not use the pinned key of denomination ${token.amount} in epoch ${epoch.number}`;
      throw new TokenError("wrong_key", finding, { cause });
    }
  }
}
