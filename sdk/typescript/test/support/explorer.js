import assert from "node:assert/strict";
import { join } from "node:path";

const TIMEOUT_MILLISECONDS = 120_000;

/** Opens a tab for the explorer at `apiUrl`. `closePage` fails after a script error, a policy violation or a request to another origin. */
export async function createExplorerPage(browser, apiUrl, pageOptions = {}) {
  const page = await browser.newPage({ permissions: ["clipboard-read", "clipboard-write"], timezoneId: "UTC", ...pageOptions });
  const violations = [];
  page.setDefaultTimeout(TIMEOUT_MILLISECONDS);
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && violations.push(message.text()));
  page.on("request", (request) => request.url().startsWith(`${apiUrl}/`) || violations.push(request.url()));

  async function saveScreenshot(name) {
    const directory = process.env.PETREL_SCREENSHOT_DIR;
    if (directory) await page.screenshot({ path: join(directory, `${name.replace(/\W+/g, "-")}.png`), fullPage: true });
  }

  return {
    page,
    saveScreenshot,
    openPage: (fragment = "") => page.goto(`${apiUrl}/${fragment}`),
    waitForText: (selector, text) => page.locator(selector, { hasText: text }).first().waitFor(),
    /** Serves the page the current document at `path` after `modifyDocument` has changed it. */
    async overrideResponse(path, modifyDocument) {
      const json = await (await fetch(apiUrl + path)).json();
      modifyDocument(json);
      await page.route(`**${path}`, (route) => route.fulfill({ json }));
    },
    async submitReceipt(text) {
      await page.getByLabel("Submission ID or receipt").fill(text);
      await page.getByRole("button", { name: "Check status" }).click();
    },
    async closePage(t) {
      await saveScreenshot(t.name);
      await page.close();
      assert.deepEqual(violations, []);
    },
  };
}
