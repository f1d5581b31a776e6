import { Badge, Group, Pagination, Paper, Text, TextInput, Title } from "@mantine/core";
import { useDebouncedValue } from "@mantine/hooks";
import { useQueries } from "@tanstack/react-query";
import { Search } from "lucide-react";
import { memo, useEffect, type ReactNode } from "react";

import { defineSummaryQuery, useTenantList, type TenantSummary } from "../api/hooks";
import type { DeletedTenant, Tenant, Usage } from "../api/types";
import { Command } from "../components/Command";
import { DataTable, type Column } from "../components/DataTable";
import { Identifier } from "../components/Identifier";
import { PolledContent } from "../components/PolledContent";
import { PendingResult } from "../components/QueryView";
import { Section } from "../components/Section";
import { TenantLink } from "../components/TenantLink";
import { formatBytes, formatCount, formatHost, formatNumber, formatTime, NO_VALUE } from "../format";
import { createTenantLink, replaceLink, useRoute } from "../route";
import { findMatches } from "./TenantFinder";

const PAGE_SIZE = 20;
/** Each listed tenant costs requests, so the matches of an unfinished search are not listed. */
const SEARCH_DELAY_MS = 300;

interface TenantRow extends Partial<TenantSummary> {
  name: string;
  error?: Error | null;
}

function defineUsageColumn(title: string, key: keyof Usage, formatValue: (value: number) => string): Column<TenantRow> {
  return {
    title,
    isNumeric: true,
    renderCell: ({ usage }) => (usage?.[key] === undefined ? NO_VALUE : formatValue(usage[key])),
  };
}

const COLUMNS: Column<TenantRow>[] = [
  { title: "Tenant", renderCell: ({ name }) => <TenantLink name={name} /> },
  {
    title: "Declared fields",
    renderCell: ({ tenant, error }) =>
      error ? (
        <Text size="sm" c="red">
          {error.message}
        </Text>
      ) : (
        tenant && <FieldBadges tenant={tenant} />
      ),
  },
  { title: "Owner", renderCell: ({ tenant, usage }) => (tenant ? formatHost(tenant.owner) : usage && "released") },
  { title: "Position", isNumeric: true, renderCell: ({ tenant }) => tenant?.position },
  defineUsageColumn("Rows", "row_count", formatNumber),
  defineUsageColumn("Logical size", "logical_bytes", formatBytes),
  defineUsageColumn("Stored size", "stored_bytes", formatBytes),
  defineUsageColumn("History size", "history_bytes", formatBytes),
  defineUsageColumn("Commits", "commit_count", formatNumber),
  defineUsageColumn("Queries", "query_count", formatNumber),
];

const DELETED_COLUMNS: Column<DeletedTenant>[] = [
  { title: "Tenant", renderCell: ({ name }) => <TenantLink name={name} /> },
  { title: "Deleted", renderCell: (tenant) => formatTime(tenant.deleted_at) },
  { title: "Restorable until", renderCell: (tenant) => formatTime(tenant.restorable_until) },
];

function showPage(search: string, page: number): void {
  replaceLink(`#/tenants?${new URLSearchParams({ search, page: String(page) })}`);
}

/** With `opensOnlyTenant`, a token that covers one tenant goes straight to it. */
export const TenantListPage = memo(function TenantListPage({
  opensOnlyTenant,
}: {
  opensOnlyTenant: boolean;
}): ReactNode {
  const list = useTenantList(true);
  const names = list.data?.names ?? [];
  const { parameters } = useRoute();
  const search = parameters.get("search") ?? "";
  const [searchTerm] = useDebouncedValue(search, SEARCH_DELAY_MS);
  const onlyName = opensOnlyTenant && names.length === 1 ? names[0] : undefined;
  useEffect(() => {
    if (onlyName) replaceLink(createTenantLink(onlyName));
  }, [onlyName]);
  const matches = findMatches(names, searchTerm);
  const deletedMatches = (list.data?.deletedTenants ?? [])
    .filter(({ name }) => findMatches([name], searchTerm).length > 0)
    .sort((left, right) => right.deleted_at.localeCompare(left.deleted_at));
  const pageCount = Math.ceil(matches.length / PAGE_SIZE);
  const page = Math.max(1, Math.min(Number(parameters.get("page")) || 1, pageCount));
  return (
    <>
      <Title order={1} size="h2">
        Tenants
      </Title>
      <TextInput
        aria-label="Search tenants"
        placeholder="Search by any part of the name"
        size="md"
        autoFocus
        leftSection={<Search size={18} />}
        value={search}
        onChange={(event) => showPage(event.target.value, 1)}
      />
      {!list.isSuccess && <PendingResult error={list.error} />}
      {list.data && (
        <Paper withBorder p="md">
          <TenantTable names={matches.slice((page - 1) * PAGE_SIZE, page * PAGE_SIZE)} />
          <Group justify="space-between" mt="sm">
            <Text size="sm" c="dimmed">
              {formatCount(matches.length, "tenant")}
            </Text>
            <Pagination
              size="sm"
              hideWithOnePage
              withControls={false}
              total={pageCount}
              value={page}
              onChange={(next) => showPage(search, next)}
            />
          </Group>
        </Paper>
      )}
      {deletedMatches.length > 0 && (
        <Section title="Deleted tenants" note="Open one for the command that restores it">
          <DataTable columns={DELETED_COLUMNS} items={deletedMatches} maxHeight={400} />
        </Section>
      )}
      <Section title="Usage of all tenants" note="Largest first, with totals">
        <Command text="usage --all-tenants" />
      </Section>
    </>
  );
});

function TenantTable({ names }: { names: string[] }): ReactNode {
  const results = useQueries({ queries: names.map(defineSummaryQuery) });
  const rows = names.map((name, index) => {
    const error = results[index]?.error;
    return error ? { name, error } : { name, ...results[index]?.data };
  });
  return (
    <PolledContent>
      <DataTable columns={COLUMNS} items={rows} emptyMessage="No tenant matches." />
    </PolledContent>
  );
}

function FieldBadges({ tenant: { schema } }: { tenant: Tenant }): ReactNode {
  return (
    <Group gap={4}>
      {Object.entries(schema.vectors).map(([name, { dimensions, metric, type = "f32" }]) => (
        <Badge key={name} variant="light" color="violet">
          <Identifier text={name} /> · {dimensions} · {type} · {metric}
        </Badge>
      ))}
      {Object.keys(schema.text).map((name) => (
        <Badge key={name} variant="light" color="teal">
          <Identifier text={name} /> · text
        </Badge>
      ))}
    </Group>
  );
}
