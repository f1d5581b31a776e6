/** JSON with exact 64-bit integers, and vectors as base64. */

import { randomUUID } from "node:crypto";
import { endianness } from "node:os";

const IS_BIG_ENDIAN = endianness() === "BE";
/** Every unsafe integer has at least 16 digits. A match inside a string only selects the slower parser. */
const LONG_INTEGER_PATTERN = /[:,[]\s*-?\d{16,}\s*[,\]}]/;
const STRING_OR_NUMBER_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d+)([.eE][\d.eE+-]*)?/g;

/** Returns `vector` as base64 of little-endian float32 values. */
export function encodeVector(vector: ArrayLike<number>): string {
  const values = vector instanceof Float32Array ? vector : new Float32Array(vector);
  const bytes = Buffer.from(values.buffer, values.byteOffset, values.byteLength);
  return (IS_BIG_ENDIAN ? Buffer.from(bytes).swap32() : bytes).toString("base64");
}

/** Returns a vector field of a reply, in either `vector_encoding`, as a typed array. */
export function decodeVector(value: string | readonly number[]): Float32Array {
  if (typeof value !== "string") return new Float32Array(value);
  const bytes = Buffer.from(value, "base64");
  return new Float32Array(new Uint8Array(IS_BIG_ENDIAN ? bytes.swap32() : bytes).buffer);
}

/**
 * Encodes `value`, and throws where `JSON.stringify` would change its meaning: for NaN, infinity, a `Map` or `Set`,
 * and `undefined` inside a filter, where a dropped condition would match more rows.
 */
export function encodeJson(value: unknown, isInFilter = false): string {
  if (typeof value === "string" || typeof value === "boolean" || value === null) return JSON.stringify(value);
  if (typeof value === "bigint" || Number.isFinite(value)) return String(value);
  if (typeof value !== "object" || value instanceof Map || value instanceof Set) {
    throw new TypeError(`JSON cannot represent ${String(value)}${isInFilter ? " in a filter" : ""}`);
  }
  if (value instanceof Float32Array || value instanceof Float64Array) return `"${encodeVector(value)}"`;
  if (Array.isArray(value) || ArrayBuffer.isView(value)) {
    return `[${Array.from(value as ArrayLike<unknown>, (element) => encodeJson(element, isInFilter)).join(",")}]`;
  }
  // `toJSON` returns null for an invalid date, and a year outside RFC 3339 would not compare as an instant.
  if (value instanceof Date && !(value.getUTCFullYear() >= 0 && value.getUTCFullYear() <= 9999)) {
    throw new TypeError(`RFC 3339 cannot represent the date ${String(value)}`);
  }
  if ("toJSON" in value && typeof value.toJSON === "function") return encodeJson(value.toJSON(), isInFilter);
  let members = "";
  for (const [key, member] of Object.entries(value)) {
    if (member === undefined && !isInFilter) continue;
    members += `${members && ","}${JSON.stringify(key)}:${encodeJson(member, isInFilter || key === "filter")}`;
  }
  return `{${members}}`;
}

/** Parses `text`. An integer beyond `Number.MAX_SAFE_INTEGER` becomes a `bigint`. */
export function decodeJson(text: string): unknown {
  if (!LONG_INTEGER_PATTERN.test(text)) return JSON.parse(text);
  // A reviver on Node.js 20 cannot see a number's digits, so they pass through a string with a random prefix.
  const prefix = randomUUID();
  const quotedText = text.replace(STRING_OR_NUMBER_PATTERN, (token, digits?: string, fraction?: string) =>
    digits && !fraction && !Number.isSafeInteger(Number(digits)) ? `"${prefix}${digits}"` : token,
  );
  return JSON.parse(quotedText, (_key, value: unknown) =>
    typeof value === "string" && value.startsWith(prefix) ? BigInt(value.slice(prefix.length)) : value,
  );
}
