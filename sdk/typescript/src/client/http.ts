// One HTTP request to an operator, with limits on the response's size and rate.
import { encodeField } from "../protocol/index.js";
import { throwIfAborted } from "./abort.js";
import { LocalError, MissingFileError, OperatorError, OversizeError, parseProblem } from "./errors.js";
import { checkProxyIsUsed } from "./proxy.js";

/** A request that receives no byte for this long fails. */
const STALL_TIMEOUT_MS = 20_000;
/** A response that falls STALL_TIMEOUT_MS behind this rate fails. */
export const MIN_BYTES_PER_SECOND = 4 << 10;
const MAX_DOCUMENT_SIZE = 16 << 20;
/** Bounds the objects that parsing a document creates. Honest documents of a size near their limit consist of hashes and signatures. */
const MIN_BYTES_PER_VALUE = 32;
const MAX_PROBLEM_SIZE = 16 << 10;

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
}

/** Appends `path` to a URL or a directory. */
export function joinLocation(location: string, path: string): string {
  return `${location.replace(/\/+$/, "")}/${path}`;
}

const USER_INFO_PATTERN = /^(https?:\/\/)([^/\\?#]*)@/i;

function formatBasicAuthorization(userInfo: string): string {
  const bytes = userInfo.replace(/[^ -~]+/g, encodeURIComponent).replace(/%([\da-f]{2})/gi, (_, hex: string) => String.fromCharCode(parseInt(hex, 16)));
  return `Basic ${btoa(userInfo.includes(":") ? bytes : `${bytes}:`)}`;
}

/** Returns the body of a 200 response. Throws an OperatorError. */
export async function fetchBody(url: string, request: HttpRequest): Promise<Uint8Array> {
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
    const userInfo = USER_INFO_PATTERN.exec(url)?.[2]; // fetch refuses a URL that has it.
    const response = await fetch(url.replace(USER_INFO_PATTERN, "$1"), {
      ...(userInfo && { headers: { Authorization: formatBasicAuthorization(userInfo) } }),
      // Without a Content-Type header a browser needs no CORS preflight, which saves a round trip.
      ...(request.body && { method: "POST", body: new Uint8Array(request.body) }),
      signal: controller.signal,
      redirect: "manual", // A redirect would let one operator direct requests to any host.
      cache: "no-cache", // Round numbers restart when a successor network takes over an address.
      credentials: "omit",
      referrerPolicy: "no-referrer",
    });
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

function classifyStatus({ status, type }: Response): OperatorError {
  if (status >= 500 || status === 429 || status === 408) return new OperatorError("unreachable", `HTTP ${status}`);
  if (status === 404) return new MissingFileError("invalid_response", `HTTP ${status}`);
  if (type === "opaqueredirect" || (status >= 300 && status < 400)) return new OperatorError("invalid_response", "redirects are not followed");
  return new OperatorError("invalid_response", status === 200 ? "HTTP 200 with an HTML page, probably from a proxy" : `HTTP ${status}`);
}
