# An absent operator missed the move of its peers

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** Four operators moved while a fifth was down. With the other four crashed, it dialled the old addresses for ever, and no round was published.

**Cause.** Streams go one way, and peers sent headers only as an answer to a message, which it could not deliver.

**Fix.** A moved operator sends its latest header, with the amendments, to each peer that it has not heard for 3 s. The receiver takes addresses
from any certified header whose configuration hash matches, even one that is ahead of its chain.

**Cost.** One header a second from each moved operator to each silent peer. The message is not new.

**Test.** `publish.TestAbsentOperatorLearnsAnAddressWithoutSendingAMessage`.
