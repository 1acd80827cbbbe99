import { ed25519 } from "@noble/curves/ed25519.js";
import { abytes } from "@noble/hashes/utils.js";
import { check, computeIssuerId, type Hex, isValidEd25519, type ProofScope, splitSubmission } from "../protocol/index.js";
import type { RequestOptions } from "./abort.js";
import { checkIssuer, checkLabel, prepareMessage, setAuthorization } from "./authorize.js";
import type { Client } from "./client.js";

/** An issuer key that stays in an HSM or a KMS. */
export interface IssuerSigner {
  /** The raw Ed25519 public key, 32 bytes. */
  publicKey: Uint8Array;
  /** Returns the 64-byte Ed25519 signature of `message` itself, without prehashing. It is called concurrently. */
  sign(message: Uint8Array<ArrayBuffer>): Uint8Array | ArrayBuffer | Promise<Uint8Array | ArrayBuffer>;
}

/** Authorizes submissions in a back end, in any JavaScript runtime. In Node.js, ThreadedIssuer of "petrel-sdk/node" is much faster. */
export class Issuer {
  readonly #client: Client;
  readonly #signer: IssuerSigner;
  readonly #issuerId: Hex;

  /** `key` is a result of parseIssuerKey, or a signer. */
  constructor(client: Client, key: Uint8Array | IssuerSigner) {
    this.#client = client;
    this.#signer = ArrayBuffer.isView(key) ? { publicKey: ed25519.getPublicKey(key), sign: (message) => ed25519.sign(message, key) } : key;
    check(typeof this.#signer?.sign === "function", "key must be a result of parseIssuerKey, or an object with publicKey and sign");
    this.#issuerId = computeIssuerId(abytes(this.#signer.publicKey, 32, "publicKey"));
  }

  /**
   * Returns a signed copy of `submission`, after checking its proof for the key of its label, that the label is within
   * one of the open round by the local clock, and that the key is an issuer at that label.
   * `networkId` can name a successor network. Throws a VerificationError.
   */
  async authorize(submission: Uint8Array, networkId = this.#client.network.network_id, options: RequestOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    const signed = new Uint8Array(submission);
    const { label } = splitSubmission(signed);
    const client = await this.#client.findNetwork(networkId, options);
    checkLabel(label, client.getOpenRound());
    checkIssuer(client.configuration, label, this.#signer.publicKey);
    setAuthorization(signed, this.#issuerId, await this.createSignature(client.getProofScope(label), signed));
    return signed;
  }

  /** Checks the proof of `submission`, and returns the issuer's signature for it. */
  protected async createSignature(scope: ProofScope, submission: Uint8Array): Promise<Uint8Array> {
    const message = await this.prepareMessage(scope, submission);
    const signature = new Uint8Array(await this.#signer.sign(message.slice()));
    // A signer with another key, or in a prehash mode, would otherwise let the back end charge for an unusable submission.
    check(
      signature.length === 64 && (await this.isValidSignature(this.#signer.publicKey, message, signature)),
      `the signer returned ${signature.length} bytes that are not an Ed25519 signature of the message by its publicKey`,
    );
    return signature;
  }

  protected async prepareMessage(scope: ProofScope, submission: Uint8Array): Promise<Uint8Array> {
    return prepareMessage(scope, submission);
  }

  protected async isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
    return isValidEd25519(publicKey, message, signature);
  }
}
