import type { Hex } from "../protocol/index.js";
import { joinLocation } from "./http.js";

const MAX_SUCCESSOR_COUNT = 100;

/** Returns the part of `mirror` whose network file has `networkId`, if there is one. Each successor is in a subdirectory of its predecessor. */
export async function findMirrorPart(mirror: string, networkId: Hex, readText: (location: string) => Promise<string>): Promise<string | undefined> {
  for (let depth = 0, location = mirror; depth < MAX_SUCCESSOR_COUNT; depth++, location = joinLocation(location, "successor")) {
    const file = await readText(joinLocation(location, "network.json")).then(JSON.parse).catch(() => undefined);
    if (!file) break;
    if (file.network_id === networkId) return location;
  }
  return undefined;
}
