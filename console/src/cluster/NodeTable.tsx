import { Badge, Group, Progress, Text } from "@mantine/core";
import type { ReactNode } from "react";

import type { NodeDetails, NodeStatus } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { formatBytes, formatDuration, formatHost, formatNumber, NO_VALUE } from "../format";
import type { Cluster } from "./polling";

const STATE_COLORS = {
  healthy: "teal",
  draining: "blue",
  unreachable: "orange",
  failed: "red",
  "no bucket": "red",
  "bucket errors": "orange",
  stopped: "gray",
  unknown: "gray",
};

interface NodeRow {
  url: string;
  state: keyof typeof STATE_COLORS;
  stateDurationMs?: number;
  details: NodeDetails | null;
}

function createMemberRow({ url, state, details, bucket_error_percent }: NodeStatus): NodeRow {
  if (details?.bucket_stall_ms) return { url, details, state: "no bucket", stateDurationMs: details.bucket_stall_ms };
  if (bucket_error_percent && state === "healthy") return { url, details, state: "bucket errors" };
  return { url, details, state: state === "healthy" && !details ? "unreachable" : state };
}

function defineColumn(
  title: string,
  renderDetails: (details: NodeDetails) => ReactNode,
  isNumeric = true,
): Column<NodeRow> {
  return { title, isNumeric, renderCell: ({ details }) => (details ? renderDetails(details) : NO_VALUE) };
}

function renderState({ state, stateDurationMs }: NodeRow): ReactNode {
  return (
    <Group gap="xs" wrap="nowrap">
      <Badge variant="light" miw="max-content" color={STATE_COLORS[state]}>
        {state}
      </Badge>
      {stateDurationMs !== undefined && (
        <Text size="xs" c="dimmed">
          for {formatDuration(stateDurationMs)}
        </Text>
      )}
    </Group>
  );
}

export function NodeTable({ cluster: { status, isStale } }: { cluster: Cluster }): ReactNode {
  const createAbsentRow = (url: string, state: NodeRow["state"], timeMs: number): NodeRow => ({
    url,
    state,
    stateDurationMs: Math.max(0, status.reported_at_ms - timeMs),
    details: null,
  });
  const rows = [
    ...status.nodes.map(createMemberRow),
    ...status.evicted_nodes.map((node) => createAbsentRow(node.url, "failed", node.failed_at_ms)),
    ...status.stopped_nodes.map((node) => createAbsentRow(node.url, "stopped", node.stopped_at_ms)),
  ]
    .map((row): NodeRow => (isStale ? { url: row.url, details: row.details, state: "unknown" } : row))
    .sort((left, right) => left.url.localeCompare(right.url, "en", { numeric: true }));
  const maxLoad = Math.max(1, ...rows.map(({ details }) => details?.load ?? 0));
  const nodes = [...status.nodes, ...status.evicted_nodes, ...status.stopped_nodes];
  const zones = new Map(nodes.map(({ url, zone }) => [url, zone]));
  const zoneColumn: Column<NodeRow> = { title: "Zone", renderCell: ({ url }) => zones.get(url) ?? NO_VALUE };
  const columns: Column<NodeRow>[] = [
    { title: "Node", renderCell: ({ url }) => formatHost(url) },
    ...(nodes.some(({ zone }) => zone) ? [zoneColumn] : []),
    { title: "State", renderCell: renderState },
    defineColumn(
      "Relative load",
      ({ load }) => <Progress aria-label="Relative load" value={(100 * load) / maxLoad} miw={100} />,
      false,
    ),
    defineColumn("Tenants", (details) => formatNumber(details.tenant_count)),
    defineColumn("Commits/s", (details) => formatNumber(details.commits_per_second)),
    defineColumn("Queries/s", (details) => formatNumber(details.queries_per_second)),
    defineColumn("Log tail", (details) => formatBytes(details.tail_bytes)),
    defineColumn(
      "Memory",
      (details) => `${formatBytes(details.memory_bytes)} of ${formatBytes(details.memory_limit_bytes)}`,
    ),
    defineColumn("Version", (details) => details.version),
  ];
  return <DataTable columns={columns} items={rows} />;
}
