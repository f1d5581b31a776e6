import { Button, Group, Tabs, Text, Title } from "@mantine/core";
import { useMutation } from "@tanstack/react-query";
import { Braces, History, Info, RefreshCw, Rows3, Waypoints } from "lucide-react";
import { memo, type ReactNode } from "react";

import { refreshTenant, useTenantResource } from "../api/hooks";
import { ApiError } from "../api/http";
import type { Tenant } from "../api/types";
import { ChangesTab } from "../changes/ChangesTab";
import { Command } from "../components/Command";
import { QueryView } from "../components/QueryView";
import { Section } from "../components/Section";
import { GraphTab } from "../data/GraphTab";
import { RequestTab } from "../data/RequestTab";
import { RowsTab } from "../data/RowsTab";
import { formatTime } from "../format";
import { createTenantLink, openLink, useRoute, type TenantTab } from "../route";
import { OverviewTab } from "./OverviewTab";

const TABS = [
  { name: "overview", label: "Overview", Icon: Info, Content: OverviewTab },
  { name: "changes", label: "Changes", Icon: History, Content: ChangesTab },
  { name: "rows", label: "Rows", Icon: Rows3, Content: RowsTab },
  { name: "graph", label: "Graph", Icon: Waypoints, Content: GraphTab },
  { name: "request", label: "JSON query", Icon: Braces, Content: RequestTab },
] as const;

export const TenantPage = memo(function TenantPage({ name }: { name: string }): ReactNode {
  const { segments, parameters } = useRoute();
  const tab = TABS.find((tab) => tab.name === segments[2]) ?? TABS[0];
  // On the other tabs, a failed poll would discard what the user has typed.
  const description = useTenantResource<Tenant>(name, "", tab.name === "overview");
  const refresh = useMutation({ mutationFn: () => refreshTenant(name), networkMode: "always" });
  const restorableUntil = description.error instanceof ApiError && description.error.details.restorable_until;
  return (
    <>
      <Group justify="space-between">
        <Title order={1} size="h2" miw={0}>
          {name}
        </Title>
        <Button
          variant="default"
          size="xs"
          leftSection={<RefreshCw size={14} />}
          loading={refresh.isPending}
          onClick={() => refresh.mutate()}
        >
          Refresh
        </Button>
      </Group>
      <Tabs value={tab.name} onChange={(next) => openLink(createTenantLink(name, next as TenantTab))}>
        <Tabs.List>
          {TABS.map(({ name, label, Icon }) => (
            <Tabs.Tab key={name} value={name} leftSection={<Icon size={16} />}>
              {label}
            </Tabs.Tab>
          ))}
        </Tabs.List>
      </Tabs>
      {typeof restorableUntil === "string" ? (
        <Section title="This tenant is deleted">
          <Text size="sm" mb="xs">
            Until {formatTime(restorableUntil)}, this command brings back its last state:
          </Text>
          <Command text={`undelete --tenant ${name}`} />
        </Section>
      ) : (
        <QueryView query={description}>{(tenant) => <tab.Content tenant={tenant} parameters={parameters} />}</QueryView>
      )}
    </>
  );
});
