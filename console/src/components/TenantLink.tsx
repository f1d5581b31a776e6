import { Anchor } from "@mantine/core";
import type { ReactNode } from "react";

import { createTenantLink } from "../route";

export function TenantLink({ name }: { name: string }): ReactNode {
  return (
    <Anchor href={createTenantLink(name)} size="sm" fw={500}>
      {name}
    </Anchor>
  );
}
