import { Alert, Button, Stack, Text } from "@mantine/core";
import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { Fragment, useState, type ReactNode } from "react";

import type { Tenant } from "../api/types";
import { QueryView } from "../components/QueryView";
import { formatCount } from "../format";
import type { TabProps } from "../route";
import { useFieldPaths } from "./ConditionInputs";
import { RowCard } from "./RowCard";
import { decodeSearch, MAX_LIMIT, runSearch, type Search } from "./search";
import { SearchForm } from "./SearchForm";

const INITIAL_LIMIT = 20;

export function RowsTab({ tenant, parameters }: TabProps): ReactNode {
  const search = decodeSearch(parameters);
  const fieldPaths = useFieldPaths(tenant.name);
  return (
    <Fragment key={parameters.toString()}>
      <SearchForm tenant={tenant} initialSearch={search} fieldPaths={fieldPaths} />
      <SearchResults tenant={tenant} search={search} />
    </Fragment>
  );
}

function SearchResults({ tenant, search }: { tenant: Tenant; search: Search }): ReactNode {
  const [limit, setLimit] = useState(INITIAL_LIMIT);
  const query = useQuery({
    queryKey: ["tenant", tenant.name, "rows", search, limit],
    queryFn: ({ signal }) => runSearch(tenant, search, limit, signal),
    // Each search has its own component, so the previous data differs only in its limit.
    placeholderData: keepPreviousData,
  });
  return (
    <QueryView query={query}>
      {({ rows, position, matchCount, isTruncated }) => (
        <Stack component="section" aria-label="Results" gap="sm">
          <Text size="sm" c="dimmed">
            {rows.length === 0
              ? "No row matches"
              : matchCount === undefined
                ? `The best ${formatCount(rows.length, "row")}`
                : `${rows.length} of ${formatCount(matchCount, "row")}`}{" "}
            at position {position}
          </Text>
          {rows.map((row) => (
            <RowCard key={row.id} tenant={tenant} row={row} />
          ))}
          {isTruncated && (
            <Alert color="orange">The reply reached its size limit. Add a filter to see other rows.</Alert>
          )}
          {(query.isPlaceholderData || (rows.length === limit && limit !== matchCount && limit < MAX_LIMIT)) && (
            <Button
              variant="default"
              loading={query.isPlaceholderData}
              onClick={() => setLimit(Math.min(2 * limit, MAX_LIMIT))}
            >
              Show more rows
            </Button>
          )}
        </Stack>
      )}
    </QueryView>
  );
}
