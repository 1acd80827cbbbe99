import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { promisify } from "node:util";
import { generateFiles } from "../explorer/bundle.js";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { petrelPath, startCluster } from "./support/cluster.js";
import { createExplorerPage } from "./support/explorer.js";

const MARKUP = '<img src=x onerror="alert(1)">';

test("the committed explorer bundle is up to date", async () => {
  for (const [path, expected] of Object.entries(generateFiles())) {
    assert.ok((await readFile(path, "utf8")) === expected, `${path} is stale: run "npm run explorer" in sdk/typescript`);
  }
});

describe("the explorer of a real cluster", { skip: browserSkipReason }, () => {
  let browser, cluster, page, receipt, closePage, openPage, overrideResponse, submitReceipt, waitForText;

  async function publishSubmissions(count) {
    const flags = ["--network", cluster.networkPath, "--issuer-key", cluster.issuerKeyPath, "--state", join(cluster.directory, `state-${count}`)];
    const { stdout } = await promisify(execFile)(petrelPath, ["submit", ...flags, "--wait", "--random", String(count)]);
    return JSON.parse(stdout.split("\n")[0]);
  }

  before(async () => {
    cluster = await startCluster({ roundDuration: "5s" });
    browser = await launchBrowser();
    receipt = await publishSubmissions(3);
  });
  after(async () => {
    await browser?.close();
    await cluster?.stop();
  });
  beforeEach(async () => {
    ({ page, closePage, openPage, overrideResponse, submitReceipt, waitForText } = await createExplorerPage(browser, cluster.apiUrls[0]));
  });
  afterEach((t) => closePage(t));

  test("counts down by the operator's clock and shows the failure margin", async () => {
    await page.clock.install({ time: new Date("2001-01-01") });
    await openPage();
    await waitForText("main", "no substitute for your own verifier");
    await waitForText("#operators", /9 of 9 ready\s*4 more may fail/);
    const openRound = Number((await page.textContent("#open-round-title")).match(/\d+/));
    assert.ok(openRound > receipt.round);
    assert.match(await page.textContent("#countdown"), /^0:0[1-5]$/);
    await page.locator("#open-round-title", { hasNotText: `Round ${openRound} ` }).waitFor();
  });

  test("opens a round, copies its command and checks a receipt by keyboard", async () => {
    async function activateByKeyboard(id) {
      await page.waitForSelector(`#${id}`);
      for (let pressCount = 0; (await page.evaluate(() => document.activeElement.id)) !== id; pressCount++) {
        assert.ok(pressCount < 60, `Tab does not reach ${id}`);
        await page.keyboard.press("Tab");
      }
      await page.keyboard.press("Enter");
    }
    const round = receipt.published_round;
    await openPage(`#from=${round}`);
    await activateByKeyboard(`round-${round}`);
    await page.waitForSelector("#round:focus");
    await waitForText("#round", new RegExp(`Round ${round}\\s*Submissions3Shuffles`));
    const { shufflers } = await (await fetch(`${cluster.apiUrls[0]}/v1/rounds/${round}`)).json();
    assert.deepEqual(await page.locator(".timeline li:has(.bar.proof) bdi").allTextContents(), shufflers.map((index) => `operator-${index}`));
    await activateByKeyboard("copy-command");
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), `petrel verify --network network.json --round ${round}`);
    for (let pollCount = 0; pollCount < 2; pollCount++) await page.waitForResponse("**/v1/status");
    assert.equal(await page.textContent("#copy-command:focus"), "Copied");

    await activateByKeyboard("receipt-shortcut");
    await page.keyboard.insertText(JSON.stringify(receipt));
    await page.keyboard.press("Tab");
    await page.keyboard.press("Enter");
    await waitForText("#receipt-result", new RegExp(`^Published. It is in round ${round},.*Valid receipt.*${receipt.submission_id}$`));
  });

  test("gives each pasted text its verdict", async () => {
    const encodeReceipt = (changes) => JSON.stringify({ ...receipt, ...changes });
    await openPage();
    await waitForText("#source", "Served by operator-1");
    for (const [text, expected] of [
      [`\ufeff ${JSON.stringify(receipt, null, 2).replaceAll("\n", "\r\n")}\n\n`, ["Published."]],
      [` ${receipt.submission_id.toUpperCase()}\n`, ["Published."]],
      [JSON.stringify([receipt, receipt]), ["Published.", "Published."]],
      [JSON.stringify({ results: [{ receipt }, { problem: { code: "expired", detail: MARKUP } }] }), ["Published.", "A refusal, not a receipt."]],
      [encodeReceipt({ signatures: receipt.signatures.slice(0, 4) }), ["Not signed by this network."]],
      [encodeReceipt({ submission_id: `${receipt.round}-${"0".repeat(64)}` }), ["Damaged receipt."]],
      [`${encodeReceipt()}\n${encodeReceipt({ batch: { ...receipt.batch, lane: "1" } })}`, ["Published.", "Not signed by this network."]],
      [MARKUP, ["Not a submission ID or a receipt."]],
      ["{}\n".repeat(21), ["Not a submission ID or a receipt."]],
      [`${receipt.submission_id}\n`.repeat(21), ["Only the first 20 items are checked.", ...Array(20).fill("Published.")]],
      [encodeReceipt().slice(1), ["Incomplete receipt."]],
      [JSON.stringify(receipt, null, 2).slice(1, -200), ["Incomplete receipt."]],
      [encodeReceipt().replace(/.{72}/g, "$&\n"), ["Published."]],
      [JSON.stringify(encodeReceipt()), ["Published."]],
      [`${"Subject: [support] my withdrawal\n".repeat(30)}${encodeReceipt().replace(/.{1,70}/g, "> $&\n")}\nThanks`, ["Published.", "Other text was ignored."]],
      [`${encodeReceipt().slice(0, 200)}\n${encodeReceipt()}`, ["Incomplete receipt.", "Published."]],
    ]) {
      await submitReceipt(text);
      await page.locator("#receipt-result", { hasNotText: "Checking" }).waitFor();
      assert.deepEqual(await page.locator("#receipt-result strong").allTextContents(), expected);
    }
  });

  test("refuses a claim of publication without a valid proof", async () => {
    await openPage();
    await waitForText("#source", "Served by operator-1");
    for (const [modifyLookup, expected] of [
      [(lookup) => delete lookup.proof, /Not published yet|No proof yet/],
      [(lookup) => (lookup.proof.rounds[0].header.signatures.length = 4), "sent an invalid proof"],
    ]) {
      await overrideResponse(`/v1/submissions/${receipt.submission_id}`, modifyLookup);
      await submitReceipt(JSON.stringify(receipt));
      await waitForText("#receipt-result", expected);
    }
  });

  test("keeps operator text as text, ignores unknown events and fits a phone", async () => {
    const round = receipt.published_round;
    await overrideResponse("/v1/status", (status) => Object.assign(status, { version: MARKUP, evidence_count: 1 }));
    await overrideResponse(`/v1/rounds/${round}`, (published) => {
      published.header_hash = MARKUP;
      published.timeline.unshift({ name: "unknown_event", operator: 99, time: "2001-01-01T00:00:00Z" });
    });
    await page.setViewportSize({ width: 320, height: 640 });
    await openPage(`#round=${round}`);
    await waitForText("#round-audit", MARKUP);
    await waitForText("footer", MARKUP);
    await waitForText("#alerts", "reports misbehaviour");
    assert.doesNotMatch(await page.textContent(".timeline"), /unknown|NaN|\d h/);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
    assert.ok((await page.locator("#round").boundingBox()).y < 640, "a deep link scrolls to its round");
  });

  test("pages through rounds and names the cause of a missing one", async () => {
    await overrideResponse("/v1/status", (status) => Object.assign(status, { latest_round: 9000, rounds: [] }));
    const waitForFirstRound = (round) => waitForText("tbody tr:first-child a", new RegExp(`^${round}$`));
    await openPage();
    await waitForText("#round", "Cannot load round 9000: round 9000 is not published");
    for (const [name, expectedRound] of [["Older", 8988], ["Older", 8976], ["Newer", 8988], ["Newer", 9000]]) {
      await page.getByRole("link", { name }).click();
      await waitForFirstRound(expectedRound);
    }
    await page.goBack();
    await waitForFirstRound(8988);
    await openPage(`#round=${receipt.published_round}`);
    await waitForFirstRound(receipt.published_round);
    await waitForText("tbody tr:first-child td", /^3$/);
    await openPage("#round=9001");
    await waitForText("#round", "Round 9001 is not published yet");
  });

  test("shows the empty, in-progress and closed states, and recovers from an outage", async () => {
    await page.route("**/v1/status", (route) => route.abort());
    await openPage();
    await waitForText("#rounds", "Unavailable");
    await overrideResponse("/v1/status", (status) => Object.assign(status, { state: "ready", open_round: 1, latest_round: 0, rounds: [] }));
    await waitForText("#rounds", "No round has been published yet");
    assert.equal(await page.textContent("#alerts"), "");
    await overrideResponse("/v1/amendments", ({ amendments }) => amendments.push({ round: 1, amendment: { version: 1, expiry_round: 9, final_round: 4 } }));
    await overrideResponse("/v1/status", (status) => {
      const time = new Date(Date.parse(JSON.parse(cluster.networkText).genesis_time) + 60_000);
      const timeline = [{ name: "shuffled", operator: 2, time }];
      Object.assign(status, { time, open_round: 3, latest_round: 1, rounds: [{ round: 2, phase: "shuffling", input_count: 1234, timeline }] });
    });
    await waitForText("#round", /Round 2\s*Submissions1,234Shuffles1 of 9.*Shuffling.*operator-3Waiting/);
    await waitForText("#countdown", "Closed");
  });

  // This test destroys the cluster, so it is the last.
  test("shows skipped operators, then the loss of the quorum and of its own operator", async () => {
    await openPage();
    [5, 8].forEach(cluster.killOperator);
    await waitForText("#operators", /7 of 9 ready\s*2 more may fail.*operator-5Down.*operator-8Down/);
    await openPage(`#round=${(await publishSubmissions(2)).published_round}`);
    await waitForText("#round", /Submissions2Shuffles.*Published in/);
    for (const name of ["operator-5", "operator-8"]) await waitForText(".timeline li", `${name}Skipped`);
    await waitForText("#skips", /operator-5 sent nothing.*operator-8 sent nothing/);
    [2, 3].forEach(cluster.killOperator);
    await waitForText("#operators", /5 of 9 ready\s*No more may fail/);
    cluster.killOperator(4);
    await waitForText("#alerts", "No quorum");
    await waitForText("#operators", /4 of 9 ready\s*No quorum: 1 more needed.*operator-4Down/);
    await waitForText("#rounds", "Overdue");
    cluster.killOperator(1);
    await waitForText("#alerts", /the operator does not answer.*The figures below are from/);
    await submitReceipt(JSON.stringify(receipt));
    await waitForText("#receipt-result", /^Status not checked.*Valid receipt/);
    await waitForText("#operators", /^State unknown1 operator-1Unreachable2 operator-2Unknown/);
    assert.ok((await page.getAttribute("#operator-6", "href")).startsWith(`${cluster.apiUrls[5]}/#round=`));
  });
});
