// Networks whose rounds a test publishes by hand. Each operator is the real Go HTTP
// server behind a proxy, in which the test can make it fail or give false answers.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { after } from "node:test";
import { Client, parseIssuerKey, parseNetwork, PAYLOAD_SIZE } from "../../dist/index.js";
import { repositoryDirectory } from "./cluster.js";

const child = spawn("go", ["run", "./internal/operator/api/apitest/serve"], { cwd: repositoryDirectory, stdio: ["pipe", "pipe", "inherit"] });
const responses = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
after(() => child.stdin.end());

async function sendCommand(command) {
  child.stdin.write(`${JSON.stringify(command)}\n`);
  return JSON.parse((await responses.next()).value);
}

export const NEW_OPERATOR = 0;

export function encodePayload(text) {
  return new TextEncoder().encode(text.padEnd(PAYLOAD_SIZE, "\0"));
}

export function decodePayload({ payload }) {
  return new TextDecoder().decode(payload).replaceAll("\0", "");
}

export async function createTemporaryDirectory(t) {
  const directory = await mkdtemp(join(tmpdir(), "petrel-sdk-"));
  t.after(() => rm(directory, { recursive: true, force: true }));
  return directory;
}

/** Serves `handleRequest` on a free loopback port until test `t` ends, and returns the URL. */
export async function startServer(t, handleRequest) {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

// A fault is a function of `{path, body, forward}` that returns a Response, or throws to
// drop the connection. `forward(path, body)` asks the honest operator.

export const dropConnection = () => Promise.reject(new Error("dropped"));
export const dropReply = ({ forward }) => forward().then(dropConnection);
export const holdRequest = () => new Promise(() => {});

export function refuseWith(status, code, retryAfterSeconds = 1) {
  const headers = { "Content-Type": "application/problem+json", "Retry-After": retryAfterSeconds };
  return () => new Response(JSON.stringify({ code, detail: "line\n\u001b[2J" }), { status, headers });
}

/** Returns a fault that lets `editDocument` change the honest JSON answer. */
export function editResponse(editDocument) {
  return async ({ forward }) => {
    const document = await (await forward()).json();
    editDocument(document);
    return Response.json(document);
  };
}

/** Moves the clocks of this process and of the operators forward by whole rounds, until test `t` ends. */
export function advanceClock(t, net, roundCount) {
  const offsetMs = roundCount * net.network.round_duration_seconds * 1000;
  net.setClockOffset(offsetMs);
  shiftDeviceClock(t, offsetMs);
}

export function shiftDeviceClock(t, offsetMs) {
  Date.now.mock?.restore();
  t.mock.method(Date, "now", () => new Date().getTime() + offsetMs);
}

/** Returns a fault that applies `fault` to the paths that match `pattern`. */
export function limitToPaths(pattern, fault) {
  return (request) => (pattern.test(request.path) ? fault(request) : request.forward());
}

async function startProxy(t, targetUrl) {
  const proxy = { fault: undefined, clockOffsetMs: 0, requests: [] };
  proxy.url = await startServer(t, async (request, response) => {
    try {
      const { method, url: path, headers } = request;
      const body = method === "POST" ? await buffer(request) : undefined;
      proxy.requests.push({ method, path, body, headers, time: performance.now() });
      const forward = async (newPath = path, newBody = body) => {
        const answer = await fetch(targetUrl + newPath, { method, body: newBody });
        if (newPath !== "/v1/status") return answer;
        const status = await answer.json();
        return Response.json({ ...status, time: new Date(Date.parse(status.time) + proxy.clockOffsetMs) });
      };
      const answer = await (proxy.fault?.({ path, body, forward }) ?? forward());
      const answerHeaders = [...answer.headers].filter(([name]) => !["content-length", "content-encoding"].includes(name));
      response.writeHead(answer.status, { "access-control-allow-origin": "*", ...Object.fromEntries(answerHeaders) });
      for await (const chunk of answer.body ?? []) response.write(chunk);
      response.end();
    } catch {
      response.destroy();
    }
  });
  return proxy;
}

async function openNetwork(t, { file, issuerKeyText }) {
  const networkId = file.network_id;
  const directUrls = file.operators.map((operator) => operator.api_url);
  const proxies = await Promise.all(directUrls.map((url) => startProxy(t, url)));
  for (const operator of file.operators) operator.api_url = proxies[operator.index - 1].url;
  const network = parseNetwork(file);
  const issuerKey = parseIssuerKey(issuerKeyText);
  const indexes = file.operators.map((operator) => operator.index);
  const createClient = (options) => new Client(network, { preferredEntries: indexes, hedgeDelayMs: 60_000, ...options });
  const createSubmission = (text, label = 1) => createClient().authorize(createClient().encrypt(encodePayload(text), label), issuerKey, label);
  let nextRound = 1;
  return {
    network,
    issuerKey,
    issuerKeyText,
    proxies,
    directUrls,
    /** By default the client asks operators in roster order and does not hedge. */
    createClient,
    createSubmission,
    countRequests: () => proxies.map((proxy) => proxy.requests.length),
    setFault(fault, operators = indexes) {
      for (const operator of operators) proxies[operator - 1].fault = fault;
    },
    /** Publishes the next round with the submissions received so far and with `texts`. Returns its header. */
    async publishRound(texts = [], amendments = []) {
      for (const text of texts) await fetch(`${directUrls[0]}/v1/submissions`, { method: "POST", body: createSubmission(text, nextRound) });
      nextRound++;
      return sendCommand({ action: "publishRound", networkId, amendments });
    },
    /** Like publishRound, but until removeForgery every operator serves the true lists with a false shuffle proof. */
    publishForgedRound() {
      nextRound++;
      return sendCommand({ action: "publishRound", networkId, isForged: true });
    },
    /** Publishes the next round, which adopts a fresh key. Returns the key's first label. */
    adoptKey() {
      nextRound++;
      return sendCommand({ action: "adoptKey", networkId });
    },
    /** Publishes two rounds that adopt a roster of `members`, each a present index or NEW_OPERATOR. Returns its `firstLabel` and `operators`. */
    changeRoster(members, threshold) {
      nextRound += 2;
      return sendCommand({ action: "changeRoster", networkId, members, threshold });
    },
    /** Makes `operators` serve a second, empty history. */
    async forkNetwork(operators) {
      const forkId = await sendCommand({ action: "fork", networkId, operators });
      return {
        publishRound: (amendments) => sendCommand({ action: "publishRound", networkId: forkId, amendments }),
        changeRoster: (members, threshold) => sendCommand({ action: "changeRoster", networkId: forkId, members, threshold }),
      };
    },
    async publishRoundsUntil(lastRound) {
      while (nextRound <= lastRound) await this.publishRound();
    },
    /** Makes the next round, and the later ones of its key, rounds with `key_lost`. */
    loseKey: () => sendCommand({ action: "loseKey", networkId }),
    removeForgery: () => sendCommand({ action: "removeForgery", networkId }),
    /** Adds `count` submissions with random payloads to the next round, and returns their IDs. */
    addSubmissions: (count, label = nextRound) => sendCommand({ action: "addSubmissions", networkId, count, label }),
    /** Makes the status of `operators` show a clock that differs from this machine's by `offsetMs`. */
    setClockOffset(offsetMs, operators = indexes) {
      for (const operator of operators) proxies[operator - 1].clockOffsetMs = offsetMs;
    },
    /** Returns a valid receipt for a submission that no round will publish. */
    signReceipt: (submission) => sendCommand({ action: "signReceipt", networkId, submission: Buffer.from(submission).toString("base64") }),
    signHeader: (header) => sendCommand({ action: "signHeader", networkId, header }),
    /** Publishes a closing amendment and all remaining rounds, and returns the successor. */
    startSuccessor: async () => openNetwork(t, await sendCommand({ action: "startSuccessor", networkId })),
  };
}

/** Starts a network whose round 1 stays open for `roundSeconds`, by default an hour. */
export async function startNetwork(t, operatorCount = 5, operatorNames = [], roundSeconds = undefined) {
  return openNetwork(t, await sendCommand({ action: "startNetwork", operatorCount, operatorNames, roundSeconds }));
}

/** Like startNetwork, with key epochs. */
export async function startRotatingNetwork(t) {
  return openNetwork(t, await sendCommand({ action: "startNetwork", operatorCount: 3, hasKeyEpochs: true }));
}
