// What the explorer shows to an administrator on call: causes, the pool, the history and key epochs.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { getCutoffTime } from "../dist/protocol/index.js";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { createExplorerPage } from "./support/explorer.js";
import { startNetwork } from "./support/network.js";

const NAMES = ["Waterloo", "Tokyo", "Oslo", "Cape Town", "Auckland"];
/** Two rounds share a column of the chart. */
const ROUND_SECONDS = 300;
const MARKUP = '<img src=x onerror="alert(1)">';
const CASCADE = [
  [0, "sealed"], [0.1, "input_opened"], [0.2, "decided"], [1, "shuffled", 1], [1.2, "shuffled", 2], [1.4, "shuffled", 4],
  [2.5, "proved", 1], [2.7, "proved", 2], [2.9, "proved", 4], [4, "chain_verified"], [4.2, "gate_opened"],
  [4.8, "slice_combined", 1], [5.4, "decrypted"],
];

describe("the explorer's causes", { skip: browserSkipReason }, () => {
  let browser, net, explorer, page, waitForText;

  before(async () => (browser = await launchBrowser()));
  after(() => browser?.close());
  beforeEach(async (t) => {
    net = await startNetwork(t, NAMES.length, NAMES, ROUND_SECONDS);
    explorer = await createExplorerPage(browser, net.directUrls[0]);
    ({ page, waitForText } = explorer);
  });
  afterEach((t) => explorer.closePage(t));

  const getTime = (round, seconds) => new Date(getCutoffTime(net.network, round) + 1000 * seconds);
  const setStatus = (changes) => explorer.overrideResponse("/v1/status", (status) => Object.assign(status, changes));
  const listTexts = (selector) => page.locator(selector).allTextContents();

  /** Returns a round that takes 5.6 s from `startSeconds` after its cutoff. */
  function createRound(round, startSeconds, changes) {
    const timeline = CASCADE.map(([seconds, name, operator]) => ({ name, operator, time: getTime(round, startSeconds + seconds) }));
    const published_at = getTime(round, startSeconds + 5.6);
    const input_count = 40_000 + ((round * 7919) % 20_000);
    return { round, header_hash: "0", input_count, shufflers: [1, 2, 4], skipped: [3, 5], usage: {}, timeline, published_at, ...changes };
  }

  /** Serves `getRound(round)` for every round, and drops the connection if that is undefined. */
  async function serveRounds(latestRound, getRound) {
    await setStatus({ latest_round: latestRound, open_round: latestRound + 1, time: getTime(latestRound, 60) });
    await page.route(/\/v1\/rounds\/\d+$/, (route) => {
      const json = getRound(Number(route.request().url().split("/").at(-1)));
      return json ? route.fulfill({ json }) : route.abort();
    });
  }

  test("names each delay and each skipped operator, and draws the time before a late start", async () => {
    const delays = [
      { cause: "no_quorum", seconds: 35 }, { cause: "exclusion", operator: 3, seconds: 1.5 },
      { cause: "view_change", seconds: 1 }, { cause: MARKUP, seconds: 0.2 },
    ];
    await serveRounds(1, (round) => createRound(round, 35.2, { delays, skips: [{ operator: 3, reason: "disk_full" }] }));
    await explorer.openPage();
    await waitForText("#round", "Published in40.8 s");
    assert.deepEqual(await listTexts("#delays li, #skips li"), [
      "35.0 s This operator had no quorum.",
      "1.5 s 3 Oslo was awaited until it was skipped.",
      "1.0 s The leader of the agreement failed and was replaced.",
      `200 ms This operator caused a delay: ${MARKUP}.`,
      "3 Oslo had a full disk.",
      "5 Auckland has no reason recorded here.",
    ]);
    assert.deepEqual((await listTexts(".timeline .step")).slice(0, 2), ["Late start35.2 s", "Agreement200 ms"]);
  });

  test("charges a short pause of the serving operator to no other", async () => {
    await serveRounds(1, (round) => createRound(round, 0, { delays: [{ cause: "paused", seconds: 1.1 }] }));
    await explorer.openPage();
    await waitForText("#delays", "1.1 s This operator was paused.");
    assert.deepEqual(await listTexts(".shuffled .duration"), Array(3).fill("Untimed"));
    assert.equal(await page.locator(".shuffled .bar[title]").count(), 0);
  });

  test("charts a day, in which no slow, missed, unloaded or overdue round is hidden", async () => {
    const roundCount = 86_400 / ROUND_SECONDS;
    const latestRound = roundCount + 50;
    const unusualRounds = {
      51: createRound(51, 35.2, { input_count: 7, delays: [{ cause: "no_quorum", seconds: 35 }] }),
      50: createRound(50, 100),
      90: createRound(90, 20, { usage: undefined, input_count: 8 }),
      91: undefined,
    };
    const requestedRounds = new Set();
    await serveRounds(latestRound, (round) => {
      requestedRounds.add(round);
      return round in unusualRounds ? unusualRounds[round] : createRound(round, 0);
    });
    await explorer.openPage();
    await waitForText("#slowest", `(${roundCount} not loaded)`);
    assert.ok(!requestedRounds.has(51), "the history loads while it is off screen");

    await page.getByRole("button", { name: "Chart" }).click();
    await waitForText("#slowest", "(1 not loaded)");
    assert.equal(await page.locator("#time-chart a.unloaded").count(), 1);
    delete unusualRounds[91];
    await waitForText("#slowest", "Slowest rounds");
    assert.equal(await page.textContent("#history-title"), "Rounds of the last 24 h");
    assert.deepEqual((await listTexts("#slowest li")).slice(0, 2), [
      "Round 51: 40.8 s, size 7. This operator had no quorum (35.0 s).",
      "Round 90: reached this operator after 25.6 s, size 8.",
    ]);
    assert.equal(await page.locator("#time-chart a").count(), roundCount / 2);
    await explorer.saveScreenshot("history");

    await page.setViewportSize({ width: 320, height: 568 });
    const [bar, chart] = await Promise.all(
      ["#time-chart [href='#round=51'] .bar", "#time-chart .columns"].map((selector) => page.locator(selector).boundingBox()),
    );
    assert.ok(bar.width >= 1 && bar.height >= chart.height - 2, `the slowest bar has ${bar.width} by ${bar.height} px`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
    await page.click("#slowest-51");
    await waitForText("#delays", "had no quorum");

    await setStatus({ latest_round: latestRound, open_round: latestRound + 2, time: getTime(latestRound + 1, 190) });
    await waitForText("#slowest li:first-child", `Round ${latestRound + 1}: unpublished after 190.0 s`);
    assert.equal(await page.locator("#time-chart .overdue").count(), 1);
  });

  test("lists the workers, and forgets their states when the operator does not answer", async () => {
    const resources = { core_count: 8, memory_limit_bytes: 2 ** 35, disk_free_bytes: 2 ** 36, peak_rss_bytes: 2 ** 29 };
    const workers = [{ name: "a", state: "active", ...resources }, { name: MARKUP, state: "disconnected", core_count: 0 }];
    await setStatus({ workers });
    await explorer.openPage();
    await waitForText("#pool", "1 of 2 active");
    assert.deepEqual(await listTexts("#pool li"), [
      "a8 cores, 64.0 GiB of disk free, peak memory 512 MiB of 32.0 GiBActive", `${MARKUP}Disconnected`,
    ]);
    await explorer.saveScreenshot("pool");
    await page.route("**/v1/status", (route) => route.abort());
    await waitForText("#pool", /State unknown.*GiBUnknown/);
  });

  test("explains the last round of a key, and a round whose key is lost", async () => {
    await net.publishRound();
    await explorer.overrideResponse("/v1/rounds/1", (round) => (round.key_lost = true));
    await page.route("**/v1/submissions/*", (route) => route.fulfill({ json: { status: "pending" } }));
    await setStatus({ open_round: 2, time: getTime(1, 5), key: { first_label: 1, next_id: "a", next_first_label: 3 } });
    await explorer.openPage();
    await waitForText("#open-round", "Key sinceround 1");
    await waitForText("#rules", "This is the last round of the current key. A submission that misses it expires");
    await waitForText("#round", "too few shares of its key are left");
    await explorer.submitReceipt(`2-${"0".repeat(64)}`);
    await waitForText("#receipt-result", /^Not published yet.*its outcome is certain by .*\(round 2\)/);

    await setStatus({ latest_round: 2, open_round: 3, time: getTime(2, 5), key: { first_label: 3, next_first_label: 9 } });
    await waitForText("#receipt-result", "No proof yet. Round 2 was the last one of its key.");
    await waitForText("#open-round", "Key sinceround 3");
    await waitForText("#rules", "gets its receipt when the next round reaches the minimum size");
  });
});
