const INTEGER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const FRACTION_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

export const NO_VALUE = "–";

export function formatNumber(value: number | bigint): string {
  return (value < 10 ? FRACTION_FORMAT : INTEGER_FORMAT).format(value);
}

export function formatCount(count: number, noun: string): string {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount: number | bigint): string {
  const exponent = Math.floor(Math.log2(Math.max(Number(byteCount), 1)) / 10);
  return `${FRACTION_FORMAT.format(Number(byteCount) / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(milliseconds: number | null): string {
  if (milliseconds === null) return NO_VALUE;
  if (milliseconds < 1000) return `${formatNumber(milliseconds)} ms`;
  if (milliseconds < 120_000) return `${FRACTION_FORMAT.format(milliseconds / 1000)} s`;
  return `${formatNumber(milliseconds / 60_000)} min`;
}

/** `time` is a Unix time in milliseconds, or an RFC 3339 timestamp. */
export function formatTime(time: number | string): string {
  return TIME_FORMAT.format(new Date(time));
}

export function formatHost(url: string): string {
  return url.replace(/^https?:\/\//, "");
}
