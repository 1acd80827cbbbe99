import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

// fetch is a mock, so no connection is opened.
const PROGRAM = `
  import { fetchText } from ${JSON.stringify(new URL("../dist/client/http.js", import.meta.url))};
  const response = new Response("sent");
  globalThis.fetch = async () => response;
  console.log(await fetchText(process.argv[1], { signal: new AbortController().signal }).catch((error) => error.message));`;
const PROXY = "http://user:hunter@proxy.test:1";
const hasProxySupport = process.allowedNodeEnvironmentFlags.has("--use-env-proxy");

test("a request fails if Node.js would bypass the proxy", () => {
  for (const [url, env, isSent] of [
    ["http://operator.test", {}, true],
    ["http://operator.test", { all_proxy: PROXY, NODE_USE_ENV_PROXY: "1" }, false],
    ["http://operator.test", { HTTP_PROXY: PROXY }, false],
    ["http://operator.test", { HTTPS_PROXY: PROXY, NODE_USE_ENV_PROXY: "1" }, false],
    ["https://operator.test", { HTTPS_PROXY: PROXY, NODE_USE_ENV_PROXY: "1" }, hasProxySupport],
    ["http://operator.test", { ALL_PROXY: PROXY, NO_PROXY: "ator.test," }, false],
    ["http://a.operator.test", { ALL_PROXY: PROXY, NO_PROXY: "other.test, operator.test" }, true],
    ["http://127.0.0.1:1", { ALL_PROXY: PROXY }, true],
  ]) {
    const output = execFileSync(process.execPath, ["--no-warnings", "--input-type=module", "--eval", PROGRAM, url], { env, encoding: "utf8" });
    assert.match(output, isSent ? /^sent/ : /would bypass the proxy/, JSON.stringify([url, env]));
    assert.doesNotMatch(output, /hunter/);
  }
});
