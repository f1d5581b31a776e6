// JSON in which an integer beyond 2^53 is a bigint, so that it keeps all 64 bits.

export type Json = null | boolean | number | bigint | string | Json[] | JsonObject;

export interface JsonObject {
  [key: string]: Json;
}

declare global {
  interface JSON {
    rawJSON(text: string): unknown;
  }
}

/** Throws for a number beyond the range of a float, which would be serialized as null. */
export function parseJson(text: string): Json {
  return JSON.parse(text, (_key, value: unknown, { source = "" }: { source?: string } = {}) => {
    if (typeof value !== "number") return value;
    if (!Number.isFinite(value)) throw new RangeError(`The number ${source} is out of range.`);
    return !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? BigInt(source) : value;
  });
}

/** A float beyond 2^53 gets an exponent, since its digits padded with zeros are another integer. */
export function formatJsonNumber(value: number | bigint): string {
  return typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
}

export function stringifyJson(value: unknown, indent?: number): string {
  return JSON.stringify(
    value,
    (_key, item) => (typeof item === "bigint" || Number.isFinite(item) ? JSON.rawJSON(formatJsonNumber(item)) : item),
    indent,
  );
}
