# The example's device reported another account's withdrawal

Status: fixed

**Found by** an independent model tester of the clients, from reading. With the same `-data`, `-id` and `-to`, a second account got the first one's outcome, although it withdrew nothing.

**Cause.** The device ignored the back end's refusal whenever the saved submission was pending or published.

**Fix.** It stops at a refusal for another account, and asks for another `-id`.

Another independent model tester showed that this missed a withdrawal that was two rounds old: the back end then refuses the label before it looks at the account.
It now also refuses to give the outcome of a submission that another account has paid for.

**Cost.** One more query for each outcome.

**Test.** `wallet.TestWallet`, "a device without its storage is not debited again".
