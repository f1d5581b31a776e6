/** JSON with exact 64-bit integers, and vectors as base64. */

import { randomUUID } from "node:crypto";
import { endianness } from "node:os";

import { checkOptionsObject, rejectHiddenProperties, rejectInheritedProperties } from "./options.js";

const IS_BIG_ENDIAN = endianness() === "BE";
/** Every unsafe integer has at least 16 digits. A match inside a string only selects the slower parser. */
const LONG_INTEGER_PATTERN = /[:,[]\s*-?\d{16,}\s*[,\]}]/;
const STRING_OR_NUMBER_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d+)([.eE][\d.eE+-]*)?/g;
/** With the `u` flag, a surrogate pair is one character outside this range. */
const UNPAIRED_SURROGATE_PATTERN = /[\ud800-\udfff]/u;
/** A text without a match needs no escape and has no surrogate. */
const ESCAPE_PATTERN = /[^ !#-[\]-\ud7ff]/;
/** Without one of these keys, a request matches every row or edge. */
const RESTRICTING_KEYS = ["filter", "edge_filter", "source", "label", "target"];

/** Returns `vector` as base64 of little-endian float32 values. */
export function encodeVector(vector: ArrayLike<number>): string {
  const values = vector instanceof Float32Array ? vector : new Float32Array(vector);
  const bytes = Buffer.from(values.buffer, values.byteOffset, values.byteLength);
  return (IS_BIG_ENDIAN ? Buffer.from(bytes).swap32() : bytes).toString("base64");
}

export type FloatArray = Float32Array | Float64Array;

export function isFloatArray(value: unknown): value is FloatArray {
  return value instanceof Float32Array || value instanceof Float64Array;
}

/** The paths of the options of a request, an operation or a query, whose integers cannot have an exponent. */
const OPTION_PATH_PATTERN = /^(quotas\.|queries\.)?\w+$/;

/** The paths of the values that an operation stores. A library may keep its own state in their hidden properties. */
const STORED_VALUE_PATH_PATTERN = /^(fields|set|add|remove)(\.|$)/;

/** An array that `encodeJson` writes as base64, and not as a list. */
export class Base64Vector {
  constructor(readonly values: FloatArray) {}
}

/** Returns `query` with a typed array in `vector.value` as base64. */
export function encodeQueryVector(query: object): object {
  const { vector } = query as { vector?: { value?: unknown } };
  if (!isFloatArray(vector?.value)) return query;
  [query, vector].forEach(checkOptionsObject);
  return { ...query, vector: { ...vector, value: new Base64Vector(vector.value) } };
}

/** Returns a vector field of a reply, in either `vector_encoding`, as a typed array. */
export function decodeVector(value: string | readonly number[]): Float32Array {
  if (typeof value !== "string") return new Float32Array(value);
  const bytes = Buffer.from(value, "base64");
  return new Float32Array(new Uint8Array(IS_BIG_ENDIAN ? bytes.swap32() : bytes).buffer);
}

/** Throws if a restricting key is `undefined` or `null`, which is usually a value that the caller failed to compute. */
export function rejectMissingRestrictions(request: object): void {
  for (const [key, value] of Object.entries(request)) {
    if (RESTRICTING_KEYS.includes(key) && (value === undefined || value === null)) {
      throw new TypeError(`${key} is ${String(value)}; to match everything, omit the key`);
    }
    if (["queries", "steps"].includes(key) && Array.isArray(value)) value.forEach(rejectMissingRestrictions);
  }
}

/** Returns the suffix of an error message that names the row or the edge of `operation`, if it has one. */
export function describeOperation({ id, source, target }: Record<string, unknown> = {}): string {
  if (typeof id === "string") return ` (row ${JSON.stringify(id)})`;
  if (typeof source !== "string" || typeof target !== "string") return "";
  return ` (edge from ${JSON.stringify(source)} to ${JSON.stringify(target)})`;
}

/** Describes the operation of the commit `body` that a node's `message` refers to as `operations[index]`. */
export function describeFailedOperation(message: string, body: Buffer): string {
  const index = /^operations\[(\d+)\]/.exec(message)?.[1];
  if (index === undefined || body.length === 0) return "";
  const { operations } = JSON.parse(body.toString()) as { operations?: Record<string, unknown>[] };
  return describeOperation(operations?.[Number(index)]);
}

/**
 * Encodes `value`, and throws where `JSON.stringify` would change its meaning: for NaN, infinity, an object such as a
 * `Map` or a `Promise`, which would become `{}`, and `undefined` inside a filter, where a dropped condition would match
 * more rows. An error names `path`, the keys that lead to the value.
 */
export function encodeJson(value: unknown, isInFilter = false, path = ""): string {
  if (typeof value === "string" && !ESCAPE_PATTERN.test(value)) return `"${value}"`;
  if (typeof value === "string" && !value.isWellFormed()) {
    const index = value.search(UNPAIRED_SURROGATE_PATTERN);
    const digits = value.charCodeAt(index).toString(16).toUpperCase();
    throw createError(path, `the text has the unpaired surrogate U+${digits} at index ${index}`);
  }
  if (typeof value === "string" || typeof value === "boolean" || value === null) return JSON.stringify(value);
  if (typeof value === "bigint" && (value < -(2n ** 63n) || value >= 2n ** 64n)) {
    throw createError(path, `the integer ${value} exceeds 64 bits`);
  }
  // `String` pads the shortest digits with zeros, which a node would read as another integer.
  if (typeof value === "number" && Number.isInteger(value) && !Number.isSafeInteger(value)) {
    const isOption = value > 0 && value < 2 ** 64 && OPTION_PATH_PATTERN.test(path);
    return isOption ? String(BigInt(value)) : value.toExponential();
  }
  if (typeof value === "bigint" || Number.isFinite(value)) return String(value);
  if (typeof value !== "object") {
    throw createError(path, `JSON cannot represent ${String(value)}${isInFilter ? " in a filter" : ""}`);
  }
  if (value instanceof Base64Vector) return `"${encodeVector(value.values)}"`;
  if (Array.isArray(value) || ArrayBuffer.isView(value)) {
    return `[${Array.from(value as ArrayLike<unknown>).map((element) => encodeJson(element, isInFilter, path)).join(",")}]`;
  }
  // `toJSON` returns null for an invalid date, and a year outside RFC 3339 would not compare as an instant.
  if (value instanceof Date && !(value.getUTCFullYear() >= 0 && value.getUTCFullYear() <= 9999)) {
    throw createError(path, `RFC 3339 cannot represent the date ${String(value)}`);
  }
  if ("toJSON" in value && typeof value.toJSON === "function") return encodeJson(value.toJSON(), isInFilter, path);
  const tag = Object.prototype.toString.call(value);
  if (tag !== "[object Object]") throw createError(path, `JSON cannot represent ${tag}`);
  (STORED_VALUE_PATH_PATTERN.test(path) ? rejectInheritedProperties : rejectHiddenProperties)(value, path);
  let members = "";
  for (const key of Object.keys(value)) {
    const member = (value as Record<string, unknown>)[key];
    if (member === undefined && !isInFilter) continue;
    const isFilter = isInFilter || key === "filter" || key === "edge_filter";
    const encoded = encodeJson(member, isFilter, path ? `${path}.${key}` : key);
    members += `${members && ","}${encodeJson(key, false, path)}:${encoded}`;
  }
  return `{${members}}`;
}

function createError(path: string, message: string): TypeError {
  return new TypeError(path ? `${path}: ${message}` : message);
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
