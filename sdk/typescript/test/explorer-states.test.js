// The explorer on a network whose rounds the test publishes by hand, in states that a real cluster reaches only slowly.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { getCutoffTime } from "../dist/protocol/index.js";
import { browserSkipReason, launchBrowser } from "./support/browser.js";
import { createExplorerPage } from "./support/explorer.js";
import { startNetwork } from "./support/network.js";
import { readVectors } from "./support/vectors.js";

const NAMES = ["Waterloo", "Tokyo", "Oslo", "Cape Town", "Auckland"].map((city) => `University of ${city}`);
const TIME = String.raw`\d+ \w+ \d{4}, \d\d:\d\d:\d\d UTC`;

describe("the explorer's states", { skip: browserSkipReason }, () => {
  let browser, net, explorer, page, waitForText;

  before(async () => (browser = await launchBrowser()));
  after(() => browser?.close());
  beforeEach(async (t) => {
    net = await startNetwork(t, NAMES.length, NAMES);
    explorer = await createExplorerPage(browser, net.directUrls[0]);
    ({ page, waitForText } = explorer);
    await page.clock.install();
  });
  afterEach((t) => explorer.closePage(t));

  const getTime = (round, seconds) => new Date(getCutoffTime(net.network, round) + 1000 * seconds);
  const createTimeline = (events) => events.map(([seconds, name, operator]) => ({ name, operator, time: getTime(1, seconds) }));

  async function setStatus(changes) {
    await explorer.overrideResponse("/v1/status", (status) => Object.assign(status, changes));
    await page.clock.fastForward(2000); // The next poll.
  }

  test("follows a withdrawal on a phone through a delay to its publication", async () => {
    const receipt = await net.createClient().submit(net.createSubmission("a"));
    await page.setViewportSize({ width: 320, height: 568 });
    await explorer.openPage();
    await waitForText("#source", "Served by");
    await explorer.submitReceipt(JSON.stringify(receipt));
    await waitForText("#receipt-result", new RegExp(`^Not published yet.* round 1, which closes on ${TIME}, and at the latest by ${TIME}`));
    const { y, height } = await page.locator("#receipt-result strong").boundingBox();
    assert.ok(y >= 0 && y + height <= 568, `the verdict is at y = ${y}`);

    await setStatus({ state: "no_quorum", failure_margin: -1, open_round: 3, time: getTime(2, 5) });
    await waitForText("#receipt-result", /^Delayed.*round 1, which closed on .*fewer than the 3 ready operators.*The receipt stays valid/);
    await waitForText("tbody", /^2–Overdue1–Overdue$/);
    await explorer.saveScreenshot("delayed");

    await page.unrouteAll();
    await net.publishRound();
    await waitForText("#receipt-result", /^Published. It is in round 1/);
    assert.deepEqual(await page.locator("#operators .name").allTextContents(), NAMES.map((name, index) => `${index + 1} ${name}`));
    const overflowing = await page.locator("html, .roster li, .roster li > *").evaluateAll((all) => all.filter((one) => one.scrollWidth > one.clientWidth).length);
    assert.equal(overflowing, 0);
  });

  test("tells a broken promise from an expiry and from another network's receipt", async (t) => {
    const other = await startNetwork(t);
    const [broken, foreign] = [await net.signReceipt(net.createSubmission("a")), await other.signReceipt(other.createSubmission("a"))];
    await explorer.openPage();
    await explorer.submitReceipt([JSON.stringify(broken), broken.submission_id, JSON.stringify(foreign)].join("\n"));
    await waitForText("#receipt-result", /^Not published yet.*Not received.*Not signed by this network. The receipt belongs to another network/);
    await net.publishRound();
    await net.publishRound();
    await waitForText("#receipt-result", /^Not honoured.*Keep the receipt.*Not in rounds 1 and 2\. Signed headers prove/);
  });

  test("shows the causes and the margin of the status", async () => {
    const peers = [{ is_suspected: true }, { is_recovering: true, reason: "data_lost" }, { is_heard: false }, { is_ready: true }];
    await explorer.openPage();
    await setStatus({ state: "recovering", reason: "data_lost", detail: "its data is lost" });
    await waitForText("#alerts", /catching up.*It reports: Its data is lost\.$/);
    await waitForText("#operators", "WaterlooRecovering");
    await setStatus({
      state: "halted",
      reason: "disk_full",
      detail: "the disk has no space for the next round",
      failure_margin: -2,
      evidence_count: 1,
      peers: peers.map((peer, index) => ({ operator: index + 2, is_heard: true, ...peer })),
      transcripts: { backfill_count: 2, under_replicated_count: 17 },
    });
    await waitForText("#alerts", /cannot finish rounds.*The disk has no space.*17 have few copies.*reports misbehaviour/);
    await waitForText("#operators", /^1 of 5 readyNo quorum: 2 more needed.*Halted.*Suspected.*Data lost.*Down.*Up$/);
  });

  test("shows a final round and a pruned round that this operator missed, and downloads files", async () => {
    await net.publishRound(["a"], [{ final_round: 4 }]);
    await explorer.overrideResponse("/v1/rounds/1", (round) => Object.assign(round, { usage: undefined, published_at: getTime(1, 171) }));
    await page.route("**/manifest.json", (route) => route.fulfill({ status: 410, contentType: "application/problem+json", json: { code: "pruned" } }));
    await explorer.openPage("#round=6");
    await waitForText("#alerts", new RegExp(`Round 4 is this network's final round. It takes no submission after ${TIME}`));
    await waitForText("#round", "There is no round 6");
    await explorer.openPage("#round=1");
    await waitForText("#round", /Published inNot recorded.*received the round later.*Pruned.*--round 1 --mirror URL/s);
    await waitForText("tbody", "Not recorded");
    for (const [name, expected] of [["Outputs", "round-1-outputs.txt"], ["Network file", "network.json"]]) {
      const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name }).click()]);
      assert.equal(download.suggestedFilename(), expected);
    }
  });

  test("jumps to a round, a date and the latest, and refuses what is no round number", async () => {
    await setStatus({ open_round: 2001, time: getTime(2000, 1) });
    for (const [fragment, expected] of [["0", /No such round.*“0” is not a round number/s], ["12,", /Round 12\s/], ["1e3", /No such round/], ["1,234", /Round 1234\s/]]) {
      await explorer.openPage(`#round=${fragment}`);
      await waitForText("#round", expected);
    }
    await page.getByRole("textbox", { name: "Round", exact: true }).fill(" 7 ");
    await page.getByRole("button", { name: "Go to round" }).click();
    await waitForText("#round-title", /^Round 7$/);
    await page.getByLabel("Date and time (UTC)").fill(getTime(30, -600).toISOString().slice(0, 16));
    await page.getByRole("button", { name: "Go to date" }).click();
    await waitForText("#round-title", /^Round 30$/);
    await page.getByRole("link", { name: "Latest" }).click();
    await waitForText("#round-title", /^Round 2000$/);
  });

  test("does not claim in an outage that an unknown ID is waiting", async () => {
    const { submission_id } = await net.createClient().submit(net.createSubmission("a"));
    await explorer.openPage();
    await explorer.submitReceipt(`1-${"0".repeat(64)}\n${submission_id}`);
    for (const [state, cause] of [["no_quorum", "fewer than the 3 ready"], ["halted", "cannot finish rounds"], ["recovering", "catching up"], ["ready", "missed its deadline"]]) {
      await setStatus({ state, open_round: 3, time: getTime(2, 5) });
      await waitForText("#receipt-result", new RegExp(`^Not received. This operator does not hold it.*${cause}.*Delayed. It waits for round 1.*Without a receipt, it can expire`));
    }
  });

  test("explains the minimum size of the open round, of an empty round and of a waiting submission", async () => {
    await explorer.openPage();
    await waitForText("#rules", /On time.*published in this round.*even a single submission.*expires without a receipt/);
    await net.publishRound([], [{ min_round_size: 1500 }]);
    for (let round = 2; round <= 4; round++) await net.publishRound();
    await setStatus({ open_round: 5, time: getTime(4, 5) });
    await waitForText("#open-round", "Minimum size1,500");
    await waitForText("#rules", "With fewer than 1,500, the round stays empty");
    await waitForText("#round", /Round 4.*fewer than the minimum of 1,500/s);
    await page.route("**/v1/submissions/*", (route) => route.fulfill({ json: { status: "pending" } }));
    await explorer.submitReceipt(`4-${"0".repeat(64)}`);
    await waitForText("#receipt-result", "Without a receipt, it can expire if round 5 has fewer than the minimum of 1,500");
    await explorer.openPage("#round=3");
    await waitForText("#round", "there was nothing to shuffle");
  });

  test("promises no on-time publication in a network with the rules of release 0.2.0", async () => {
    const { network } = readVectors("release-0.2.0/reserve");
    await page.route("**/v1/network", (route) => route.fulfill({ json: network }));
    await setStatus({ network_id: network.network_id });
    await explorer.openPage();
    await waitForText("#rules", /^Earlier rules.*in this round or the next\.$/);
  });

  test("lists the shufflers of a missed round once the operator has its transcript", async () => {
    await net.publishRound(["a"]);
    const setShufflers = (shufflers, skipped) => explorer.overrideResponse("/v1/rounds/1", (round) => Object.assign(round, { usage: undefined, shufflers, skipped }));
    await setShufflers([], []);
    await explorer.openPage();
    await waitForText("#round", "does not hold the transcript that names the shufflers");
    await setShufflers([4, 2, 3], [1, 5]);
    await waitForText("#round", /Shuffles3 of 5.*Cape TownShuffle 1.*TokyoShuffle 2.*OsloShuffle 3.*WaterlooSkipped.*AucklandSkipped.*received the round later/);
  });

  test("gives no invalid date for a huge round, label or final round", async () => {
    const round = 10 ** 15 - 1;
    await net.publishRound([], [{ final_round: round }]);
    await explorer.openPage(`#round=${round}`);
    await explorer.submitReceipt(`${round}-${"0".repeat(64)}`);
    for (const selector of ["#round", "#receipt-result", "#alerts"]) await waitForText(selector, "a date after the year 9999");
  });

  test("names a phone's time zone, shows its whole date input, and scrolls to the heading of a linked round", async (t) => {
    const { submission_id } = await net.createClient().submit(net.createSubmission("a"));
    await net.publishRound();
    const phone = await createExplorerPage(browser, net.directUrls[0], { viewport: { width: 360, height: 480 }, isMobile: true, hasTouch: true, timezoneId: "Asia/Tokyo" });
    await phone.openPage();
    await phone.submitReceipt(submission_id);
    const formatTokyoTime = (round, seconds) => getTime(round, seconds + 9 * 3600).toISOString();
    for (const selector of ["#round", "#receipt-result"]) await phone.waitForText(selector, `${formatTokyoTime(1, 0).slice(11, 19)} GMT+9`);

    // The first link is below the round. The others lead to the round that is already selected.
    for (const selector of ["#receipt-result a", "#receipt-result a", "#round-1"]) {
      await phone.page.click(selector);
      await phone.page.waitForSelector("#round:focus");
      const { y, height } = await phone.page.locator("#round-title").boundingBox();
      assert.ok(y >= 0 && y + height <= 480, `after a click on ${selector}, the heading is at y = ${y}`);
    }
    assert.ok((await phone.page.locator("#round").boundingBox()).height > 480);

    const dateInput = phone.page.getByLabel("Date and time (Asia/Tokyo)");
    await dateInput.fill(formatTokyoTime(30, -600).slice(0, 16));
    await phone.saveScreenshot("phone");
    for (const width of [1280, 320, 360]) {
      await phone.page.setViewportSize({ width, height: 480 });
      const clippedWidth = await dateInput.evaluate((input) => {
        const unconstrained = input.parentNode.appendChild(input.cloneNode());
        Object.assign(unconstrained.style, { position: "fixed", width: "max-content" });
        const difference = unconstrained.offsetWidth - Math.min(input.offsetWidth, input.parentNode.offsetWidth);
        unconstrained.remove();
        return difference;
      });
      assert.ok(clippedWidth <= 0, `at width ${width}, the date input lacks ${clippedWidth} px`);
    }
    await dateInput.press("Enter");
    await phone.waitForText("#round-title", /^Round 30$/);
    await phone.closePage(t);
  });

  test("draws sequential and overlapping cascades, and names the release wait", async () => {
    const opening = [[0, "sealed"], [0.1, "input_opened"], [0.2, "decided"]];
    const sequential = [
      [1.1, "shuffled", 1], [1.5, "proved", 1], [2.1, "shuffled", 2], [2.5, "proved", 2], [3.1, "shuffled", 4], [3.5, "proved", 4],
      [4, "chain_verified"], [4, "gate_opened"], [4.2, "share_received", 2], [5, "decrypted"],
    ];
    const overlapping = [
      [0.1, "shuffle_started", 1], [0.4, "shuffled", 1], [0.5, "shuffled", 2], [0.6, "shuffled", 3], [0.7, "shuffled", 4], [0.9, "proved", 1],
      [2, "skipped", 3], [2.4, "shuffled", 4], [2.5, "list_received"], [2.7, "proved", 1], [2.8, "proved", 2], [2.9, "proof_received", 4],
      [3.2, "chain_verified"],
    ];
    const slices = [[4, "gate_opened"], [4.1, "shared", 1], [4.3, "slice_combined", 1], [4.4, "slice_received", 2], [4.8, "slices_checked"], [5, "decrypted"]];

    await setStatus({ open_round: 2, time: getTime(1, 3.5), rounds: [{ round: 1, phase: "shuffling", input_count: 1, timeline: createTimeline([...opening, ...overlapping]) }] });
    await explorer.openPage();
    await waitForText("tbody .badge", "Release wait");
    await waitForText("#round", /Shuffles3 of 5.*OsloSkipped/);
    await setStatus({ open_round: 2, time: getTime(1, 3.5), rounds: [{ round: 1, phase: "agreeing", input_count: 0, timeline: createTimeline(opening) }] });
    await waitForText("tbody", "1–Release wait");
    await page.unrouteAll();
    await net.publishRound(["a"]);
    for (const [events, expected] of [
      [sequential, Array(3).fill(["Shuffle: 1.0 s", "Proof: 400 ms"])],
      [[...overlapping, ...slices], [
        ["Shuffle: 300 ms", "Proof: 300 ms", "Decryption: 300 ms"], ["Shuffle: 400 ms", "Proof: 400 ms", "Decryption: 400 ms"], ["Shuffle: 400 ms", "Proof: 500 ms"],
      ]],
    ]) {
      const changes = { shufflers: [1, 2, 4], skipped: [3, 5], timeline: createTimeline([...opening, ...events]), published_at: getTime(1, 5.2) };
      await explorer.overrideResponse("/v1/rounds/1", (round) => Object.assign(round, changes));
      await page.reload();
      await waitForText("#round", "Published in5.2 s");
      assert.deepEqual(await page.locator(".shuffled .bar").evaluateAll((bars) => bars.map((bar) => bar.title)), expected.flat());
    }
    await explorer.saveScreenshot("timeline");
    await page.setViewportSize({ width: 360, height: 640 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  });
});
