/** The JSON objects of the HTTP API, under the same keys. */

/** Any JSON. A `bigint` is an exact integer, and a typed array is a list. */
export type Fields = Readonly<Record<string, unknown>>;
export type Filter = Readonly<Record<string, unknown>>;
export type Vector = Float32Array | Float64Array | readonly number[] | string;
export type Nodes = string | readonly string[] | { ids: readonly string[] } | { query: number };
export type EdgeDeletion = "all" | "out" | "none";

export interface Schema {
  vectors?: Record<string, { dimensions: number; metric?: "cosine" | "dot" | "euclidean"; type?: "f32" | "f16" }>;
  text?: Record<string, { language?: string }>;
  /** In `putSchema`: removes these pending declarations, and keeps their values. */
  cancel_indexing?: readonly string[];
}

export interface FusionOptions {
  weight?: number;
  candidates?: number;
}

/** It has either `value`, or the `id` of the row whose vector is searched for. */
export interface VectorQuery extends FusionOptions {
  field: string;
  value?: Vector;
  id?: string;
  exact?: boolean;
  /** This side finds no row at a greater distance. */
  max_distance?: number;
}

export interface TextQuery extends FusionOptions {
  query: string;
  field?: string;
  fields?: Record<string, number>;
  match?: "any" | "all" | "phrase";
  /** The last word also matches the words that start with it. */
  prefix?: boolean;
  /** A word also matches those one edit away from 5 characters on, and two from 9. */
  fuzzy?: boolean;
  /** This side finds no row with a lower BM25 score. */
  min_score?: number;
}

/** A factor of each score. `half_life` is in the unit of `field`, which for timestamps is seconds. */
export type Boost =
  | { field: string; origin: number | Date | string; half_life: number }
  | { field: string; function: "log1p"; weight?: number };

export interface RowSelection {
  select?: readonly string[];
  limit?: number;
}

export interface GetQuery extends RowSelection {
  type: "get";
  ids: readonly string[];
}

export interface SearchQuery extends RowSelection {
  type: "search";
  vector?: VectorQuery;
  text?: TextQuery;
  filter?: Filter;
  limit_per?: { field: string; limit: number };
  offset?: number;
  boost?: Boost | readonly Boost[];
  /** Reorders the best `candidates` rows by maximal marginal relevance in the vector field `field`. */
  diversify?: { field: string; lambda?: number; candidates?: number };
  snippets?: { fields: readonly string[]; length?: number };
  highlight?: readonly string[];
}

export interface ScanQuery extends RowSelection {
  type: "scan";
  filter?: Filter;
  order_by?: { field: string; direction?: "asc" | "desc" };
  cursor?: string;
}

export interface CountQuery {
  type: "count";
  filter?: Filter;
  group_by?: string;
  limit?: number;
}

export interface AggregateQuery {
  type: "aggregate";
  filter?: Filter;
  group_by?: readonly (string | { field: string; interval: "hour" | "day" | "week" | "month" | "year" })[];
  metrics?: Record<string, { sum: string } | { avg: string } | { min: string } | { max: string } | { distinct: string }>;
  limit?: number;
  cursor?: string;
}

export interface EdgesQuery {
  type: "edges";
  source?: Nodes;
  target?: Nodes;
  label?: string;
  edge_filter?: Filter;
  order_by?: { field: string; direction?: "asc" | "desc" };
  limit?: number;
  cursor?: string;
}

export interface TraversalStep {
  direction?: "out" | "in" | "both";
  label?: string;
  edge_filter?: Filter;
  filter?: Filter;
  max_depth?: number;
}

export interface TraverseQuery extends RowSelection {
  type: "traverse";
  start: Nodes;
  steps: readonly TraversalStep[];
  /** The only rows to return. */
  target?: Nodes;
  /** Also returns the edges that the steps followed. */
  edges?: boolean;
}

export interface PageRankQuery extends RowSelection {
  type: "pagerank";
  start: Nodes;
  direction?: "out" | "in" | "both";
  label?: string;
  edge_filter?: Filter;
  /** The field with each edge's weight. */
  weight?: string;
  /** Selects the returned rows. Walks also pass through the others. */
  filter?: Filter;
  max_error?: number;
}

export type Query = GetQuery | SearchQuery | ScanQuery | CountQuery | AggregateQuery | EdgesQuery | TraverseQuery | PageRankQuery;

/** The top-level keys of a query request. */
export interface QueryOptions {
  filter?: Filter;
  min_position?: number;
  at_position?: number;
  at_time?: Date | string;
  /** Omits the tracked `min_position`, which costs a bucket round trip. */
  linearizable?: boolean;
  vector_encoding?: "array" | "base64";
  timeout_ms?: number;
  explain?: boolean;
  allow_stale?: boolean;
}

export interface Row {
  id: string;
  version: number;
  /** An integer beyond `Number.MAX_SAFE_INTEGER` is a `bigint`. */
  fields: Record<string, unknown>;
  score?: number;
  distance?: number;
  highlights?: Record<string, [number, number][]>;
  /** Like `highlights`, the ranges count code points and not UTF-16 units. */
  snippets?: Record<string, { text: string; highlights: [number, number][] }>;
  path?: string[];
}

export interface Edge {
  source: string;
  label: string;
  target: string;
  fields: Record<string, unknown>;
}

export type QueryResult<Q extends Query> = { truncated?: boolean; next_cursor?: string } & (Q extends CountQuery
  ? { count: number; groups?: { value: unknown; count: number }[] }
  : Q extends AggregateQuery
    ? { groups: { key: unknown[]; count: number; metrics: Record<keyof Q["metrics"], unknown> }[] }
    : Q extends EdgesQuery
      ? { edges: Edge[] }
      : Q extends PageRankQuery
        ? { rows: Row[]; error_bound: number }
        : Q extends { edges: true }
          ? { rows: Row[]; edges: Edge[] }
          : { rows: Row[] });

export interface PositionResponse {
  position: number;
}

export interface ReadCounts {
  rows_read: number;
  runs_read: number;
  cache_hits: number;
  cache_misses: number;
  bucket_reads: number;
  codes_scanned: number;
  fine_codes_read: number;
  vectors_read: number;
  scan_fallbacks: number;
}

export interface Explanation {
  total_ms: number;
  queue_ms: number;
  stages_ms: Record<string, number>;
  /** Absent under a top-level `filter`. */
  counts?: ReadCounts;
}

export interface QueryResponse<Queries extends readonly Query[]> extends PositionResponse {
  results: { [Index in keyof Queries]: QueryResult<Queries[Index]> };
  stale?: boolean;
  explain?: Explanation;
}

/** One tenant of `queryTenants`. */
export interface SearchedTenant {
  name: string;
  /** Hides rows of this tenant, like the top-level filter of `query`. */
  filter?: Filter;
  min_position?: number;
}

export type MultiTenantOptions = Pick<QueryOptions, "linearizable" | "vector_encoding" | "timeout_ms">;

export interface MultiTenantResponse<Searches extends readonly SearchQuery[]> {
  positions: Record<string, number>;
  results: { [Index in keyof Searches]: { rows: (Row & { tenant: string })[]; truncated?: boolean } };
}

export interface CommitResponse extends PositionResponse {
  epoch: number;
  replayed: boolean;
  affected?: number[];
}

export type RequestStatus = { outcome: "committed"; position: number } | { outcome: "aborted" | "not_seen" };

/** A declaration that takes effect once the existing rows are indexed and none is invalid. */
export interface IndexingProgress {
  text?: Required<Schema>["text"][string];
  vector?: Required<Schema>["vectors"][string];
  indexed_row_count: number;
  invalid_rows: { id: string; message: string }[];
}

export interface TenantDescription extends PositionResponse {
  name: string;
  schema: Schema;
  epoch: number;
  owner: string;
  row_count: number;
  indexing: Record<string, IndexingProgress>;
}

/** `null` is no limit. */
export interface Quotas {
  commits_per_second: number | null;
  queries_per_second: number | null;
  logical_bytes: number | null;
}

export interface SettingsUpdate {
  retention_seconds?: number | null;
  quotas?: Partial<Quotas> | null;
}

export interface TenantSettings {
  retention_seconds: number;
  quotas: Quotas;
}

export interface TenantUsage {
  logical_bytes: number;
  stored_bytes: number;
  history_bytes: number;
  row_count: number;
  edge_count: number;
  commit_count: number;
  query_count: number;
}

export interface TenantList {
  tenants: string[];
  /** The deleted tenants that can still be restored. The times are RFC 3339 timestamps. */
  deleted_tenants?: { name: string; deleted_at: string; restorable_until: string }[];
  next_cursor?: string | null;
}

export interface PinnedSnapshot extends PositionResponse {
  id?: string;
  expires_at: number;
}

export type Pin = Required<PinnedSnapshot>;

/** Something that still holds data from before a compaction. */
export type DataHolder =
  | ({ type: "pin" } & PinnedSnapshot)
  | { type: "cursor"; position: number; expires_at: number }
  | { type: "history"; retention_seconds: number }
  | { type: "request" };

export interface RestoreOptions {
  position?: number;
  time?: Date | string;
  /** Defaults to a new one. */
  requestId?: string;
}

export interface HistoryRange extends PositionResponse {
  earliest_position: number;
  earliest_time: string | null;
}

/** An operation as it was sent. It became `operations.slice(start, end)` of its change. */
export interface Resolution {
  operation: { op: string } & Record<string, unknown>;
  start: number;
  end: number;
}

export interface ChangeOptions {
  /** The last page's `cursor`, or an empty one. With it, the change of a large restore spans several pages. */
  cursor?: string;
  limit?: number;
  waitMs?: number;
  vectorEncoding?: "array" | "base64";
}

export interface Change extends PositionResponse {
  time: string;
  request_id?: string;
  operations: ({ op: string } & Record<string, unknown>)[];
  resolutions?: Resolution[];
  preconditions?: ({ id: string; version: number | null } | { position: number })[];
}

/** `position` is the `after` of the next page. */
export interface ChangePage extends PositionResponse {
  changes: Change[];
  /** The `cursor` of the next page, if the request had one. Unless it is empty, that continues the last change. */
  cursor?: string;
}

export interface CompactResponse extends PositionResponse {
  retained_by: DataHolder[];
}
