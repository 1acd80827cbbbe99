// One HTTP request to an operator, with limits on the response's size and rate.
import { encodeField } from "../protocol/index.js";
import { throwIfAborted, waitForTimeout } from "./abort.js";
import { ForbiddenError, LocalError, MissingFileError, OperatorError, OversizeError, parseProblem, RefusalError } from "./errors.js";
import { checkProxyIsUsed } from "./proxy.js";

/** A request that receives no byte for this long fails. */
const STALL_TIMEOUT_MS = 20_000;
/** A response that falls STALL_TIMEOUT_MS behind this rate fails. */
export const MIN_BYTES_PER_SECOND = 4 << 10;
const MAX_DOCUMENT_SIZE = 16 << 20;
/** Bounds the objects that parsing a document creates. Honest documents of a size near their limit consist of hashes and signatures. */
const MIN_BYTES_PER_VALUE = 32;
const MAX_PROBLEM_SIZE = 16 << 10;
const MAX_REDIRECT_COUNT = 5;
/** A mirror's 429 or Retry-After is retried for this long. */
const RATE_LIMIT_TIMEOUT_MS = 60_000;
/** The same for a 5xx without Retry-After. That is an outage, or the rate limit of nginx or S3. */
const SERVER_ERROR_TIMEOUT_MS = 2000;

let receivedSize = 0;

/** Returns the number of bytes in all response bodies that this process has received. */
export function getReceivedSize(): number {
  return receivedSize;
}

export interface HttpRequest {
  signal: AbortSignal;
  /** Makes the request a POST. */
  body?: Uint8Array;
  /** How long the server may hold a long poll. */
  waitMs?: number;
  /** The size limit of the response body in bytes. */
  maxSize?: number;
  /** Receives the body in chunks, which are then neither kept nor returned. */
  writeChunk?: (chunk: Uint8Array) => void;
  /** The user has named the server, so the request follows its redirects and waits for its rate limit. */
  isMirror?: boolean;
}

export function isUrl(location: string): boolean {
  return /^https?:\/\//i.test(location);
}

/** Appends `path` to a URL or a directory. A URL keeps its query, such as an access token. */
export function joinLocation(location: string, path: string): string {
  const [base, query] = isUrl(location) ? location.split("#")[0].split(/(\?.*)/) : [location];
  return `${base.replace(/\/+$/, "")}/${path}${query ?? ""}`;
}

const USER_INFO_PATTERN = /^(https?:\/\/)([^/\\?#]*)@/i;

function formatBasicAuthorization(userInfo: string): string {
  const bytes = userInfo.replace(/[^ -~]+/g, encodeURIComponent).replace(/%([\da-f]{2})/gi, (_, hex: string) => String.fromCharCode(parseInt(hex, 16)));
  return `Basic ${btoa(userInfo.includes(":") ? bytes : `${bytes}:`)}`;
}

/** Returns the body of a 200 response. Throws an OperatorError. */
export async function fetchBody(url: string, request: HttpRequest): Promise<Uint8Array> {
  for (let start = performance.now(), delayMs = 50; ; delayMs = Math.min(2 * delayMs, 1000)) {
    try {
      return await fetchBodyOnce(url, request);
    } catch (error) {
      if (!request.isMirror || !(error instanceof OperatorError) || !(error instanceof RefusalError || error.code === "overloaded")) throw error;
      const delaySeconds = error instanceof RefusalError ? error.delaySeconds : error.retryAfterSeconds;
      const isServerError = error instanceof RefusalError && error.status !== 429 && delaySeconds === 0;
      const waitMs = Math.max(1000 * delaySeconds, delayMs);
      if (performance.now() - start + waitMs > (isServerError ? SERVER_ERROR_TIMEOUT_MS : RATE_LIMIT_TIMEOUT_MS)) throw error;
      await waitForTimeout(waitMs, request.signal);
    }
  }
}

function sendRequest(url: string, { body }: HttpRequest, signal: AbortSignal, redirect: "manual" | "follow"): Promise<Response> {
  const userInfo = USER_INFO_PATTERN.exec(url)?.[2]; // fetch refuses a URL that has it.
  return fetch(url.replace(USER_INFO_PATTERN, "$1"), {
    ...(userInfo && { headers: { Authorization: formatBasicAuthorization(userInfo) } }),
    // Without a Content-Type header a browser needs no CORS preflight, which saves a round trip.
    ...(body && { method: "POST", body: new Uint8Array(body) }),
    signal,
    redirect,
    cache: "no-cache", // Round numbers restart when a successor network takes over an address.
    credentials: "omit",
    referrerPolicy: "no-referrer",
  });
}

/** A redirect would let one operator direct requests to any host. That of a mirror needs HTTPS, unless it stays on a host without it. */
async function followRedirects(url: string, request: HttpRequest, signal: AbortSignal, redirectCount = 0): Promise<Response> {
  const response = await sendRequest(url, request, signal, "manual");
  if (!request.isMirror) return response;
  if (response.type === "opaqueredirect") return sendRequest(url, request, signal, "follow"); // A browser applies its own rules.
  const location = [301, 302, 303, 307, 308].includes(response.status) && response.headers.get("Location");
  if (!location) return response;
  const [previous, next] = [new URL(url), new URL(location, url)];
  const isSameHost = previous.protocol === "http:" && next.protocol === "http:" && next.hostname === previous.hostname;
  if (redirectCount === MAX_REDIRECT_COUNT) throw new OperatorError("invalid_response", `more than ${MAX_REDIRECT_COUNT} redirects`);
  if (next.protocol !== "https:" && !isSameHost) throw new OperatorError("invalid_response", `a redirect to ${next.protocol}//${next.host} needs HTTPS`);
  checkProxyIsUsed(next.href);
  return followRedirects(next.href, request, signal, redirectCount + 1);
}

async function fetchBodyOnce(url: string, request: HttpRequest): Promise<Uint8Array> {
  const controller = new AbortController();
  const abortRequest = (): void => {
    controller.abort();
  };
  let stallTimer: ReturnType<typeof setTimeout> | undefined;
  const resetStallTimer = (extraMs: number): void => {
    clearTimeout(stallTimer);
    stallTimer = setTimeout(abortRequest, Math.max(STALL_TIMEOUT_MS + extraMs, 0));
  };
  throwIfAborted(request.signal);
  checkProxyIsUsed(url);
  request.signal.addEventListener("abort", abortRequest);
  resetStallTimer(request.waitMs ?? 0);
  try {
    const response = await followRedirects(url, request, controller.signal);
    if (response.status === 200 && getMediaType(response) !== "text/html") {
      return await readBody(response, request.maxSize ?? MAX_DOCUMENT_SIZE, resetStallTimer, request.writeChunk);
    }
    throw (await readProblem(response, resetStallTimer)) ?? classifyStatus(response);
  } catch (error) {
    throwIfAborted(request.signal);
    if (error instanceof OperatorError || error instanceof LocalError) throw error;
    throw new OperatorError("unreachable", controller.signal.aborted ? "the response stalled" : describeFetchFailure(error), { cause: error });
  } finally {
    clearTimeout(stallTimer);
    request.signal.removeEventListener("abort", abortRequest);
    abortRequest(); // Releases the connection of an unread body.
  }
}

/** Only the fetch of Node.js tells a port that the Fetch standard blocks from a failed connection. */
function describeFetchFailure(error: unknown): string {
  return (error as { cause?: Error } | undefined)?.cause?.message === "bad port" ? "fetch refuses the port of this URL" : "the connection failed";
}

/** Like fetchBody, for a JSON document. */
export async function fetchText(url: string, request: HttpRequest): Promise<string> {
  const text = new TextDecoder().decode(await fetchBody(url, request));
  const maxValueCount = (request.maxSize ?? MAX_DOCUMENT_SIZE) / MIN_BYTES_PER_VALUE;
  if (text.replace(/[^,[{]+/g, "").length > maxValueCount) throw new OperatorError("invalid_response", `the document has more than ${maxValueCount} values`);
  return text;
}

function getMediaType(response: Response): string | undefined {
  return response.headers.get("Content-Type")?.split(";")[0]?.trim().toLowerCase();
}

async function readBody(
  response: Response, maxSize: number, resetStallTimer: (extraMs: number) => void, writeChunk?: (chunk: Uint8Array) => void,
): Promise<Uint8Array> {
  const start = performance.now();
  const chunks: Uint8Array[] = [];
  let size = 0;
  const addChunk = (chunk: Uint8Array): void => {
    size += chunk.length;
    receivedSize += chunk.length;
    if (size > maxSize) throw new OversizeError("invalid_response", `the body exceeds ${maxSize} bytes`);
    if (writeChunk) writeChunk(chunk);
    else chunks.push(chunk);
    resetStallTimer(Math.min((1000 * size) / MIN_BYTES_PER_SECOND - (performance.now() - start), 0));
  };
  const reader = response.body?.getReader();
  if (reader) for (let chunk; (chunk = (await reader.read()).value); ) addChunk(chunk);
  else addChunk(new Uint8Array(await response.arrayBuffer())); // The fetch of React Native has no streams.
  return encodeField(chunks);
}

/** Returns the refusal in a problem document, or undefined if the response is not a valid one. */
async function readProblem(response: Response, resetStallTimer: (extraMs: number) => void): Promise<OperatorError | undefined> {
  if (getMediaType(response) !== "application/problem+json") return undefined;
  try {
    const text = new TextDecoder().decode(await readBody(response, MAX_PROBLEM_SIZE, resetStallTimer));
    return parseProblem(JSON.parse(text), response.status, response.headers.get("Retry-After"));
  } catch {
    return undefined;
  }
}

/** Reads seconds or a date, which it compares with the server's own clock. */
function parseRetryAfterSeconds(headers: Headers): number {
  const value = headers.get("Retry-After") ?? "";
  const now = Date.parse(headers.get("Date") ?? "") || Date.now();
  return /^\d+$/.test(value) ? Number(value) : Math.max((Date.parse(value) - now) / 1000 || 0, 0);
}

function classifyStatus({ status, type, headers }: Response): OperatorError {
  if (status >= 500 || status === 429 || status === 408) return new RefusalError(status, parseRetryAfterSeconds(headers));
  if (status === 403) return new ForbiddenError("invalid_response", `HTTP ${status}: access is denied, or the file does not exist`);
  if (status === 404) return new MissingFileError("invalid_response", `HTTP ${status}`);
  if (type === "opaqueredirect" || (status >= 300 && status < 400)) return new OperatorError("invalid_response", "redirects are not followed");
  return new OperatorError("invalid_response", status === 200 ? "HTTP 200 with an HTML page, probably from a proxy" : `HTTP ${status}`);
}
