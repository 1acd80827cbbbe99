# A receipt with one honest ack can be lost

Status: open

A model's review of the manual and journal listed it. The simulation reproduces it: a malicious entry gives a batch to one honest operator, adds four malicious acks, and that operator crashes. If it returns before the next round closes, and that round reaches its minimum, the receipt is honoured. If it misses both closes, the receipt is lost.

No complete fix keeps the other promises. With four operators down, five acks must make a receipt, so only one signer need be honest. The other honest operators cannot tell its absence from a plain crash, and must publish both rounds on time. An honest entry could wait briefly for a sixth ack, which would narrow the case in which it is the only honest signer itself. That was not tried.

Tests: `TestReceiptIsHonouredIfOnlyHonestSignerMissesOneClose`, and the expected failure `TestReceiptIsHonouredIfOnlyHonestSignerMissesBothCloses`, in `internal/testing/simulation`.
