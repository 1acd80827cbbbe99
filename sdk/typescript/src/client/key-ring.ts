// "The key of a label" in docs/spec-key-epochs.md.
import {
  applyKey, check, computeKeyId, GENESIS_KEY_HEADER, type Hex, isKeyDetermined, jointKeySchema, KEY_DELAY, type KeyHeader,
  type Network, type ProofScope, selectKeyId, selectRoster,
} from "../protocol/index.js";
import { optionalArray } from "../protocol/json.js";

/** A header names its current key and the next one. */
const MAX_KEY_COUNT = 2;

/** The keys that the highest verified header names. No other source counts: an approved key may never be adopted. */
export class KeyRing {
  #header = GENESIS_KEY_HEADER;
  /** The network under each key whose commitments are known, by key ID. */
  readonly #keyedNetworks = new Map<Hex, Network>();

  constructor(private readonly network: Network) {}

  /** `header` must be verified. */
  adoptHeader(header: KeyHeader): void {
    if (header.round <= this.#header.round) return;
    this.#header = header;
    for (const keyId of this.#keyedNetworks.keys()) if (!this.#isNamed(keyId)) this.#keyedNetworks.delete(keyId);
  }

  /** Keeps the elements of `keys`, an operator's JSON list, that the header names. `network` knows their rosters. */
  adoptCommitments(network: Network, keys: unknown): void {
    for (const key of optionalArray(jointKeySchema).parse(keys, "keys").slice(0, MAX_KEY_COUNT)) {
      const keyId = computeKeyId(this.network, key);
      if (!this.#isNamed(keyId) || this.#keyedNetworks.has(keyId)) continue;
      const { key_id, key_first_label = 1, next_key_first_label = 1 } = this.#header;
      const firstLabel = keyId === key_id ? key_first_label : next_key_first_label;
      this.#keyedNetworks.set(keyId, applyKey(selectRoster(network, firstLabel), keyId, key));
    }
  }

  #isNamed(keyId: Hex): boolean {
    return keyId === this.#header.key_id || keyId === this.#header.next_key_id;
  }

  /** Reports whether the header determines the key of `label`, and its commitments are known. */
  hasKey(label: number): boolean {
    if (label <= KEY_DELAY) return true;
    return isKeyDetermined(this.#header, label) && this.#findKeyedNetwork(label) !== undefined;
  }

  /** Returns the IDs that the proof of a submission with `label` must bind. */
  getProofScope(label: number): ProofScope {
    return { network_id: this.network.network_id, key_id: selectKeyId(this.network, this.#header, label) };
  }

  /** Returns the network under the key of `label`, or under the last known key if the header does not reach `label`. */
  getKeyedNetwork(label: number): Network {
    const { key_epoch_duration_seconds = Infinity, round_duration_seconds } = this.network;
    const isOverdue = this.#header.round === 0 && label * round_duration_seconds > key_epoch_duration_seconds;
    check(!isOverdue, `the network file's key is scheduled to be replaced by label ${label}: call refreshConfiguration`);
    const network = this.#findKeyedNetwork(label);
    check(network !== undefined, `no operator has served the key of label ${label}: call refreshConfiguration`);
    return network;
  }

  #findKeyedNetwork(label: number): Network | undefined {
    const keyId = selectKeyId(this.network, this.#header, label);
    return keyId === this.network.network_id ? this.network : this.#keyedNetworks.get(keyId);
  }
}
