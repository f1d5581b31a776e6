import { Button, Group, Tabs, Title } from "@mantine/core";
import { useIsFetching } from "@tanstack/react-query";
import { Braces, Info, RefreshCw, Rows3, Waypoints } from "lucide-react";
import { memo, type ReactNode } from "react";

import { refreshTenant, useTenantResource } from "../api/hooks";
import type { Tenant } from "../api/types";
import { QueryView } from "../components/QueryView";
import { GraphTab } from "../data/GraphTab";
import { RequestTab } from "../data/RequestTab";
import { RowsTab } from "../data/RowsTab";
import { createTenantLink, openLink, useRoute, type TenantTab } from "../route";
import { OverviewTab } from "./OverviewTab";

const TABS = [
  { name: "overview", label: "Overview", Icon: Info, Content: OverviewTab },
  { name: "rows", label: "Rows", Icon: Rows3, Content: RowsTab },
  { name: "graph", label: "Graph", Icon: Waypoints, Content: GraphTab },
  { name: "request", label: "JSON query", Icon: Braces, Content: RequestTab },
] as const;

export const TenantPage = memo(function TenantPage({ name }: { name: string }): ReactNode {
  const { segments, parameters } = useRoute();
  const description = useTenantResource<Tenant>(name);
  const isFetching = useIsFetching({ queryKey: ["tenant", name] }) > 0;
  const tab = TABS.find((tab) => tab.name === segments[2]) ?? TABS[0];
  return (
    <>
      <Group justify="space-between">
        <Title order={1} size="h2">
          {name}
        </Title>
        <Button
          variant="default"
          size="xs"
          leftSection={<RefreshCw size={14} />}
          loading={isFetching}
          onClick={() => refreshTenant(name)}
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
      <QueryView query={description}>{(tenant) => <tab.Content tenant={tenant} parameters={parameters} />}</QueryView>
    </>
  );
});
