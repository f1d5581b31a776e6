import { Anchor, Badge, Button, Group, Paper, Text } from "@mantine/core";
import { useClipboard } from "@mantine/hooks";
import { Copy, ScanSearch, Waypoints } from "lucide-react";
import { Fragment, type ReactNode } from "react";

import { stringifyJson } from "../api/json";
import type { Row, Tenant } from "../api/types";
import { Identifier } from "../components/Identifier";
import { JsonValue } from "../components/JsonValue";
import { createTenantLink } from "../route";

const ACTION_PROPS = { variant: "subtle", size: "compact-sm", fz: "xs" };

export function RowCard({ tenant, row }: { tenant: Tenant; row: Row }): ReactNode {
  const clipboard = useClipboard();
  const graphLink = createTenantLink(tenant.name, "graph", { id: row.id });
  const vectorFields = Object.keys(tenant.schema.vectors);
  const highlights = new Map(Object.entries(row.highlights ?? {}));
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
          {/* Browsers have no clipboard interface on a page without TLS, except on loopback. */}
          {isSecureContext && (
            <Button
              {...ACTION_PROPS}
              leftSection={<Copy size={14} />}
              onClick={() => clipboard.copy(stringifyJson(row, 2))}
            >
              {clipboard.copied ? "Copied" : "Copy JSON"}
            </Button>
          )}
        </Group>
      </Group>
      <dl className="row-fields">
        {Object.entries(row.fields).map(([name, value]) => (
          <Fragment key={name}>
            <dt>
              <Identifier text={name} />
            </dt>
            <dd>
              <JsonValue value={value} highlights={highlights.get(name)} />
            </dd>
          </Fragment>
        ))}
      </dl>
    </Paper>
  );
}
