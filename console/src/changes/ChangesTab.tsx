import { Anchor, Badge, Button, Group, NativeSelect, Stack, Text, TextInput } from "@mantine/core";
import { useInfiniteQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";

import { useTenantResource } from "../api/hooks";
import type { HistoryRange, Tenant } from "../api/types";
import { Command } from "../components/Command";
import { DataTable, type Column } from "../components/DataTable";
import { Identifier } from "../components/Identifier";
import { PendingResult, QueryView } from "../components/QueryView";
import { Section } from "../components/Section";
import { formatCount, formatTime, NO_VALUE } from "../format";
import { createTenantLink, replaceLink, type TabProps } from "../route";
import { scanChanges, type ChangeSummary } from "./scan";

const DELETION_OPTIONS = [
  { value: "0", label: "All changes" },
  { value: "1", label: "Deletions" },
  ...[10, 100, 1000].map((count) => ({
    value: String(count),
    label: `Deletions of ${formatCount(count, "row")} or more`,
  })),
];

const OPERATION_LABELS = [
  { name: "delete", noun: "row", verb: "deleted", color: "red" },
  { name: "drop_field", noun: "field", verb: "dropped", color: "red" },
  // The feed does not record how many edges a deletion matched.
  { name: "delete_edges", verb: "may have deleted edges", color: "orange" },
  { name: "upsert", noun: "row", verb: "upserted", color: "blue" },
  { name: "patch", noun: "row", verb: "patched", color: "blue" },
  { name: "upsert_edge", noun: "edge", verb: "upserted", color: "teal" },
  { name: "put_schema", noun: "schema change", verb: "", color: "violet" },
];

function renderOperations({ time, counts }: ChangeSummary): ReactNode {
  if (!time) return "A restore replaced the whole state";
  return (
    <Group gap={4}>
      {OPERATION_LABELS.map(
        ({ name, noun, verb, color }) =>
          !!counts[name] && (
            <Badge key={name} variant="light" color={color} miw="max-content">
              {noun ? `${formatCount(counts[name], noun)} ${verb}` : verb}
            </Badge>
          ),
      )}
    </Group>
  );
}

/** Returns the last millisecond of the second `localTime`, or undefined if that is empty or not yet past. */
function getEndOfSecond(localTime: string): string | undefined {
  const timeMs = new Date(localTime).setMilliseconds(999);
  return timeMs < Date.now() ? new Date(timeMs).toISOString() : undefined;
}

export function ChangesTab({ tenant: { name }, parameters }: TabProps): ReactNode {
  const { deletions = "0", until = "", undo } = Object.fromEntries(parameters);
  const createLink = (change: Record<string, string>): string =>
    createTenantLink(name, "changes", { deletions, until, ...change });
  const query = useInfiniteQuery({
    // A rollback also undoes the commits since the list was loaded, so `undo` reloads the list.
    queryKey: ["tenant", name, "changes", deletions, until, undo],
    queryFn: ({ pageParam, signal }) =>
      scanChanges(name, pageParam ?? getEndOfSecond(until), Number(deletions), signal),
    initialPageParam: undefined as number | undefined,
    getNextPageParam: ({ start, history }) => (start > history.earliest_position ? start : undefined),
  });
  const pages = query.data?.pages ?? [];
  const [firstPage, lastPage] = [pages[0], pages.at(-1)];
  if (firstPage?.history.earliest_time === null) {
    return (
      <Section title="This tenant keeps no history">
        <Text size="sm" mb="xs">
          With a retention, its future changes can be listed and undone:
        </Text>
        <Command text={`settings --tenant ${name} --retention 7d`} />
      </Section>
    );
  }
  const columns: Column<ChangeSummary>[] = [
    { title: "Time", renderCell: ({ time }) => (time ? formatTime(time) : NO_VALUE) },
    { title: "Position", isNumeric: true, renderCell: ({ position }) => position },
    { title: "Operations", renderCell: renderOperations },
    { title: "Request id", renderCell: ({ requestId }) => (requestId ? <Identifier text={requestId} /> : NO_VALUE) },
    {
      title: "",
      renderCell: ({ position }) => (
        <Anchor size="sm" href={createLink({ undo: String(position) })} onClick={() => scrollTo(0, 0)}>
          Undo…
        </Anchor>
      ),
    },
  ];
  return (
    <>
      {Number(undo) > 0 && <UndoCommands name={name} position={Number(undo)} />}
      <Group gap="xs">
        <NativeSelect
          label="Show"
          data={DELETION_OPTIONS}
          value={deletions}
          onChange={(event) => replaceLink(createLink({ deletions: event.target.value }))}
        />
        <TextInput
          label="Until, in local time"
          type="datetime-local"
          step={1}
          value={until}
          onChange={(event) => replaceLink(createLink({ until: event.target.value }))}
        />
      </Group>
      {firstPage && lastPage && (
        <Section title="Changes" note={`After position ${lastPage.start}, up to ${firstPage.end}`}>
          <DataTable
            columns={columns}
            items={pages.flatMap((page) => page.changes)}
            emptyMessage="No change in this range matches."
          />
          {query.hasNextPage && (
            <Button
              variant="default"
              fullWidth
              mt="sm"
              loading={query.isFetchingNextPage}
              onClick={() => query.fetchNextPage()}
            >
              Show earlier changes
            </Button>
          )}
        </Section>
      )}
      {!query.isSuccess && <PendingResult error={query.error} />}
    </>
  );
}

function UndoCommands({ name, position }: { name: string; position: number }): ReactNode {
  const earlierState = useTenantResource<Tenant>(name, `/history/${position - 1}`, false);
  const history = useTenantResource<HistoryRange>(name, "/history");
  const command = `rollback --tenant ${name} --position ${position - 1}`;
  return (
    <Section
      title={`Undo the change at position ${position}`}
      note="Needs a token with the scope admin in LANTERN_TOKEN, if the cluster uses tokens"
    >
      <QueryView query={earlierState}>
        {({ row_count }) => (
          <Stack gap="xs">
            <Text size="sm">
              This returns the tenant to its {formatCount(row_count, "row")} at position {position - 1}.{" "}
              <strong>It also undoes every later change</strong>, and can be undone itself.
              {history.isSuccess && ` The tenant is now at position ${history.data.position}.`}
            </Text>
            <Command text={command} />
            <Text size="sm">
              This puts that state into a new tenant instead, and leaves this one as it is. It needs the scope read on
              this tenant and admin on the new one:
            </Text>
            <Command text={`${command} --as ${name.slice(0, 100)}-at-${position - 1}`} />
          </Stack>
        )}
      </QueryView>
    </Section>
  );
}
