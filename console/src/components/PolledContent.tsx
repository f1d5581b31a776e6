import { Alert, Stack } from "@mantine/core";
import { useInterval } from "@mantine/hooks";
import { useState, type ReactNode } from "react";

import { TENANT_POLL_INTERVAL_MS } from "../api/hooks";
import { formatTime } from "../format";
import { queryClient } from "../session/session";

const MAX_FRESH_AGE_MS = 3 * TENANT_POLL_INTERVAL_MS;

/** Returns the time of the oldest reply about a tenant that the page shows, unless that is fresh. */
function findStaleTimeMs(): number | undefined {
  const queries = queryClient.getQueryCache().findAll({ queryKey: ["tenant"], type: "active" });
  const timeMs = Math.min(...queries.map(({ state }) => (state.status === "success" ? state.dataUpdatedAt : Infinity)));
  return Date.now() - timeMs > MAX_FRESH_AGE_MS ? timeMs : undefined;
}

/** Marks `children` as stale while a poll gets no reply. The page must poll all of its tenant queries. */
export function PolledContent({ children }: { children: ReactNode }): ReactNode {
  const [staleTimeMs, setStaleTimeMs] = useState<number>();
  useInterval(() => setStaleTimeMs(findStaleTimeMs()), 500, { autoInvoke: true });
  return (
    <>
      {staleTimeMs && (
        <Alert color="gray">These figures are stale: they were last updated on {formatTime(staleTimeMs)}.</Alert>
      )}
      <Stack className={staleTimeMs ? "stale" : undefined}>{children}</Stack>
    </>
  );
}
