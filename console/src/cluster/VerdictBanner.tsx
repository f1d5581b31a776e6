import { Alert, Button, Group } from "@mantine/core";
import { CircleCheck, OctagonX, TriangleAlert, Unplug } from "lucide-react";
import type { ReactNode } from "react";

import { formatHost, formatTime } from "../format";
import { useRoute } from "../route";
import { useCluster, type Cluster } from "./polling";

const LEVEL_STYLES = {
  healthy: { title: "Healthy", color: "teal", icon: <CircleCheck /> },
  degraded: { title: "Degraded", color: "orange", icon: <TriangleAlert /> },
  down: { title: "Down", color: "red", icon: <OctagonX />, variant: "filled" },
};

export function VerdictBanner({ showsHealthy }: { showsHealthy: boolean }): ReactNode {
  const cluster = useCluster();
  if (!cluster) return null;
  if (cluster.isStale) return <StaleBanner cluster={cluster} />;
  const { level, reason } = cluster.status.verdict;
  if (level === "healthy" && !showsHealthy) return null;
  return (
    <section aria-label="Verdict">
      <Alert {...LEVEL_STYLES[level]}>{reason}</Alert>
    </section>
  );
}

/** Nodes refuse requests from another origin, so the page links to them and cannot poll them. */
function StaleBanner({ cluster: { status, timeMs } }: { cluster: Cluster }): ReactNode {
  const { fragment } = useRoute();
  const otherNodes = status.nodes.filter(({ url, state }) => url !== status.reporter && state === "healthy");
  return (
    <section aria-label="Verdict">
      <Alert title="Connection lost" color="gray.7" variant="filled" icon={<Unplug />}>
        {location.host} does not answer. This page is stale: it was last updated on {formatTime(timeMs)}.
        <Group gap="xs" mt="xs">
          {otherNodes.map(({ url }) => (
            <Button key={url} component="a" href={`${url}/console${fragment}`} size="xs" variant="white">
              Continue on {formatHost(url)}
            </Button>
          ))}
        </Group>
      </Alert>
    </section>
  );
}
