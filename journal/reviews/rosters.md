# Review of roster changes

A model that wrote none of the code read [roster changes](../roster-changes.md) and [their clients](../roster-clients.md) against their design. It then tried to tag a client with a key, to forge a roster and to lose
a receipt at the boundary: in the simulation, with mock operators, and with processes on loopback. No roster could be forged. The other two aims succeeded.

## Defects

Each has a test that failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| **A fork.** The start of a roster dropped the checkpoint record. An undeclared snapshot from between the key's approval and the change looked like a first start. It resumed with four peers that had seen none of its signatures, and decided round 20 again. Within one roster, the checkpoints stop that. | The secret, the sequence and the boot ID stay. After a reboot, the first start in a roster needs a quorum of peers. | `TestBootedSnapshotFromBeforeARosterChangeWaitsForTheInformedOperators` |
| **Lost outputs.** An operator that leaves signed its roster's last header, learned of the certificate only from `/v1/rosters`, and restarted as retired. It never served that round, and erased its share. With four malicious signers, it has the only honest copy. | The retired process adopts that header. | `TestLeavingOperatorServesTheLastRoundThatItHasSigned` |
| **A tagged client.** A retired roster could sign its last round again, with the genuine next roster and first label. A client with only the stored chain then encrypted to the forger's key, or adopted its successor. With the last header as the proof, Go logged a fork, which `Encrypt` does not read. Otherwise nothing showed. | The next key is part of a change. For the proof's round, only the proof counts. | `TestRetiredRosterCannotSignItsLastHeaderAgain` |
| Such a client used the retired roster's own key when no operator answered, although its chain named the next key. | The chain's headers feed the key schedule, so `Encrypt` fails. | `TestClientThatKnowsAChangeUsesNoKeyOfTheRetiredRoster` |
| A signed header of a later roster with `key_first_label` 1 emptied the Go client's schedule, and caused a panic. | The first entry stays. | `TestHeaderOfALaterRosterWithTheFirstLabelOfTheFirstKeyCausesNoPanic` |
| Each reader checks names by its own Unicode tables: version 15 in Go 1.26, and 17 in Go 1.27 and Node.js 24. Operators could adopt a roster that older readers refuse for ever. | `amend` and `approve` allow only Unicode 10 in a new name. | `TestNewNameInARosterHasNoRecentCharacter` |

The fourth also failed a test in TypeScript, and the third was there by reading. That test covers both keys, and not the successor. Three more defects came from following the manual, and [the operators' entry](../roster-changes.md#what-a-review-found) has their fixes:

- A draft that moved operator 5 could be approved after operator 5 was replaced, and then named the newcomer. The manual said to approve such drafts again.
- `inspect --dir` hid the URL of an operator that stays, and clients request every listed URL.
- Three of five could become three of three without a warning. The manual said that no change lowers the number of tolerated faults.

For the snapshot, we considered translating the stored peers and their checkpoints to the new indexes. That protects no newcomer, and nobody in a roster that is replaced whole. The chosen rule has a price: an operator that has
rebooted since it last ran, or a newcomer since its approval, needs `--trust-data` if four are down at its first start.

## Attempts that failed

| Aim | Attempt | Result |
|---|---|---|
| Forge a chain, or split the verifiers | 2,500 chains with one edited and signed field: rosters, indexes, thresholds, keys, addresses, rounds, labels, and signers of another roster | Go found 583 valid, 242 forks and 1,675 invalid. TypeScript differed in 9, all from one name of Unicode 16. |
| Omit a change from a transcript | Nine edits of real manifests after two changes: a missing, repeated, swapped or pending change, another roster's signatures, and another index | Both verifiers refused each, with the class `manifest`. |
| Omit it from a mirror | `amendments.json` without the chain, its last element or the roster key | `petrel verify --mirror` verified the true rounds, because each manifest has its chain. |
| A copied key | A newcomer's file with a member's identity key, share key or name, the same file twice, and the key of an operator that has left | `amend` refused each, and named the cause. |
| Lower the bound on malicious operators | Three of four after three of five, and a threshold of two of five | Refused. |
| Lose a receipt | Five processes with rounds of 2 s, and two replacements under load. The second newcomer took the name and the ports of a stopped operator. | 230 of 230 receipts were published, and no submission failed. A new client verified every round. |
| Two rosters in one round | By reading: the last label in intake, agreement and publication, and a final round near the change | A roster key fixes its first label at least 16 rounds ahead, and no replica seals further. |
| A false expiry or a second payment | By reading, and with the existing tests of the payout loop | The proof for the last label needs the new roster's first header, which names the old one's last. Older proofs are compared with the present operators. |
| An approval or a roster message of one roster in another | By reading | The signed bytes have the roster ID, and that has its parent. |

## The changed tests

We read the changes to existing tests in the commits of both entries. No test was removed.

| Test | Change | Verdict |
|---|---|---|
| `TestAmendmentAppliesThreeLabelsLater` | Its expected settings came from the code under test, so three flags were no longer required to be false. | Weaker. We restored them. |
| `TestHandoverOfRotatingNetwork` | A roster change replaces the first key, where a scheduled rotation did. | The same assertions, in a harder case |
| `TestKeyGenerationNamesAnOutdatedRelease` | It passes `--key-epoch-duration 0`. | The same proposal as before |
| The TypeScript test of a huge manifest | The limit is 4 MiB. | It follows the specification. |
| All others | New signatures of helpers, and more cases | As strict |

## Limits that remain

- A client whose stored proof is not the roster's last header takes amendments from that roster's later rounds, until it sees a header of the new one.
- A quorum of retired keys and one malicious source can stop a client with a conflicting chain. The design asks for that fork.
- An operator logged nothing when its pending approval lapsed at a change, with rounds of 2 s. It checks every 2 s, and probably restarted sooner.
- A name in a network file still depends on the reader's Unicode tables.
- We ran no pool, no large round and no separate machines. That an operator which stays publishes a last round that only it has signed follows from reading alone.
