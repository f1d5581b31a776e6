import { Stack } from "@mantine/core";
import type { ReactNode } from "react";

import type { ClusterStatus, TenantStatus } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { Section } from "../components/Section";
import { TenantLink } from "../components/TenantLink";
import { formatBytes, formatHost, formatNumber } from "../format";
import { FailureList } from "./FailureList";
import { NodeTable } from "./NodeTable";
import { useCluster } from "./polling";
import { TrafficCharts, TrafficSummary } from "./Traffic";

const UNAVAILABLE_COLUMNS: Column<ClusterStatus["unavailable_tenants"][number]>[] = [
  { title: "Tenant", renderCell: ({ name }) => <TenantLink name={name} /> },
  { title: "Reported by", renderCell: ({ node }) => formatHost(node) },
  { title: "Reason", renderCell: ({ reason }) => reason },
];

const BUSIEST_COLUMNS: Column<TenantStatus>[] = [
  { title: "Tenant", renderCell: ({ name }) => <TenantLink name={name} /> },
  { title: "Owner", renderCell: ({ owner }) => formatHost(owner) },
  { title: "Commits/s", isNumeric: true, renderCell: (tenant) => formatNumber(tenant.commits_per_second) },
  { title: "Queries/s", isNumeric: true, renderCell: (tenant) => formatNumber(tenant.queries_per_second) },
  { title: "Memtable", isNumeric: true, renderCell: (tenant) => formatBytes(tenant.memtable_bytes) },
];

export function ClusterPage(): ReactNode {
  const cluster = useCluster();
  if (!cluster) return null;
  const { status, isStale } = cluster;
  return (
    <Stack className={isStale ? "stale" : undefined}>
      <TrafficSummary cluster={cluster} />
      <TrafficCharts cluster={cluster} />
      {status.unavailable_tenants.length > 0 && (
        <Section title="Unavailable tenants">
          <DataTable columns={UNAVAILABLE_COLUMNS} items={status.unavailable_tenants} maxHeight={320} />
        </Section>
      )}
      <Section
        title="Nodes"
        note={`Reported by ${formatHost(status.reporter)} · write version ${status.write_version}`}
      >
        <NodeTable cluster={cluster} />
      </Section>
      <Section title="Failures" note="The last 24 hours, as the running nodes remember them">
        <FailureList failures={status.failures} />
      </Section>
      <Section title="Busiest tenants">
        <DataTable columns={BUSIEST_COLUMNS} items={status.busiest_tenants} emptyMessage="No tenant is open." />
      </Section>
    </Stack>
  );
}
