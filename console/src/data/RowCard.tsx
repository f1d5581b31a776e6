import { Anchor, Badge, Button, Group, Paper, Text } from "@mantine/core";
import { ScanSearch, Waypoints } from "lucide-react";
import { Fragment, type ReactNode } from "react";

import { stringifyJson } from "../api/json";
import type { Row, Tenant } from "../api/types";
import { ACTION_PROPS, CopyButton } from "../components/Command";
import { Identifier } from "../components/Identifier";
import { createHighlighter, renderField } from "../components/JsonValue";
import { createTenantLink } from "../route";

export function RowCard({ tenant, row }: { tenant: Tenant; row: Row }): ReactNode {
  const graphLink = createTenantLink(tenant.name, "graph", { id: row.id });
  const vectorFields = Object.keys(tenant.schema.vectors);
  const findRanges = createHighlighter(row.highlights);
  return (
    <Paper component="article" withBorder>
      <Group gap="xs" px="md" py="xs">
        <Anchor href={graphLink} fw={600} className="row-id">
          <Identifier text={row.id} />
        </Anchor>
        <Text size="xs" c="dimmed">
          version {row.version}
        </Text>
        {row.distance !== undefined && (
          <Badge variant="light" color="violet">
            distance {row.distance.toPrecision(4)}
          </Badge>
        )}
        {row.score !== undefined && -row.score !== row.distance && (
          <Badge variant="light" color="teal">
            score {row.score.toPrecision(4)}
          </Badge>
        )}
        <Group gap={0} ml="auto">
          {vectorFields.map((vectorField) => (
            <Button
              {...ACTION_PROPS}
              key={vectorField}
              component="a"
              href={createTenantLink(tenant.name, "rows", { similarTo: row.id, vectorField })}
              leftSection={<ScanSearch size={14} />}
            >
              Similar rows{vectorFields.length > 1 && ` by ${vectorField}`}
            </Button>
          ))}
          <Button {...ACTION_PROPS} component="a" href={graphLink} leftSection={<Waypoints size={14} />}>
            Edges
          </Button>
          <CopyButton label="Copy JSON" getText={() => stringifyJson(row, 2)} />
        </Group>
      </Group>
      <dl className="row-fields">
        {Object.entries(row.fields).map(([name, value]) => (
          <Fragment key={name}>
            <dt>
              <Identifier text={name} />
            </dt>
            <dd>{renderField(name, value, findRanges)}</dd>
          </Fragment>
        ))}
      </dl>
    </Paper>
  );
}
