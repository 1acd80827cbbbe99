# `Abandon` accepted a mistyped network ID

Status: fixed

**Found by** an independent model tester of the clients, from reading. The call succeeded for any ID while a late charge was pending, and the intended network stayed open.

**Cause.** The Go check counted the expired charges of all networks. TypeScript was right.

**Fix.** It counts only the charges of the named network.

**Cost.** None.

**Test.** `payout.TestRefusedCharges`, `MistypedAbandonment`.
