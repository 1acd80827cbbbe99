# Key generation

## Problem

Nine organizations without a common administrator need nine independent 5-of-9 keys that no process ever holds. The
ceremony runs once in a network's life, between people who mistype addresses and press Ctrl-C. Speed hardly matters.
What matters is that all finish with the same key or none does, and that a failure says whose it is.

## Decision

Pedersen's protocol in four steps, over the same pinned TLS as later traffic (`internal/operator/ceremony`, `internal/crypto/dkg`):

| Step | Contribution | What it prevents |
|---|---|---|
| Connect | A nonce for each process. Their hash with the fingerprint is the ceremony ID. | Replay of an earlier run |
| Commit | A signed hash of the dealing | Choosing a dealing after seeing the others |
| Reveal | Exactly five commitments and a proof of possession for each key, HPKE-encrypted shares, and all nine signed hashes | A rogue key, a changed threshold, a dealer that tells operators different things |
| Sign | A signature on the network ID, recorded on disk first | Operators that finish with different keys |

Any fault aborts. The network file with nine signatures proves success, so it can complete an operator that missed the
last message. It also holds the encrypted shares, so the secret backup is two keys that exist before the ceremony.

Each process resends its whole state, and its polynomials never reach disk. A restart is therefore a new nonce, after
which everybody deals again.

## Alternatives

Only the design above was built. These were reasoned about, not measured.

| Option | Why not |
|---|---|
| A trusted dealer | One process would hold the key. |
| Complaints and disqualification, to finish despite a cheater | It needs a broadcast channel and more rounds, and would start a network that has already spent one of its four faults. A new roster is the better answer. |
| Publicly verifiable shares | Outsiders could settle a disputed share, where we can only name both parties. That is another proof system to audit, for an event that ends the run anyway. |
| Resuming a run from disk | It stores polynomials and needs rules against their reuse, to save seconds. |
| Passing files for each step | Four manual exchanges among nine parties. The online run also tests addresses, firewalls, clocks and versions before the first round. |

## What remains

The last operator to reveal sees the key first and can force a rerun, so it chooses among as many keys as the others
allow restarts. One process accepts 16 restarts from each peer. Four colluders thus choose among at most 65 keys, about
6 bits of bias, and each restart is printed with the operator's name. Manual reruns add to that. We have no proof for
this exact composition.

## Sources opened

- The draft BIP "Distributed Key Generation for FROST" (`BlockstreamResearch/bip-frost-dkg`, `README.md` at `0011999`, first half).
  It has the same shape: Pedersen with proofs of possession, encrypted shares, a certificate of success, recovery from one
  secret and the public transcript, and no robustness. The proof that it cites is for signing, not decryption.
- Gurkan, Jovanovic, Maller, Meiklejohn, Stern and Tomescu, "Aggregatable Distributed Key Generation" (2021), abstract only.
  It reports that Pedersen's protocol meets a relaxed definition that suffices for threshold ElGamal.
