# A handover that outlives the old operators

Only the old operators served the closing amendment. Once they had stopped, a client with the old network file could not continue, even if it
was given the successor's file. The proof is small: the amendments, and a signed header whose configuration hash covers them.

| Way to get the proof to the successor's operators | Outcome |
|---|---|
| They fetch it | Only reasoned about. They know the predecessor's ID but not its addresses, so each would need a manual step, whose omission shows only when it is too late. |
| It is part of the successor's network file | Impossible. The amendment names the successor's ID, so it comes later. |
| The old operators send it | Built. It needs no authentication, because the successor's ID covers the predecessor's ID, which covers the keys that signed the header. |

Old operators of release 0.2.0 send nothing. A mirror serves the proof then.

A network ID does not cover addresses, and whoever acquires one expired host name could serve a true proof with false addresses. So the successor's
file still needs a quorum of the old URLs, unless the user has supplied it or has chosen the mirror.

`FindNetwork` needs no proof for a network whose ID and file the caller supplies. `FindOpenNetwork` does, because a listed successor may never have been approved.

A mirror replaces the operators only after the network's last header. Before that, only comparing operators can reveal a fork.
