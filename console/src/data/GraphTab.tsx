import { Button, Group, TextInput } from "@mantine/core";
import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { useState, type ReactNode } from "react";

import { submitLink } from "../api/hooks";
import type { Edge, Tenant } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { Identifier } from "../components/Identifier";
import { JsonValue } from "../components/JsonValue";
import { QueryView } from "../components/QueryView";
import { EmptyMessage, Section } from "../components/Section";
import { createTenantLink, type TabProps } from "../route";
import { EdgeGraph } from "./EdgeGraph";
import { fetchNeighborhood, findFirstSource, type Neighborhood } from "./neighborhood";
import { RowCard } from "./RowCard";
import { MAX_LIMIT } from "./search";

const INITIAL_LIMIT = 10;

const EDGE_COLUMNS: Column<Edge>[] = [
  { title: "Source", renderCell: ({ source }) => <Identifier text={source} /> },
  { title: "Label", renderCell: ({ label }) => <Identifier text={label} /> },
  { title: "Target", renderCell: ({ target }) => <Identifier text={target} /> },
  { title: "Fields", renderCell: ({ fields }) => <JsonValue value={fields} /> },
];

export function GraphTab({ tenant, parameters }: TabProps): ReactNode {
  return <GraphExplorer key={parameters.toString()} tenant={tenant} id={parameters.get("id")} />;
}

/** A loop is both incoming and outgoing, and is listed once. */
function listEdges({ id, incoming, outgoing }: Neighborhood): Edge[] {
  return [...outgoing, ...incoming.filter((neighbor) => neighbor.id !== id)].map(({ edge }) => edge);
}

function GraphExplorer({ tenant, id }: { tenant: Tenant; id: string | null }): ReactNode {
  const [input, setInput] = useState(id ?? "");
  const [limit, setLimit] = useState(INITIAL_LIMIT);
  const query = useQuery({
    queryKey: ["tenant", tenant.name, "graph", id, limit],
    queryFn: async ({ signal }) => {
      const centerId = id ?? (await findFirstSource(tenant, signal));
      return centerId === undefined ? null : fetchNeighborhood(tenant, centerId, limit, signal);
    },
    placeholderData: keepPreviousData,
  });
  return (
    <>
      <Group
        component="form"
        gap="xs"
        onSubmit={(event) => {
          event.preventDefault();
          submitLink(tenant.name, createTenantLink(tenant.name, "graph", { id: input }));
        }}
      >
        <TextInput
          aria-label="Row id"
          placeholder="Row id"
          required
          flex={1}
          value={input}
          onChange={(event) => setInput(event.target.value)}
        />
        <Button type="submit">Open</Button>
      </Group>
      <QueryView query={query}>
        {(neighborhood) =>
          neighborhood === null ? (
            <EmptyMessage>This tenant has no edges.</EmptyMessage>
          ) : (
            <>
              <Section title="Graph" note="Click a neighbour to follow its edges">
                <EdgeGraph tenant={tenant.name} neighborhood={neighborhood} />
                {neighborhood.hasMoreEdges && limit < MAX_LIMIT && (
                  <Button
                    variant="default"
                    fullWidth
                    mt="sm"
                    loading={query.isPlaceholderData}
                    onClick={() => setLimit(Math.min(2 * limit, MAX_LIMIT))}
                  >
                    Show more edges
                  </Button>
                )}
              </Section>
              {neighborhood.row ? (
                <RowCard tenant={tenant} row={neighborhood.row} />
              ) : (
                <EmptyMessage>
                  No row has the id <Identifier text={neighborhood.id} />.
                </EmptyMessage>
              )}
              <Section title="Edges">
                <DataTable
                  columns={EDGE_COLUMNS}
                  items={listEdges(neighborhood)}
                  emptyMessage="This id has no edges."
                />
              </Section>
            </>
          )
        }
      </QueryView>
    </>
  );
}
