// The explorer across a roster change.
import { test } from "node:test";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { createExplorerPage } from "./support/explorer.js";
import { encodePayload, NEW_OPERATOR, startRotatingNetwork } from "./support/network.js";

test("an open page follows a roster change, and names each round's own operators", { skip: browserSkipReason }, async (t) => {
  const [net, browser] = await Promise.all([startRotatingNetwork(t), launchBrowser()]);
  t.after(() => browser.close());
  const client = net.createClient();
  const submitPayload = (label) => client.submit(client.authorize(client.encrypt(encodePayload("a"), label), net.issuerKey, label));
  const explorer = await createExplorerPage(browser, net.directUrls[2]);
  const { openPage, submitReceipt, waitForText } = explorer;
  await openPage();
  await waitForText("#source", "operator-3 (no. 3)");

  const { firstLabel } = await net.changeRoster([3, NEW_OPERATOR, NEW_OPERATOR, NEW_OPERATOR, NEW_OPERATOR], 3);
  await waitForText("#alerts", /The operators change with round 18\..*operator-3, operator-2-from-2/);
  await client.refreshConfiguration();
  const earlierReceipt = await submitPayload(firstLabel - 1);
  await net.publishRoundsUntil(firstLabel - 1);
  const laterReceipt = await submitPayload(firstLabel);
  await net.publishRound();
  await waitForText("#source", "operator-3 (no. 1)");
  await waitForText("#operators", "5 of 5 ready");

  for (const [receipt, signers, shufflers] of [
    [earlierReceipt, "2 of 3", /operator-1.*operator-2/], [laterReceipt, "3 of 5", /operator-3.*operator-2-from-2.*operator-3-from-2/],
  ]) {
    await submitReceipt(JSON.stringify(receipt));
    await waitForText("#receipt-result", new RegExp(`^Published.*round ${receipt.round}.*Valid receipt: ${signers}`));
    await openPage(`#round=${receipt.round}`);
    await waitForText("#round-detail", shufflers);
    await waitForText("#round-detail", signers);
  }
  await explorer.closePage(t);
});
