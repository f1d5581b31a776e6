import type { ReactNode } from "react";

import type { Tenant } from "../api/types";
import { Statistic } from "../components/Section";
import { formatHost, formatNumber } from "../format";

export function TenantUsage({ tenant }: { tenant: Tenant }): ReactNode {
  return (
    <div className="statistic-grid">
      <Statistic title="Rows">{formatNumber(tenant.row_count)}</Statistic>
      <Statistic title="Position">{tenant.position}</Statistic>
      <Statistic title="Owner">{formatHost(tenant.owner)}</Statistic>
    </div>
  );
}
