// Input and operator states for which the explorer could give a wrong answer.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { createExplorerPage } from "./support/explorer.js";
import { startNetwork } from "./support/network.js";

const browser = browserSkipReason ? undefined : await launchBrowser();
after(() => browser?.close());

function testExplorer(name, runTest) {
  test(name, { skip: browserSkipReason }, async (t) => {
    const net = await startNetwork(t, 3);
    const explorer = await createExplorerPage(browser, net.proxies[0].url);
    await runTest(net, explorer);
    await explorer.closePage(t);
  });
}

testExplorer("each pasted item gets one verdict, and no ID is guessed", async (net, { page, openPage, waitForText, submitReceipt }) => {
  const receipt = await net.createClient().submit(net.createSubmission("a"));
  for (let round = 1; round <= 10; round++) await net.publishRound();
  const [first, second] = await net.createClient().getInputIds(await net.publishRound(["b", "c"]));
  await net.publishRound();
  const line = JSON.stringify(receipt);
  const [published, unclear, incomplete, ignored] = ["Published.", "Not a submission ID as it stands.", "Incomplete receipt.", "Other text was ignored."];
  const mistyped = "Incomplete or mistyped ID.";
  await openPage();
  await waitForText("#source", "Served by");
  const cases = [
    ...[second.slice(0, -1), `${second}0`, `${second.slice(0, 30)}O${second.slice(31)}`, second.slice(3)].map((text) => [
      `My withdrawals ${first} and ${text} have not arrived`, published, mistyped,
    ]),
    [`  - ${first.slice(0, 40)}\n    ${first.slice(40)}\n  - ${second.slice(0, 40)}\n    ${second.slice(41)}`, published, mistyped],
    [JSON.stringify({ withdrawals: [first, second] }), published, published],
    ...["\n> ", " ", "\u200b"].map((gap) => [`> code: 1${gap}${first.slice(1)}`, published]),
    [`11\n${first.slice(2)}`, published],
    ...["=E2=80=98", "=20", "=09", "=3D", "="].map((escape) => [`id${escape}${first.slice(0, 40)}=\n${first.slice(40)}=E2=80=99.`, published]),
    [`1. ${first.slice(0, -1)}\n${first.endsWith("2") ? 3 : 2}. ${second}`, unclear, published],
    [`${first.slice(0, -1)}\n${first.endsWith("8") ? 9 : 8} Jan 2027`, unclear],
    [`1\n1-${"0".repeat(64)}`, unclear],
    [`${line.slice(0, 200)}\nID: ${first}`, incomplete, published],
    [`:-{ ${first}`, published],
    [`Hi {name},\n${first}`, published, ignored],
    [`${line.slice(150)}\n`.repeat(3), incomplete, incomplete, incomplete],
    [`${line.slice(150)}\n${first}`, incomplete, published],
    [`{"submission_id":"${first}",${line.slice(1)}`, "Damaged receipt."],
    [JSON.stringify({ submission_id: first, receipt }), "Damaged receipt."],
    [first.slice(0, -1) + (first.endsWith("0") ? 1 : 0), "Not in rounds 11 and 12."],
    [first.slice(1), "Not in rounds 1 and 2."],
  ];
  const results = [];
  for (const [text] of cases) {
    await submitReceipt(text);
    await page.locator("#receipt-result", { hasNotText: "Checking" }).waitFor();
    results.push([text, ...(await page.locator("#receipt-result strong").allTextContents())]);
  }
  assert.deepEqual(results, cases);
  const verdict = await page.textContent("#receipt-result");
  assert.match(verdict, /typing error.*Paste the receipt/);
  assert.doesNotMatch(verdict, /refund|repeat/);
});

testExplorer("the keyboard focus survives a cutoff", async (net, { page, openPage, waitForText, submitReceipt }) => {
  const published = await net.createClient().submit(net.createSubmission("a"));
  for (let round = 1; round <= 12; round++) await net.publishRound();
  const getFocusedText = () => page.evaluate(() => globalThis.document.activeElement.textContent);
  const publishRound = async (payload) => {
    const { round } = await net.publishRound([payload]);
    await page.waitForResponse(async (response) => response.url().endsWith("/v1/status") && (await response.json()).latest_round === round);
    await page.waitForResponse("**/v1/status");
  };
  await openPage();
  await waitForText("#round-audit", "--round 1");

  await page.focus("#copy-command");
  await publishRound("b");
  await page.keyboard.press("Enter");
  await waitForText("#copy-command:focus", "Copied");
  assert.match(await page.evaluate(() => navigator.clipboard.readText()), /--round 1$/);

  await page.focus("#round-2");
  await waitForText("#round-title", "Round 13");
  await publishRound("c");
  assert.equal(await getFocusedText(), "2");

  await submitReceipt(`${published.submission_id}\n14-${"0".repeat(64)}`);
  await waitForText("#receipt-result", /^Published.*Not received/);
  await page.keyboard.press("Tab");
  await net.publishRound();
  await waitForText("#receipt-result", "Not in rounds 14 and 15");
  assert.equal(await getFocusedText(), "round 1");
  await page.waitForSelector("#round-15");
});

testExplorer("an operator that was paused shows no times and raises no alarm", async (net, { page, openPage, waitForText, overrideResponse }) => {
  await net.publishRound(["a"]);
  await overrideResponse("/v1/rounds/1", (round) => {
    Object.assign(round, { shufflers: [1, 2, 3], timeline: ["decided", "resumed"].map((name) => ({ name, time: round.published_at })) });
  });
  await overrideResponse("/v1/status", (status) => (status.transcripts = { backfill_count: 1, under_replicated_count: 0 }));
  await page.route("**/v1/status", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), state: "no_quorum" } }), { times: 1 });
  await openPage();
  await waitForText("#source", "Served by");
  assert.match(await page.textContent("#alerts"), /^Transcripts are being copied\. This operator is fetching 1\./);
  await waitForText("#round", "Published in");
  assert.match(await page.textContent("#round"), /Published inNot recorded.*took part in the round/s);
});

testExplorer("the first status after a pause makes no published round overdue", async (net, { page, openPage, waitForText, submitReceipt }) => {
  const receipt = await net.createClient().submit(net.createSubmission("a"));
  await net.publishRound();
  await openPage();
  await waitForText("#round", "Published in");
  const alarms = await page.evaluateHandle(() => {
    const { document: { body }, MutationObserver } = globalThis;
    const found = [];
    new MutationObserver(() => found.push(...(body.textContent.match(/No quorum|Overdue|Delayed/g) ?? []))).observe(body, { childList: true, characterData: true, subtree: true });
    return found;
  });
  const status = await (await fetch(`${net.directUrls[0]}/v1/status`)).json();
  const time = new Date(Date.parse(status.time) + 2000 * net.network.round_duration_seconds);
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, state: "no_quorum", latest_round: 0, open_round: 3, time } }), { times: 1 });
  await page.waitForResponse(async (response) => response.url().endsWith("/v1/status") && (await response.json()).state === "no_quorum");
  await submitReceipt(JSON.stringify(receipt));
  await waitForText("#receipt-result", "Published.");
  await page.waitForResponse("**/v1/status");
  assert.deepEqual(await alarms.jsonValue(), []);
});

testExplorer("the default view has the newest round with inputs, of the network that serves it now", async (net, { openPage, waitForText }) => {
  const { header_hash } = await net.publishRound(["a"]);
  for (let round = 2; round <= 15; round++) await net.publishRound();
  await openPage();
  await waitForText("#round-audit", header_hash);
  const successor = await net.startSuccessor();
  const successorHeader = await successor.publishRound();
  net.setFault(({ path }) => fetch(successor.directUrls[0] + path));
  await waitForText("#round-audit", successorHeader.header_hash);
});
