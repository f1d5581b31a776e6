import { Badge, Group, Pagination, Paper, Text, TextInput, Title } from "@mantine/core";
import { useDebouncedValue } from "@mantine/hooks";
import { useQueries } from "@tanstack/react-query";
import { Search } from "lucide-react";
import { memo, useEffect, type ReactNode } from "react";

import { defineTenantQuery, useTenantNames } from "../api/hooks";
import type { Tenant } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { Identifier } from "../components/Identifier";
import { QueryView } from "../components/QueryView";
import { TenantLink } from "../components/TenantLink";
import { formatCount, formatHost, formatNumber } from "../format";
import { createTenantLink, replaceLink, useRoute } from "../route";

const PAGE_SIZE = 20;
/** Describing a tenant opens it, so the matches of an unfinished search are not described. */
const SEARCH_DELAY_MS = 300;

interface TenantRow {
  name: string;
  tenant?: Tenant;
  error?: Error | null;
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
  { title: "Owner", renderCell: ({ tenant }) => tenant && formatHost(tenant.owner) },
  { title: "Rows", isNumeric: true, renderCell: ({ tenant }) => tenant && formatNumber(tenant.row_count) },
  { title: "Position", isNumeric: true, renderCell: ({ tenant }) => tenant?.position },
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
  const names = useTenantNames();
  const { parameters } = useRoute();
  const search = parameters.get("search") ?? "";
  const [searchTerm] = useDebouncedValue(search.trim().toLowerCase(), SEARCH_DELAY_MS);
  const onlyName = opensOnlyTenant && names.data?.length === 1 ? names.data[0] : undefined;
  useEffect(() => {
    if (onlyName) replaceLink(createTenantLink(onlyName));
  }, [onlyName]);
  const matches = (names.data ?? []).filter((name) => name.toLowerCase().includes(searchTerm));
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
      <QueryView query={names}>
        {() => (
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
      </QueryView>
    </>
  );
});

function TenantTable({ names }: { names: string[] }): ReactNode {
  const results = useQueries({ queries: names.map((name) => defineTenantQuery<Tenant>(name)) });
  const rows = names.map((name, index) => ({ name, tenant: results[index]?.data, error: results[index]?.error }));
  return <DataTable columns={COLUMNS} items={rows} emptyMessage="No tenant matches." />;
}

function FieldBadges({ tenant: { schema } }: { tenant: Tenant }): ReactNode {
  return (
    <Group gap={4}>
      {Object.entries(schema.vectors).map(([name, { dimensions, metric }]) => (
        <Badge key={name} variant="light" color="violet">
          <Identifier text={name} /> · {dimensions} · {metric}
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
