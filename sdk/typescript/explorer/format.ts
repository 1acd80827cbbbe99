export function formatCount(count: number): string {
  return count.toLocaleString("en");
}

export function formatDuration(milliseconds: number): string {
  if (milliseconds < 1000) return `${Math.max(0, Math.round(milliseconds))} ms`;
  if (milliseconds < 200_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  if (milliseconds < 7_200_000) return `${Math.round(milliseconds / 60_000)} min`;
  return `${Math.round(milliseconds / 3_600_000)} h`;
}

export function formatBytes(byteCount: number): string {
  return byteCount < 2 ** 30 ? `${Math.round(byteCount / 2 ** 20)} MiB` : `${(byteCount / 2 ** 30).toFixed(1)} GiB`;
}

/** Formats as M:SS, or as H:MM:SS from one hour. */
export function formatCountdown(milliseconds: number): string {
  const seconds = Math.ceil(milliseconds / 1000);
  const parts = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60].slice(seconds < 3600 ? 1 : 0);
  return parts.map((part, index) => String(part).padStart(index === 0 ? 1 : 2, "0")).join(":");
}

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", {
  day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", timeZoneName: "short",
});
const MAX_FORMATTED_TIME = Date.UTC(10_000, 0);

/** The device's time zone, such as Europe/Oslo. */
export const TIME_ZONE = TIME_FORMAT.resolvedOptions().timeZone;

/** Formats Unix milliseconds in the device's time zone, and names it. The cutoff of a huge round number is beyond the range of Date. */
export function formatTime(time: number): string {
  if (Number.isNaN(time)) return "an unknown date";
  // A line can break after the hyphen of "GMT-3", but not after a minus sign.
  return time < MAX_FORMATTED_TIME ? TIME_FORMAT.format(time).replace("-", "−") : "a date after the year 9999";
}

/** Turns an API constant such as no_quorum into "No quorum". */
export function formatConstant(constant: string): string {
  return constant.charAt(0).toUpperCase() + constant.slice(1).replaceAll("_", " ");
}

/** Capitalizes an error message or an operator's detail, and ends it with one full stop. */
export function formatSentence(text: string): string {
  return `${text.charAt(0).toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
