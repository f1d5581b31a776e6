import { Group, Progress } from "@mantine/core";
import { useQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";

import { TENANT_POLL_INTERVAL_MS, useTenantResource } from "../api/hooks";
import { fetchJson, getTenantPath } from "../api/http";
import type { ClusterStatus, Quotas, Usage } from "../api/types";
import { useCluster } from "../cluster/polling";
import { DataTable, type Column } from "../components/DataTable";
import { QueryView } from "../components/QueryView";
import { Section, Statistic } from "../components/Section";
import { formatBytes, formatNumber, NO_VALUE } from "../format";

const WARNING_PERCENT = 90;

interface UsageSample extends Usage {
  timeMs: number;
  /** Since the previous sample. */
  commitRate?: number;
  queryRate?: number;
}

interface QuotaRow {
  name: string;
  used?: number;
  /** Undefined if the token may not see the cluster. */
  refusalRate?: number;
  limit: number | bigint | null;
  formatValue: (value: number | bigint) => string;
}

const QUOTA_COLUMNS: Column<QuotaRow>[] = [
  { title: "Quota", renderCell: ({ name }) => name },
  {
    title: "Now",
    isNumeric: true,
    renderCell: ({ used, formatValue }) => (used === undefined ? NO_VALUE : formatValue(used)),
  },
  {
    title: "Limit",
    isNumeric: true,
    renderCell: ({ limit, formatValue }) => (limit === null ? "none" : formatValue(limit)),
  },
  {
    title: "Refused/s",
    isNumeric: true,
    renderCell: ({ refusalRate }) => (refusalRate === undefined ? NO_VALUE : formatNumber(refusalRate)),
  },
  { title: "Share of the limit", renderCell: renderShare },
];

function renderShare({ name, used, limit }: QuotaRow): ReactNode {
  if (used === undefined || limit === null) return NO_VALUE;
  const percent = used >= limit ? 100 : (100 * used) / Number(limit);
  return (
    <Group gap="xs" wrap="nowrap" className="wide-bar">
      <Progress aria-label={name} value={percent} color={percent >= WARNING_PERCENT ? "red" : "blue"} flex={1} />
      <span>{Math.floor(percent)}%</span>
    </Group>
  );
}

function createSample(usage: Usage, previous?: UsageSample): UsageSample {
  const timeMs = performance.now();
  // A crash of the owner can lower the query count.
  const getRate = (key: "commit_count" | "query_count"): number | undefined =>
    previous && usage[key] >= previous[key]
      ? (1000 * (usage[key] - previous[key])) / (timeMs - previous.timeMs)
      : undefined;
  return { ...usage, timeMs, commitRate: getRate("commit_count"), queryRate: getRate("query_count") };
}

function listQuotas(quotas: Quotas, refusals?: ClusterStatus["quota_refusals"], usage?: UsageSample): QuotaRow[] {
  const createRow = (name: string, key: keyof Quotas, used?: number, formatValue = formatNumber): QuotaRow => {
    const refusalRate = refusals && (refusals.find(({ quota }) => quota === key)?.refusals_per_second ?? 0);
    return { name, used, refusalRate, limit: quotas[key], formatValue };
  };
  return [
    createRow("Commits per second", "commits_per_second", usage?.commitRate),
    createRow("Queries per second", "queries_per_second", usage?.queryRate),
    createRow("Logical size", "logical_bytes", usage?.logical_bytes, formatBytes),
  ];
}

export function TenantUsage({ name }: { name: string }): ReactNode {
  const cluster = useCluster();
  const refusals = cluster?.isStale
    ? undefined
    : cluster?.status.quota_refusals.filter(({ tenant }) => tenant === name);
  const settings = useTenantResource<{ quotas: Quotas }>(name, "/settings");
  const usage = useQuery<UsageSample>({
    queryKey: ["tenant", name, "usage sample"],
    queryFn: async ({ client, queryKey, signal }) =>
      createSample(await fetchJson(getTenantPath(name, "/usage"), signal), client.getQueryData(queryKey)),
    refetchInterval: TENANT_POLL_INTERVAL_MS,
  });
  return (
    <>
      <QueryView query={usage}>
        {(sample) => (
          <div className="statistic-grid">
            <Statistic title="Rows">{formatNumber(sample.row_count)}</Statistic>
            <Statistic title="Edges">{formatNumber(sample.edge_count)}</Statistic>
            <Statistic title="Logical size" note="of live rows and edges">
              {formatBytes(sample.logical_bytes)}
            </Statistic>
            <Statistic title="Stored size" note="of runs in the bucket">
              {formatBytes(sample.stored_bytes)}
            </Statistic>
            <Statistic title="History size" note="kept for the retention">
              {sample.history_bytes === undefined ? NO_VALUE : formatBytes(sample.history_bytes)}
            </Statistic>
            <Statistic title="Commits" note="since its creation">
              {formatNumber(sample.commit_count)}
            </Statistic>
            <Statistic title="Queries" note="since its creation">
              {formatNumber(sample.query_count)}
            </Statistic>
          </div>
        )}
      </QueryView>
      <Section title="Quotas">
        <QueryView query={settings}>
          {({ quotas }) => (
            <DataTable
              columns={QUOTA_COLUMNS}
              items={listQuotas(quotas, refusals, usage.isSuccess ? usage.data : undefined)}
            />
          )}
        </QueryView>
      </Section>
    </>
  );
}
