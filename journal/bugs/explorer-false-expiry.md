# The explorer advised a refund for a mistyped or invented ID

Status: fixed

An independent model tester of the explorer found these faults in Chromium, on release 0.3.0. A list number on the next line completed a truncated ID. That ID, like any mistyped one, got the title "Expired" and the advice to refund or repeat.

Every ID with a past label has an absence proof. The verdict now names the two rounds that lack the ID, lists a typing error, another network and an expiry as causes, and asks for the receipt. An ID that borrows fewer than nine digits from a following line, with text after them, counts only if the network holds it.

Cost: no verdict has the title "Expired" any more. Test: "each pasted item gets one verdict, and no ID is guessed" in `sdk/typescript/test/explorer-answers.test.js`.
