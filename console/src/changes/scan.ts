// Reads the change feed backwards, in windows of positions, and keeps only each change's counts.

import { ApiError, fetchJson, getTenantPath, runQueries } from "../api/http";
import type { Change, HistoryRange } from "../api/types";

const PAGE_SIZE = 20;
const MAX_WINDOW_SIZE = 1000;
/** The feed holds whole rows, so one scan ends after this many positions. */
const MAX_SCAN_LENGTH = 10_000;

export interface ChangeSummary {
  position: number;
  /** Absent for a restore that the feed cannot describe. */
  time?: string;
  requestId?: string;
  /** By the name of the operation. */
  counts: Partial<Record<string, number>>;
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
  return counts.delete ?? Number(Boolean(!time || counts.delete_edges || counts.drop_field));
}

function summarizeChange({ position, time, request_id, operations }: Change): ChangeSummary {
  const counts: ChangeSummary["counts"] = {};
  for (const { op } of operations) counts[op] = (counts[op] ?? 0) + 1;
  return { position, time, requestId: request_id, counts };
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
      changes.push({ position, counts: {} });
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
      ? (await runQueries(tenant, [{ type: "count" }], signal, until)).position
      : (until ?? history.position);
  const minStart = Math.max(history.earliest_position, end - MAX_SCAN_LENGTH);
  const changes: ChangeSummary[] = [];
  let start = end;
  for (let size = PAGE_SIZE; start > minStart && changes.length < PAGE_SIZE; size = MAX_WINDOW_SIZE) {
    const after = Math.max(minStart, start - size);
    try {
      const summaries = await readWindow(tenant, after, start, signal);
      changes.push(...summaries.filter((change) => countDeletions(change) >= minDeletionCount).reverse());
    } catch (error) {
      // The oldest positions may have expired meanwhile, or a quota may refuse the next page.
      if (start < end) break;
      throw error;
    }
    start = after;
  }
  return { changes: changes.slice(0, PAGE_SIZE), start: changes[PAGE_SIZE]?.position ?? start, end, history };
}
