import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

// fetch is a mock, so no connection is opened.
const PROGRAM = `
  import { fetchText } from ${JSON.stringify(new URL("../dist/client/http.js", import.meta.url))};
  const response = new Response("sent");
  if (process.env.HAS_RETRY_DISPATCHER) globalThis[Symbol.for("undici.globalDispatcher.1")] = new (class RetryAgent {})();
  if (process.env.UNDICI_8_DISPATCHER) {
    globalThis[Symbol.for("undici.globalDispatcher.1")] = new (class Dispatcher1Wrapper {})();
    globalThis[Symbol.for("undici.globalDispatcher.2")] = { constructor: { name: process.env.UNDICI_8_DISPATCHER } };
  }
  if (process.env.LATE_HTTP_PROXY) process.env.HTTP_PROXY = process.env.LATE_HTTP_PROXY;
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
    ["https://operator.test", { HTTPS_PROXY: PROXY, https_proxy: "", NODE_USE_ENV_PROXY: "1" }, false],
    ["http://operator.test", { HTTP_PROXY: PROXY, HAS_RETRY_DISPATCHER: "1" }, false],
    ["http://operator.test", { HTTP_PROXY: PROXY, UNDICI_8_DISPATCHER: "ProxyAgent" }, true],
    ["http://operator.test", { HTTP_PROXY: PROXY, UNDICI_8_DISPATCHER: "Agent" }, false],
    ["http://operator.test", { HTTPS_PROXY: PROXY, LATE_HTTP_PROXY: PROXY, NODE_USE_ENV_PROXY: "1" }, false],
    ["http://192.0.2.9", { HTTP_PROXY: PROXY, NO_PROXY: "2.9" }, false],
    ["http://192.0.2.9", { HTTP_PROXY: PROXY, NO_PROXY: ".2.9", NODE_USE_ENV_PROXY: "1" }, false],
    ["http://192.0.2.9:81", { HTTP_PROXY: PROXY, NO_PROXY: "192.0.2.9" }, true],
    ["http://127.0.0.1:1", { ALL_PROXY: PROXY }, true],
  ]) {
    const output = execFileSync(process.execPath, ["--no-warnings", "--input-type=module", "--eval", PROGRAM, url], { env, encoding: "utf8" });
    assert.match(output, isSent ? /^sent/ : /would bypass the proxy/, JSON.stringify([url, env]));
    assert.doesNotMatch(output, /hunter/);
  }
});

test("a request that is allowed reaches the proxy, and resolves no host name", { skip: !hasProxySupport }, async (t) => {
  const proxy = createServer((_, response) => response.end("proxied")).listen(0, "127.0.0.1");
  proxy.on("connect", (_, socket) => socket.write("HTTP/1.1 200 OK\r\n\r\n", () => proxy.emit("connection", socket)));
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const program = `process.getBuiltinModule("node:dns").lookup = () => process.exit(1);${PROGRAM.replace(/.*(new Response|globalThis\.fetch).*/g, "")}`;
  const env = { HTTP_PROXY: `http://127.0.0.1:${proxy.address().port}`, NODE_USE_ENV_PROXY: "1" };
  const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program, "http://operator.test"], { env });
  assert.equal(stdout, "proxied\n");
});
