// The parts of the HTTP API's replies that the console reads.

import type { JsonObject } from "./json";

export interface ClusterStatus {
  reporter: string;
  reported_at_ms: number;
  write_version: number;
  verdict: { level: "healthy" | "degraded" | "down"; reason: string };
  warnings: string[];
  traffic: { window_seconds: number; commits: RequestStatistics; queries: RequestStatistics };
  nodes: NodeStatus[];
  evicted_nodes: { url: string; failed_at_ms: number; zone?: string | null }[];
  stopped_nodes: { url: string; stopped_at_ms: number; zone?: string | null }[];
  failures: Failure[];
  quota_refusals: { tenant: string; quota: string; refusals_per_second: number }[];
  busiest_tenants: TenantStatus[];
  unavailable_tenants: { name: string; node: string; reason: string }[];
}

export interface RequestStatistics {
  successes_per_second: number;
  errors_per_second: number;
  overloaded_per_second: number;
  p50_ms: number | null;
  p99_ms: number | null;
}

export interface NodeStatus {
  url: string;
  id: string;
  state: "healthy" | "draining" | "unreachable" | "failed";
  zone: string | null;
  details: NodeDetails | null;
  bucket_error_percent: number | null;
}

export interface NodeDetails {
  version: string;
  tenant_count: number;
  load: number;
  commits_per_second: number;
  queries_per_second: number;
  tail_bytes: number;
  memory_bytes: number;
  memory_limit_bytes: number;
  bucket_write_count: number;
  bucket_read_count: number;
  bucket_stall_ms: number | null;
}

export type FailureReason =
  | "unreachable"
  | "no_outbound_links"
  | "no_bucket_access"
  | "stall"
  | "write_outage"
  | "unanswered_challenge"
  | "restarted"
  | "evicted";

export interface FailureEvidence {
  probe_error: "connection_refused" | "timeout" | null;
  reported_by: string[];
  local_pause_ms: number | null;
  stall_ms: number | null;
}

export interface Failure {
  node: string;
  node_id: string;
  cause: "unresponsive" | "bucket_unreachable" | "unknown";
  /** This field, `evidence` and `returned_at_ms` are absent if a node of release 0.4 answers. */
  reason?: FailureReason | null;
  evidence?: FailureEvidence;
  started_at_ms: number;
  detected_at_ms: number;
  returned_at_ms?: number | null;
  takeovers: Takeover[];
  is_partial: boolean;
}

export interface Takeover {
  tenant: string;
  from: string;
  to: string;
  epoch: number;
  finished_at_ms: number;
  claim_ms: number;
  recover_ms: number;
  lease_wait_ms: number;
  open_ms: number;
  total_ms: number;
  outage_ms: number;
}

export interface TenantStatus {
  name: string;
  owner: string;
  commits_per_second: number;
  queries_per_second: number;
  memtable_bytes: number;
}

export interface Schema {
  vectors: Record<string, { dimensions: number; metric: string; type?: string }>;
  text: Record<string, JsonObject>;
}

export interface Tenant {
  name: string;
  schema: Schema;
  position: number;
  epoch: number;
  owner: string;
  row_count: number;
}

export interface DeletedTenant {
  name: string;
  deleted_at: string;
  restorable_until: string;
}

export interface TenantList {
  tenants: string[];
  deleted_tenants?: DeletedTenant[];
  next_cursor?: string;
}

export interface Usage {
  logical_bytes: number;
  stored_bytes: number;
  /** Absent if the owner runs an earlier release. */
  history_bytes?: number;
  row_count: number;
  edge_count: number;
  commit_count: number;
  query_count: number;
}

export type Quotas = Record<"commits_per_second" | "queries_per_second" | "logical_bytes", number | bigint | null>;

export interface Pin {
  id?: string;
  position: number;
  expires_at: number;
}

export type HighlightRange = [start: number, end: number];

export interface Row {
  id: string;
  version: number;
  fields: JsonObject;
  score?: number;
  distance?: number;
  highlights?: Record<string, HighlightRange[]>;
}

export interface Edge {
  source: string;
  label: string;
  target: string;
  fields: JsonObject;
}

export interface QueryResult {
  rows?: Row[];
  edges?: Edge[];
  count?: number;
  next_cursor?: string;
  truncated?: boolean;
}

export interface QueryResponse {
  position: number;
  results: QueryResult[];
}

export interface HistoryRange {
  earliest_position: number;
  earliest_time: string | null;
  position: number;
}

export interface Change {
  position: number;
  time: string;
  request_id?: string;
  operations: { op: string; id?: string }[];
  resolutions?: { operation: { op: string }; start: number; end: number }[];
}
