import { runQueries } from "../api/http";
import type { Edge, Row, Tenant } from "../api/types";

export interface Neighbor {
  id: string;
  edge: Edge;
  /** Has only the text fields, or none after the size limit. Absent if this end of the edge is not a row. */
  row?: Row;
}

export interface Neighborhood {
  id: string;
  row?: Row;
  incoming: Neighbor[];
  outgoing: Neighbor[];
  hasMoreEdges: boolean;
}

/** Returns the source of the tenant's first edge. */
export async function findFirstSource(tenant: Tenant, signal: AbortSignal): Promise<string | undefined> {
  const { results } = await runQueries(tenant.name, [{ type: "edges", limit: 1 }], signal);
  return results[0]?.edges?.[0]?.source;
}

/** Fetches the row `id`, and up to `limit` of its edges in each direction. */
export async function fetchNeighborhood(
  tenant: Tenant,
  id: string,
  limit: number,
  signal: AbortSignal,
): Promise<Neighborhood> {
  const queries = [
    { type: "get", ids: [id], select: ["*"] },
    { type: "edges", target: id, limit },
    { type: "edges", source: id, limit },
  ];
  const { results } = await runQueries(tenant.name, queries, signal);
  const fetchNeighbors = async (end: "source" | "target", edges: Edge[] = []): Promise<Neighbor[]> => {
    if (edges.length === 0) return [];
    const ids = edges.map((edge) => edge[end]);
    // The size limit may truncate the result with the text fields, so another one shows which rows exist.
    const rowQueries = [[], Object.keys(tenant.schema.text)].map((select) => ({ type: "get", ids, select }));
    const response = await runQueries(tenant.name, rowQueries, signal);
    const rows = new Map(response.results.flatMap((result) => result.rows ?? []).map((row) => [row.id, row]));
    return edges.map((edge) => ({ id: edge[end], edge, row: rows.get(edge[end]) }));
  };
  const [incoming, outgoing] = await Promise.all([
    fetchNeighbors("source", results[1]?.edges),
    fetchNeighbors("target", results[2]?.edges),
  ]);
  return {
    id,
    row: results[0]?.rows?.[0],
    incoming,
    outgoing,
    hasMoreEdges: results.some((result) => result.next_cursor),
  };
}
