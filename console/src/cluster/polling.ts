// Polls the cluster status, and keeps the samples that the charts show.

import { useInterval } from "@mantine/hooks";
import { useQuery } from "@tanstack/react-query";
import { createContext, useContext, useMemo, useState } from "react";

import { fetchJson, isForbidden } from "../api/http";
import type { ClusterStatus } from "../api/types";
import { requireReadScope } from "../session/session";

export const HISTORY_MS = 300_000;
const POLL_INTERVAL_MS = 1000;
/** A poll takes over a second while a member is paused, so one interval would be too short. */
const MAX_FRESH_AGE_MS = 4000;
const DOLLARS_PER_WRITE = 5e-6;
const DOLLARS_PER_READ = 0.4e-6;

export interface Sample {
  /** By the browser's clock. Behind a load balancer, the clocks of two reporters can disagree. */
  timeMs: number;
  /** Absent for a gap between polls. */
  traffic?: ClusterStatus["traffic"];
  successRates?: SuccessRates;
}

export type SuccessRates = Record<"commits" | "queries", number>;

interface ClusterHistory {
  status: ClusterStatus;
  /** When the browser requested `status`. Nodes report at once, but a reply can wait for a paused one. */
  timeMs: number;
  samples: Sample[];
  dollarsPerHour?: number;
}

export interface Cluster extends ClusterHistory {
  isStale: boolean;
}

/** Holds `null` if the token may not see the cluster. */
export const ClusterContext = createContext<Cluster | null>(null);

export function useCluster(): Cluster | null {
  return useContext(ClusterContext);
}

/** `cluster` is undefined until the first reply. */
export function useClusterPolling(): { cluster?: Cluster | null; error: Error | null } {
  const { data, dataUpdatedAt, error } = useQuery<ClusterHistory | null>({
    queryKey: ["cluster"],
    queryFn: async ({ client, queryKey, signal }) => {
      const timeMs = Date.now();
      try {
        // During an upgrade, a load balancer may select a node that lacks these keys.
        const {
          stopped_nodes = [],
          quota_refusals = [],
          ...status
        } = await fetchJson<ClusterStatus>("/v1/cluster", signal);
        return extendHistory({ ...status, stopped_nodes, quota_refusals }, timeMs, client.getQueryData(queryKey));
      } catch (error) {
        if (!isForbidden(error)) throw error;
        requireReadScope();
        return null;
      }
    },
    refetchInterval: ({ state }) => state.data !== null && POLL_INTERVAL_MS,
    refetchIntervalInBackground: true,
    refetchOnWindowFocus: true,
  });
  const [nowMs, setNowMs] = useState(0);
  useInterval(() => setNowMs(Date.now()), POLL_INTERVAL_MS, { autoInvoke: true });
  const isStale = error !== null || nowMs - dataUpdatedAt > MAX_FRESH_AGE_MS;
  return { cluster: useMemo(() => data && { ...data, isStale }, [data, isStale]), error };
}

/** Sums the owners' rates. `traffic` loses all requests that a failed node has forwarded in its last seconds. */
export function sumSuccessRates({ nodes }: ClusterStatus): SuccessRates {
  const sumRates = (kind: keyof SuccessRates): number =>
    nodes.reduce((sum, { details }) => sum + (details?.[`${kind}_per_second`] ?? 0), 0);
  return { commits: sumRates("commits"), queries: sumRates("queries") };
}

function extendHistory(status: ClusterStatus, timeMs: number, previous?: ClusterHistory): ClusterHistory {
  const sample = { timeMs, traffic: status.traffic, successRates: sumSuccessRates(status) };
  if (!previous) return { status, timeMs, samples: [sample] };
  const samples = previous.samples.filter((other) => other.timeMs < timeMs && other.timeMs > timeMs - HISTORY_MS);
  const elapsedMs = timeMs - previous.timeMs;
  if (elapsedMs > MAX_FRESH_AGE_MS) samples.push({ timeMs: timeMs - 1 });
  const dollarsPerHour = elapsedMs > 0 ? (sumRequestCosts(previous.status, status) * 3_600_000) / elapsedMs : undefined;
  return { status, timeMs, samples: [...samples, sample], dollarsPerHour };
}

/** A restarted node has a new id, so its counters are never compared with its predecessor's. */
function sumRequestCosts(previous: ClusterStatus, current: ClusterStatus): number {
  return current.nodes.reduce((sum, { id, details }) => {
    const before = previous.nodes.find((node) => node.id === id)?.details;
    if (!details || !before) return sum;
    const writeCount = details.bucket_write_count - before.bucket_write_count;
    const readCount = details.bucket_read_count - before.bucket_read_count;
    return sum + DOLLARS_PER_WRITE * writeCount + DOLLARS_PER_READ * readCount;
  }, 0);
}
