import { Progress } from "@mantine/core";
import { useQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";

import { useTenantResource } from "../api/hooks";
import { fetchJson, getTenantPath } from "../api/http";
import type { Quotas, Usage } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { QueryView } from "../components/QueryView";
import { Section, Statistic } from "../components/Section";
import { formatBytes, formatNumber, NO_VALUE } from "../format";

const POLL_INTERVAL_MS = 2000;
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
  { title: "Share of the limit", renderCell: renderShare },
];

function renderShare({ name, used, limit }: QuotaRow): ReactNode {
  if (used === undefined || limit === null) return NO_VALUE;
  const percent = used >= limit ? 100 : (100 * used) / Number(limit);
  return <Progress aria-label={name} value={percent} color={percent >= WARNING_PERCENT ? "red" : "blue"} miw={240} />;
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

function listQuotas(quotas: Quotas, usage?: UsageSample): QuotaRow[] {
  return [
    {
      name: "Commits per second",
      used: usage?.commitRate,
      limit: quotas.commits_per_second,
      formatValue: formatNumber,
    },
    { name: "Queries per second", used: usage?.queryRate, limit: quotas.queries_per_second, formatValue: formatNumber },
    { name: "Logical size", used: usage?.logical_bytes, limit: quotas.logical_bytes, formatValue: formatBytes },
  ];
}

export function TenantUsage({ name }: { name: string }): ReactNode {
  const settings = useTenantResource<{ quotas: Quotas }>(name, "/settings");
  const usage = useQuery<UsageSample>({
    queryKey: ["usage", name],
    queryFn: async ({ client, queryKey, signal }) =>
      createSample(await fetchJson(getTenantPath(name, "/usage"), signal), client.getQueryData(queryKey)),
    refetchInterval: POLL_INTERVAL_MS,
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
            <DataTable columns={QUOTA_COLUMNS} items={listQuotas(quotas, usage.isSuccess ? usage.data : undefined)} />
          )}
        </QueryView>
      </Section>
    </>
  );
}
