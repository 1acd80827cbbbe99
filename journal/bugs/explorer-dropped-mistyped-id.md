# The explorer dropped a mistyped ID beside a correct one

Status: fixed

A trial in a browser found it on release 0.4.0. For "My withdrawals A and B have not arrived", with a typing error in B, the page showed only a green verdict for A.

The parser reported other text only for lines without an ID. It now returns everything that resembles an ID as an item, and the page quotes it in a verdict of its own.

Cost: a transaction hash in the text gets that verdict too, and prose takes up to twice as long to parse. Test: "each pasted item gets one verdict, and no ID is guessed" in `sdk/typescript/test/explorer-answers.test.js`, in Chromium.
