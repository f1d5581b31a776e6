import { Badge } from "@mantine/core";
import type { ReactNode } from "react";

import { useTenantResource } from "../api/hooks";
import type { JsonObject } from "../api/json";
import { DataTable, type Column } from "../components/DataTable";
import { Identifier } from "../components/Identifier";
import { JsonValue } from "../components/JsonValue";
import { PolledContent } from "../components/PolledContent";
import { Section } from "../components/Section";
import type { TabProps } from "../route";
import { TenantHistory } from "./TenantHistory";
import { TenantUsage } from "./TenantUsage";

interface Field {
  name: string;
  index: "vector" | "full text";
  settings: JsonObject;
}

const FIELD_COLUMNS: Column<Field>[] = [
  { title: "Field", renderCell: ({ name }) => <Identifier text={name} /> },
  {
    title: "Index",
    renderCell: ({ index }) => (
      <Badge variant="light" color={index === "vector" ? "violet" : "teal"}>
        {index}
      </Badge>
    ),
  },
  { title: "Settings", renderCell: ({ settings }) => <JsonValue value={settings} /> },
];

function listFields(index: Field["index"], declarations: Record<string, JsonObject>): Field[] {
  return Object.entries(declarations).map(([name, settings]) => ({ name, index, settings }));
}

export function OverviewTab({ tenant }: TabProps): ReactNode {
  // Another tab may have been open for long. A new observer fetches the description at once.
  useTenantResource(tenant.name, "", false);
  const fields = [...listFields("vector", tenant.schema.vectors), ...listFields("full text", tenant.schema.text)];
  return (
    <PolledContent>
      <TenantUsage name={tenant.name} />
      <Section title="Schema" note="Every other field takes any JSON and is indexed for filters">
        <DataTable columns={FIELD_COLUMNS} items={fields} emptyMessage="No vector or full-text field is declared." />
      </Section>
      <TenantHistory tenant={tenant} />
    </PolledContent>
  );
}
