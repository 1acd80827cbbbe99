# Changing the roster of a running network

Replacing one operator took a successor network: 43 commands by nine organizations, and a new file in every wallet. Now the newcomer runs two commands, and five operators approve with one each.
[The specification](../docs/spec-rosters.md) has the formats, [the design](../docs/design/rotation.md#roster-changes) the mechanism, and [roster-clients](roster-clients.md) the clients' side.

## Proving a roster

A list of amendments is authenticated by a header, so it cannot also say who may sign that header.

| Option | Result |
|---|---|
| The adopting header inside the list of amendments | Honest operators hold different signatures of one header, so the list would have no single form. A transcript also repeats only a part of the list. |
| A chain that the verifier gets as a separate argument | `petrel verify FILE` and every mirror would need a second download for each round after a change. |
| A chain in the manifest and in `/v1/amendments`, outside their digests | Chosen. A transcript and the first network file are still enough. It raised the limit of a manifest to 4 MiB, and limits a network to 100 changes. |

The plan named the adopting header as the proof. Every header from there to the roster's last one names the next roster, so we accept any of them. A newcomer needs the last one anyway, and that one also shows clients
which headers a retired roster can no longer sign.

## The amendments

| Question | Answer |
|---|---|
| A delta, or the whole roster? | The whole roster. Its hash is its ID, and no reader has to replay insertions and removals. The three flags only build the list. |
| Does the key amendment repeat the roster? | Yes. Its approvals are by the new roster, and a seal's signatures are checked without the configuration. A seal has at most one amendment with a roster, which bounds its size. |
| Whose address wins if an operator moves during a change? | Addresses belong to identity keys. Otherwise the 16 rounds before the first label could undo a move. |
| May an identity key return in a later roster? | No operator approves that. Its owner was told to destroy it. |

## Generating the new roster's key

The peer transport belongs to one roster: its indexes, certificates and quotas all do. A second transport for some rounds would have needed a second port at every operator, and a newcomer has no replica.
So all members of the proposed roster, old and new, run the same small machine, and post signed messages to each other's public API. It shares the attempts and the blame of a rotation.

A roster key needs the latest key as its parent, and in force. Any operator can request a rotation, and each rotation then closes the door for 16 rounds. So the operator that leaves could have put off its replacement for ever.
Now no rotation starts for nine rounds after a proposal, or after a key comes into force while a roster is proposed. A lost share waits that much longer for its replacement.

## The restart

| Option for the store | Result |
|---|---|
| A second database, created with the approval, as planned | The archive's index and the guards against an old or unmounted disk belong to the one data directory. Each would have needed two cases. |
| One commit that replaces all records, with a record that the approval leaves behind | Chosen. A store without that record counts as lost, as a missing second database would. |

The operator's roster is in `rosters.json`, outside `data`, because an operator with an empty disk would otherwise dial peers that no longer exist. From "the roster has changed" to ready took 0.7 to 1.7 s with five operators.
With four of nine down, the first start of the new roster takes 30 s.

- `GET /v1/rosters` answers also while the operator is not ready. Members that missed the last round learn their roster from it, and the others are not ready without them.
- A newcomer answers `/readyz` with 200 while it waits. Otherwise its load balancer would drop the messages of the key generation.
- An index changes with the roster, but a bucket's prefix and the `--peer` flag must not. They use an index that an identity key keeps for ever.
- The secret of a mix checkpoint depends on the roster ID.

## The archive

A manifest is signed by its publisher, who must be in the round's roster. A newcomer therefore stores the manifest that it fetched, and serves the transcript under that name. After the whole roster has been replaced, no peer
may have an old round yet, so the backfill then asks the public API of those that have left.

## Key epochs by default

`network propose` and `petrel cluster` now write a key epoch of seven days, or of 20 rounds if that is longer. The tests of the ceremony had to pass `--key-epoch-duration 0`, and the promise check had to learn the header's key members.

## What the tests showed

| Run with real processes, five operators and rounds of 1 s | Rounds | Receipts | Keys | Rosters |
|---|---|---|---|---|
| Ten rotations and two replacements, with pools, killed operators, a killed worker, a lost disk, and a leaver that is dead before its replacement | 273 | 3,199 | 14 | 3 |
| The same after the review | 257 | 3,021 | 14 | 3 |
| The same with the default number of rotations | 141 | 1,575 | 6 | 3 |
| The whole roster replaced, and resized | 107 | 1,209 | | |
| A store lost after the change | 57 | 639 | | 2 |

Each receipt was published once, and a client with only the first network file verified every round. The load was 12 submissions a second, and all processes shared one machine.

A seed of the simulation replaces up to four operators, with up to four faulty ones in each roster. It costs about 1.4 s of CPU time. We ran 20,500 seeds, of which two failed:

| Seeds | Nine operators | Thirteen | Code |
|---|---|---|---|
| Roster changes | 12,500 | 200 | The last 5,500 with nine operators had all fixes of this page. The others preceded the fix for wrong clocks, and the review. |
| Rotations alone | 7,500 | 300 | They had the fix for wrong clocks. Those with nine operators preceded the review's fixes. |

Of the roster seeds, 2,022 had four liars in both rosters, 3,812 changed the size, and 1,030 rotated a key first. They gave 36,742 receipts for a roster's last label, and 29,651 for a first one.

- In an earlier run, three of 1,500 seeds crashed an operator. A member that has missed its roster's last rounds holds the last header, with a gap before it. A peer's request for headers reached into that gap. Any peer could have sent it,
  and no test with real processes had. Six more seeds failed on a nil map in the simulator itself.
- Seed 5,676 found an older fault, in rotations. Six clocks jumped a day ahead, and came back. The rotation kept the highest closed round that it had ever seen, so it joined no attempt until the operator restarted or that day had passed.
  It now follows the present value.
- Rotation seed 4,051 failed on a wrong deadline. Five clocks that were a day ahead had closed 37 rounds within 41 s, so no round could adopt a key before 380 s, and the test waited until 370 s. Its timeout now starts
  at the cutoff of a round that was closed early.
- Checking that a roster is well formed decodes all its keys. We did that before the check for a duplicate and for the signatures, where it took 16% of the simulation's CPU time and was free work for any peer to cause. It now comes last.
- We removed four rules in turn: the last round of a roster, its last label, the nine rounds without a rotation, and the record of the approval. Each removal failed the test that is named for its rule.
- The first commit of the formats broke the test that compares `openapi.yaml` with the types, for a minute.

## What a review found

[The review](reviews/rosters.md) also has a fork by a snapshot, and the defects of the clients.

| Finding | Fix |
|---|---|
| An operator that leaves could sign its roster's last header, restart as retired without the certificate, and never publish that round. If the other signers withheld it, its outputs were lost. The simulation restarts no leaver. | The retired process takes the header from `rosters.json`. |
| A draft with addresses named only indexes. Approved again after a change, it moved whoever had that index now. | The draft and its digest name the roster. |
| The list of differences hid the addresses of operators that stay. The network ignores them, but clients try every listed URL, so a drafter could plant one. | It shows them. |
| Five of nine could become seven of eight, or five of five, without a word. Both resist four malicious operators, but fewer crashes. | The commands warn. |

## Not done

- The code of successor networks is still spread over several packages.
- `tools/promisecheck` follows neither a second key nor a second roster, and `petrel cluster up` starts no newcomer.
- No roster change ran on separate machines, or beside a large round.
