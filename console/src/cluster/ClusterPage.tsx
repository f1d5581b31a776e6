import { Alert, Stack } from "@mantine/core";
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

const QUOTA_COLUMNS: Column<ClusterStatus["quota_refusals"][number]>[] = [
  { title: "Tenant", renderCell: ({ tenant }) => <TenantLink name={tenant} /> },
  { title: "Quota", renderCell: ({ quota }) => quota },
  { title: "Refused/s", isNumeric: true, renderCell: (entry) => formatNumber(entry.refusals_per_second) },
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
  const silentHosts = status.nodes.filter(({ details }) => !details).map(({ url }) => formatHost(url));
  return (
    <Stack className={isStale ? "stale" : undefined}>
      {status.warnings.map((warning) => (
        <Alert key={warning} color="yellow" title="Warning">
          {warning}
        </Alert>
      ))}
      {silentHosts.length > 0 && (
        <Alert color="gray">
          These figures are partial: they lack the requests and tenants of {silentHosts.join(", ")}.
        </Alert>
      )}
      <TrafficSummary cluster={cluster} />
      <TrafficCharts cluster={cluster} />
      {status.unavailable_tenants.length > 0 && (
        <Section title="Unavailable tenants">
          <DataTable
            columns={UNAVAILABLE_COLUMNS}
            items={status.unavailable_tenants}
            getKey={({ name, node }) => `${name} ${node}`}
            maxHeight={320}
          />
        </Section>
      )}
      {status.quota_refusals.length > 0 && (
        <Section title="Tenants over a quota" note="These refusals do not count as errors of the cluster">
          <DataTable
            columns={QUOTA_COLUMNS}
            items={status.quota_refusals}
            getKey={({ tenant, quota }) => `${tenant} ${quota}`}
            maxHeight={320}
          />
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
        <DataTable
          columns={BUSIEST_COLUMNS}
          items={status.busiest_tenants}
          getKey={({ name }) => name}
          emptyMessage="No tenant is open."
        />
      </Section>
    </Stack>
  );
}
