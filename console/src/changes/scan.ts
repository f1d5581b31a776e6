// Reads the change feed backwards, in windows of positions, and keeps only each change's counts.

import { ApiError, fetchJson, getTenantPath, runQueries } from "../api/http";
import type { Change, HistoryRange } from "../api/types";

const PAGE_SIZE = 20;
const MAX_WINDOW_SIZE = 1000;
/** The feed holds whole rows, so one scan ends after this many positions. */
const MAX_SCAN_LENGTH = 10_000;
const ID_BATCH_SIZE = 1000;

export interface ChangeSummary {
  position: number;
  /** Absent for a restore that the feed cannot describe. */
  time?: string;
  requestId?: string;
  /** By the name of the operation. */
  counts: Partial<Record<string, number>>;
  /** The ids among `counts.delete` that may have had no row. */
  unverifiedIds: string[];
}

export interface ScanResult {
  /** Newest first. */
  changes: ChangeSummary[];
  /** The scan has covered the positions after `start`, up to `end`. */
  start: number;
  end: number;
  history: HistoryRange;
}

/** Deleted edges, a dropped field and a replaced state have no row count, and count as one. */
function countDeletions({ time, counts }: ChangeSummary): number {
  return counts.delete || Number(Boolean(!time || counts.delete_edges || counts.drop_field));
}

function collectDeletedIds(operations: Change["operations"]): Set<string> {
  return new Set(operations.flatMap(({ op, id }) => (op === "delete" && id !== undefined ? [id] : [])));
}

function summarizeChange({ position, time, request_id, operations, resolutions = [] }: Change): ChangeSummary {
  const counts: ChangeSummary["counts"] = {};
  for (const { op } of operations) counts[op] = (counts[op] ?? 0) + 1;
  const deletedIds = collectDeletedIds(operations);
  const matchedIds = collectDeletedIds(
    resolutions.flatMap(({ operation, start, end }) =>
      operation.op === "delete_where" ? operations.slice(start, end) : [],
    ),
  );
  counts.delete = deletedIds.size;
  return {
    position,
    time,
    requestId: request_id,
    counts,
    unverifiedIds: [...deletedIds].filter((id) => !matchedIds.has(id)),
  };
}

/** Subtracts the ids that had no row before `change` from its count of deleted rows. */
async function verifyDeletedRows(tenant: string, change: ChangeSummary, signal: AbortSignal): Promise<void> {
  while (change.unverifiedIds.length > 0) {
    const ids = change.unverifiedIds.splice(-ID_BATCH_SIZE);
    const query = { type: "count", filter: { $id: { $in: ids } } };
    const { results } = await runQueries(tenant, [query], signal, { at_position: change.position - 1 });
    change.counts.delete = (change.counts.delete ?? 0) - ids.length + (results[0]?.count ?? 0);
  }
}

async function readWindow(tenant: string, after: number, end: number, signal: AbortSignal): Promise<ChangeSummary[]> {
  const changes: ChangeSummary[] = [];
  while (after < end) {
    const path = getTenantPath(tenant, `/changes?after=${after}&limit=${end - after}&vector_encoding=base64`);
    try {
      const page = await fetchJson<{ changes: Change[]; position: number }>(path, signal);
      changes.push(...page.changes.map(summarizeChange));
      after = page.changes.length > 0 ? page.position : end;
    } catch (error) {
      const position = error instanceof ApiError && error.details.resume_position;
      if (typeof position !== "number") throw error;
      changes.push({ position, counts: {}, unverifiedIds: [] });
      after = position;
    }
  }
  return changes.filter(({ position }) => position <= end);
}

/** Scans back from `until`: a position, an RFC 3339 timestamp, or undefined for the present. */
export async function scanChanges(
  tenant: string,
  until: number | string | undefined,
  minDeletionCount: number,
  signal: AbortSignal,
): Promise<ScanResult> {
  const history = await fetchJson<HistoryRange>(getTenantPath(tenant, "/history"), signal);
  const end =
    typeof until === "string"
      ? (await runQueries(tenant, [{ type: "count" }], signal, { at_time: until })).position
      : (until ?? history.position);
  let minStart = Math.max(history.earliest_position, end - MAX_SCAN_LENGTH);
  const changes: ChangeSummary[] = [];
  let start = end;
  let size = PAGE_SIZE;
  while (start > minStart) {
    const after = Math.max(minStart, start - size);
    try {
      for (const change of (await readWindow(tenant, after, start, signal)).reverse()) {
        if (countDeletions(change) < minDeletionCount) continue;
        if (changes.length === PAGE_SIZE) return { changes, start: change.position, end, history };
        await verifyDeletedRows(tenant, change, signal);
        if (countDeletions(change) >= minDeletionCount) changes.push(change);
        start = change.position - 1;
      }
      [start, size] = [after, MAX_WINDOW_SIZE];
      if (changes.length === PAGE_SIZE) break;
    } catch (error) {
      if (error instanceof ApiError && error.details.code === "snapshot_expired") {
        // `after` has expired during the scan, but later positions of its window may be retained.
        history.earliest_position = minStart = after + 1;
        size = Math.ceil((start - after) / 2);
        continue;
      }
      // A quota may refuse the next page.
      if (start < end) break;
      throw error;
    }
  }
  return { changes, start, end, history };
}
