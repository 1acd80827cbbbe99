// The fetch of Node.js ignores the proxy variables by default, which would show operators the address that a proxy is meant to hide.
import { LocalError } from "./errors.js";

const PROXY_VARIABLES = ["HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"];
/** The key under which Node.js and the package undici keep the dispatcher of fetch. */
const DISPATCHER_KEY: unique symbol = Symbol.for("undici.globalDispatcher.1");
/** Version 8 of undici keeps the dispatcher here, and a Dispatcher1Wrapper of it under DISPATCHER_KEY. */
const WRAPPED_DISPATCHER_KEY: unique symbol = Symbol.for("undici.globalDispatcher.2");
const LOOPBACK_HOST_PATTERN = /^(localhost|127(\.\d+){3}|\[::1\])$/;

interface Runtime {
  process?: { env: Record<string, string | undefined>; versions?: Record<string, string | undefined> };
  [DISPATCHER_KEY]?: object;
  [WRAPPED_DISPATCHER_KEY]?: object;
}

/** Reports whether `dispatcher` is an EnvHttpProxyAgent that was constructed before the proxy variable for `protocol` was set. */
function hasDirectAgent(dispatcher: object | undefined, protocol: string): boolean {
  const agents = (dispatcher ?? {}) as Record<symbol, object | undefined>;
  const description = `${protocol.replace(":", "")} proxy agent`;
  return Object.getOwnPropertySymbols(agents).some((key) => key.description === description && agents[key]?.constructor.name === "Agent");
}

/** Throws a LocalError if the environment names a proxy that the fetch of Node.js would not use for `url`. */
export function checkProxyIsUsed(url: string): void {
  const { process, [DISPATCHER_KEY]: outerDispatcher, [WRAPPED_DISPATCHER_KEY]: wrappedDispatcher } = globalThis as Runtime;
  if (!process?.versions?.["node"]) return;
  const readVariable = (name: string): string => [process.env[name], process.env[name.toLowerCase()]].find((value) => value?.trim()) ?? "";
  const variable = PROXY_VARIABLES.find(readVariable);
  if (variable === undefined) return;
  const { protocol, host, hostname } = new URL(url);
  const isAddress = /^[\d.]+$|^\[/.test(hostname);
  const isSuffix = (entry: string): boolean => [host, hostname].some((name) => `.${name}`.endsWith(entry.replace(/^\*?\.?/, ".")));
  const isExempt = (entry: string): boolean => entry === "*" || (isAddress ? [host, hostname].includes(entry) : isSuffix(entry));
  const exemptions = readVariable("NO_PROXY").toLowerCase().match(/[^,\s]+/g) ?? [];
  if (LOOPBACK_HOST_PATTERN.test(hostname) || exemptions.some(isExempt)) return;
  const dispatcher = outerDispatcher?.constructor.name === "Dispatcher1Wrapper" ? wrappedDispatcher : outerDispatcher;
  const dispatcherName = dispatcher?.constructor.name ?? "Agent";
  // For Node.js, a lower-case variable hides the upper-case one even if it is empty.
  const isSetForNode = (name: string): boolean => Boolean(process.env[name.toLowerCase()] ?? process.env[name]);
  const hasSchemeProxy = isSetForNode("HTTP_PROXY") || (protocol === "https:" && isSetForNode("HTTPS_PROXY"));
  if (!dispatcherName.includes("ProxyAgent") || (dispatcherName === "EnvHttpProxyAgent" && !hasSchemeProxy)) {
    throw new LocalError(`nothing was sent, because Node.js would bypass the proxy in ${variable}; set HTTP_PROXY and NODE_USE_ENV_PROXY=1 (Node.js 24)`);
  }
  if (hasDirectAgent(dispatcher, protocol)) throw new LocalError(`nothing was sent, because Node.js would bypass the proxy in ${variable}; set that variable before Node.js starts`);
  const suffix = dispatcherName === "EnvHttpProxyAgent" && exemptions.find(isSuffix);
  if (suffix) throw new LocalError(`nothing was sent, because Node.js would bypass the proxy for an address that ends in the NO_PROXY entry ${suffix}; list whole addresses`);
}
