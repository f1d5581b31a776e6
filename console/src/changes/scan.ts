// Reads the change feed backwards, in windows of positions, and keeps only each change's counts.

import { ApiError, fetchJson, getTenantPath, runQueries } from "../api/http";
import type { Change, HistoryRange } from "../api/types";

const PAGE_SIZE = 20;
const MAX_WINDOW_SIZE = 1000;
/** The feed holds whole rows, so one scan ends after this many positions. */
const MAX_SCAN_LENGTH = 10_000;
const ID_BATCH_SIZE = 1000;
/** Bounds the memory. Each reset at this size costs a read of one more past position. */
const MAX_TRACKED_ID_COUNT = 100_000;

export interface ChangeSummary {
  position: number;
  /** Absent for a restore that the feed cannot describe. */
  time?: string;
  requestId?: string;
  /** By the name of the operation. */
  counts: Partial<Record<string, number>>;
  /** The ids among `counts.delete` that count only if they had a row at `basePosition`. */
  unverifiedIds: string[];
  basePosition: number;
}

/** Whether each id that was written after `basePosition` has a row. */
interface RowTracker {
  basePosition: number;
  rowPresence: Map<string, boolean>;
}

export interface ScanResult {
  /** Newest first. */
  changes: ChangeSummary[];
  /** The scan has covered the positions after `start`, up to `end`. */
  start: number;
  end: number;
  history: HistoryRange;
}

/** Deleted edges and a dropped field have no row count, and count as one. A replaced state may have any count. */
function countDeletions({ time, counts }: ChangeSummary): number {
  if (!time) return Infinity;
  return counts.delete || Number(Boolean(counts.delete_edges || counts.drop_field));
}

function createRowTracker(basePosition: number): RowTracker {
  return { basePosition, rowPresence: new Map() };
}

/** Also applies the change to `rowPresence`. */
function summarizeChange(
  { position, time, request_id, operations, resolutions = [] }: Change,
  { basePosition, rowPresence }: RowTracker,
): ChangeSummary {
  const counts: ChangeSummary["counts"] = {};
  const matches = new Set(
    resolutions.flatMap(({ operation, start, end }) =>
      operation.op === "delete_where" ? operations.slice(start, end) : [],
    ),
  );
  const newPresence = new Map<string, boolean>();
  const deletedIds = new Set<string>();
  for (const operation of operations) {
    const { op, id } = operation;
    counts[op] = (counts[op] ?? 0) + 1;
    if (id === undefined || (op !== "upsert" && op !== "delete")) continue;
    if (matches.has(operation) && !newPresence.has(id)) rowPresence.set(id, true);
    if (op === "delete" && rowPresence.get(id) !== false) deletedIds.add(id);
    newPresence.set(id, op === "upsert");
  }
  counts.delete = deletedIds.size;
  const unverifiedIds = [...deletedIds].filter((id) => !rowPresence.has(id));
  for (const [id, hasRow] of newPresence) rowPresence.set(id, hasRow);
  return { position, time, requestId: request_id, counts, unverifiedIds, basePosition };
}

/** Makes `counts.delete` exact for the changes of `window` that have this `basePosition`. */
async function verifyDeletedRows(
  tenant: string,
  window: ChangeSummary[],
  basePosition: number,
  signal: AbortSignal,
): Promise<void> {
  const changes = window.filter((change) => change.basePosition === basePosition);
  const ids = changes.flatMap((change) => change.unverifiedIds);
  const existingIds = new Set<string>();
  while (ids.length > 0) {
    const query = { type: "get", ids: ids.splice(-ID_BATCH_SIZE), select: [] };
    const { results } = await runQueries(tenant, [query], signal, { at_position: basePosition });
    for (const { id } of results[0]?.rows ?? []) existingIds.add(id);
  }
  for (const { counts, unverifiedIds } of changes) {
    counts.delete = (counts.delete ?? 0) - unverifiedIds.splice(0).filter((id) => !existingIds.has(id)).length;
  }
}

async function readWindow(tenant: string, after: number, end: number, signal: AbortSignal): Promise<ChangeSummary[]> {
  const changes: ChangeSummary[] = [];
  let tracker = createRowTracker(after);
  while (after < end) {
    const path = getTenantPath(tenant, `/changes?after=${after}&limit=${end - after}&vector_encoding=base64`);
    try {
      const page = await fetchJson<{ changes: Change[]; position: number }>(path, signal);
      for (const change of page.changes) {
        changes.push(summarizeChange(change, tracker));
        if (tracker.rowPresence.size > MAX_TRACKED_ID_COUNT) tracker = createRowTracker(change.position);
      }
      after = page.changes.length > 0 ? page.position : end;
    } catch (error) {
      const position = error instanceof ApiError && error.details.resume_position;
      if (typeof position !== "number") throw error;
      changes.push({ position, counts: {}, unverifiedIds: [], basePosition: position });
      tracker = createRowTracker(position);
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
      const window = await readWindow(tenant, after, start, signal);
      const candidates = window.filter((change) => countDeletions(change) >= minDeletionCount).reverse();
      for (const change of candidates) {
        if (changes.length === PAGE_SIZE) return { changes, start: change.position, end, history };
        if (change.unverifiedIds.length > 0) await verifyDeletedRows(tenant, candidates, change.basePosition, signal);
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
