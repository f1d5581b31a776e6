// A search of rows: its encoding in the URL, and the queries that run it.

import { fetchJson, getTenantPath, runQueries } from "../api/http";
import { parseJson, type Json } from "../api/json";
import type { Row, Tenant } from "../api/types";

export const OPERATOR_LABELS = {
  $eq: "=",
  $ne: "≠",
  $gt: ">",
  $gte: "≥",
  $lt: "<",
  $lte: "≤",
  $prefix: "starts with",
  exists: "exists",
  missing: "is missing",
};
/** Rows may hold different types in one field, so by default a value matches as text and as what it spells in JSON. */
export const ANY_TYPE = "any type";
export const VALUE_TYPES = [ANY_TYPE, "text", "number", "JSON"];
/** The largest `limit` of a query. */
export const MAX_LIMIT = 10_000;

export interface Condition {
  field: string;
  operator: string;
  type: string;
  value: string;
}

const DEFAULT_OPTIONS = {
  text: "",
  /** Empty for all text fields. */
  textField: "",
  match: "any",
  orderBy: "",
  direction: "asc",
  /** With `vectorField`, rows are ranked by their distance from this row. */
  similarTo: "",
  vectorField: "",
};

export type Search = typeof DEFAULT_OPTIONS & { conditions: Condition[] };

const OPTION_NAMES = Object.keys(DEFAULT_OPTIONS) as (keyof typeof DEFAULT_OPTIONS)[];

export function decodeSearch(parameters: URLSearchParams): Search {
  const conditions = parameters.getAll("field").map((field, index) => ({
    field,
    operator: parameters.getAll("operator")[index] ?? "$eq",
    type: parameters.getAll("type")[index] ?? ANY_TYPE,
    value: parameters.getAll("value")[index] ?? "",
  }));
  const search = { ...DEFAULT_OPTIONS, conditions };
  for (const name of OPTION_NAMES) search[name] = parameters.get(name) ?? search[name];
  return search;
}

export function encodeSearch(search: Search): URLSearchParams {
  const options = OPTION_NAMES.filter((name) => search[name] !== DEFAULT_OPTIONS[name]).map((name) => [
    name,
    search[name],
  ]);
  return new URLSearchParams([...options, ...search.conditions.flatMap((condition) => Object.entries(condition))]);
}

export function hasOperand({ operator }: Condition): boolean {
  return operator.startsWith("$");
}

function parseOperand({ field, type, value }: Condition): Json {
  if (type === "text") return value;
  const error = new Error(
    `The value ${JSON.stringify(value)} for ${field} is not ${type === "number" ? "a number" : "JSON"}.`,
  );
  let operand;
  try {
    operand = parseJson(value);
  } catch {
    throw error;
  }
  if (type === "number" && typeof operand !== "number" && typeof operand !== "bigint") throw error;
  return operand;
}

function listOperands(condition: Condition): Json[] {
  const { field, operator, type, value } = condition;
  if (type !== ANY_TYPE) return [parseOperand(condition)];
  if (field === "$version") return [parseOperand({ ...condition, type: "number" })];
  if (field === "$id" || operator === "$prefix") return [value];
  try {
    return [value, parseJson(value)];
  } catch {
    return [value];
  }
}

function createFilter(conditions: Condition[]): object | undefined {
  const filters = conditions.map((condition) => {
    const { field, operator } = condition;
    if (!hasOperand(condition)) return { [field]: { $exists: operator === "exists" } };
    const comparisons = listOperands(condition).map((operand) => ({ [field]: { [operator]: operand } }));
    return { [operator === "$ne" ? "$and" : "$or"]: comparisons };
  });
  return filters.length > 0 ? { $and: filters } : undefined;
}

async function fetchVector(tenant: string, id: string, field: string, signal: AbortSignal): Promise<Json> {
  const { results } = await runQueries(tenant, [{ type: "get", ids: [id], select: [field] }], signal);
  const vector = results[0]?.rows?.[0]?.fields[field];
  if (!vector) throw new Error(`Row ${JSON.stringify(id)} has no vector in ${field}.`);
  return vector;
}

/** The page's description may precede a declaration. */
async function fetchTextFields(tenant: string, signal: AbortSignal): Promise<string[]> {
  return Object.keys((await fetchJson<Tenant>(getTenantPath(tenant), signal)).schema.text);
}

async function createQueries(tenant: Tenant, search: Search, limit: number, signal: AbortSignal): Promise<object[]> {
  if (search.vectorField) {
    const value = await fetchVector(tenant.name, search.similarTo, search.vectorField, signal);
    const isOtherRow = { field: "$id", operator: "$ne", type: "text", value: search.similarTo };
    return [
      {
        type: "search",
        vector: { field: search.vectorField, value },
        filter: createFilter([...search.conditions, isOtherRow]),
        limit,
      },
    ];
  }
  const filter = createFilter(search.conditions);
  if (search.text) {
    const names = search.textField ? [search.textField] : await fetchTextFields(tenant.name, signal);
    const text = {
      query: search.text,
      match: search.match,
      fields: Object.fromEntries(names.map((name) => [name, 1])),
    };
    return [{ type: "search", text, highlight: names, filter, limit }];
  }
  const order = search.orderBy ? { field: search.orderBy, direction: search.direction } : undefined;
  return [
    { type: "scan", order_by: order, filter, limit },
    { type: "count", filter },
  ];
}

export interface SearchResult {
  rows: Row[];
  position: number;
  /** Known only for a scan. */
  matchCount?: number;
  /** Whether the reply reached its size limit before `limit` rows. */
  isTruncated: boolean;
}

export async function runSearch(
  tenant: Tenant,
  search: Search,
  limit: number,
  signal: AbortSignal,
): Promise<SearchResult> {
  const { position, results } = await runQueries(
    tenant.name,
    await createQueries(tenant, search, limit, signal),
    signal,
  );
  const { rows = [], truncated, next_cursor } = results[0] ?? {};
  return {
    rows,
    position,
    matchCount: results[1]?.count,
    isTruncated: rows.length < limit && Boolean(truncated || next_cursor),
  };
}
