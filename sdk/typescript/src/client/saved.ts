// Submissions that are saved before they are sent, so that a retry never encrypts again.
import { abytes, bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { check, checkEqual, computeSubmissionId, hashMessage, type Hex, type Network, PAYLOAD_SIZE, type Receipt, splitSubmission, type SubmissionId } from "../protocol/index.js";
import * as json from "../protocol/json.js";
import type { RequestOptions } from "./abort.js";
import { SuccessorError } from "./errors.js";
import type { SubmissionStore } from "./store.js";

/** The methods of Client that a saved submission uses. */
export interface SubmissionClient {
  readonly network: Network;
  encrypt(payload: Uint8Array, label: number): Uint8Array;
  getSubmissionId(submission: Uint8Array): SubmissionId;
  submit(submission: Uint8Array, options: RequestOptions): Promise<Receipt>;
  verifyReceipt(receipt: unknown): Receipt;
}

type FindClient = (networkId: Hex, options: RequestOptions) => Promise<SubmissionClient>;

/** The network and the label for a new submission. */
export interface Destination {
  client: SubmissionClient;
  label: number;
}

const recordSchema = json.object({ version: json.int, network_id: json.hex32, submission: json.hex, checksum: json.hex32 });

/** Detects a damaged record, and a key that is used again for another payload. */
function computeChecksum(networkId: Hex, submission: Hex, payload: Uint8Array): Hex {
  return hashMessage("saved-submission", networkId, payload, submission);
}

export async function encryptOnce(
  store: SubmissionStore, key: string, payload: Uint8Array, findDestination: () => Promise<Destination>, findClient: FindClient, options: RequestOptions,
): Promise<SavedSubmission> {
  check(typeof key === "string" && key !== "", "key must be a non-empty string");
  payload = new Uint8Array(abytes(payload, PAYLOAD_SIZE, "payload")); // The caller may reuse its buffer while this waits.
  let text = await store.getRecord(`submission/${key}`);
  if (text === undefined) {
    const { client: openClient, label } = await findDestination();
    const { network_id } = openClient.network;
    const submission = bytesToHex(openClient.encrypt(payload, label));
    const checksum = computeChecksum(network_id, submission, payload);
    text = await store.addRecord(`submission/${key}`, JSON.stringify({ version: 1, network_id, submission, checksum }));
  }
  // An invalid record is never replaced, because its submission may be published.
  const name = `the record of key ${json.quoteText(key)}`;
  const { version, network_id, submission, checksum } = recordSchema.parse(json.parseText(text, name), name);
  checkEqual(`the version of ${name}`, version, 1);
  check(checksum === computeChecksum(network_id, submission, payload), `${name} is damaged or belongs to another payload`);
  // The record of a network outside the chain, such as an abandoned one, still gives the ID with which the back end finds the outcome.
  const client = await findClient(network_id, options).catch((error: unknown): undefined => {
    if (!(error instanceof SuccessorError && error.code === "no_successor")) throw error;
  });
  return new SavedSubmission(network_id, client ? async () => client : findClient, hexToBytes(submission), store, key);
}

export interface SubmitOptions extends RequestOptions {
  /** Gets the signed submission from the back end. It can be called again for the same bytes. Omit it under open admission. */
  authorize?: (unsigned: Uint8Array<ArrayBuffer>, networkId: Hex) => Uint8Array | Promise<Uint8Array>;
}

/** The result of Client.encryptOnce. */
export class SavedSubmission {
  readonly id: SubmissionId;

  constructor(
    /** The network that was open at encryption, which may be a successor or a predecessor of the client's. */
    readonly networkId: Hex,
    private readonly findClient: FindClient,
    private readonly unsigned: Uint8Array,
    private readonly store: SubmissionStore,
    private readonly key: string,
  ) {
    this.id = computeSubmissionId({ network_id: networkId }, splitSubmission(unsigned));
  }

  /** Returns the saved receipt, or else authorizes, submits and saves the receipt. It is safe to repeat after any error. */
  async submit({ authorize = (unsigned) => unsigned, signal }: SubmitOptions = {}): Promise<Receipt> {
    const client = await this.findClient(this.networkId, { signal });
    const savedReceipt = await this.#readReceipt(client);
    if (savedReceipt) return savedReceipt;
    const signed = await authorize(new Uint8Array(this.unsigned), this.networkId);
    checkEqual("the ID of the authorized submission", client.getSubmissionId(signed), this.id);
    const receipt = await client.submit(signed, { signal });
    await this.store.addRecord(`receipt/${this.key}`, JSON.stringify(receipt));
    return receipt;
  }

  async #readReceipt(client: SubmissionClient): Promise<Receipt | undefined> {
    const text = await this.store.getRecord(`receipt/${this.key}`);
    try {
      const receipt = text === undefined ? undefined : client.verifyReceipt(JSON.parse(text));
      return receipt?.submission_id === this.id ? receipt : undefined;
    } catch {
      return undefined; // A damaged receipt only causes the same bytes to be sent again.
    }
  }
}
