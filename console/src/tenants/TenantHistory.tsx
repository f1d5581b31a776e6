// A tenant's timeline. Each kind of entry has one function that lists it.

import { Text, Timeline } from "@mantine/core";
import { ArrowRightLeft, CircleDot, History, Pin as PinIcon, Plus, type LucideIcon } from "lucide-react";
import type { ReactNode } from "react";

import { useTenantResource } from "../api/hooks";
import { isForbidden } from "../api/http";
import type { Failure, HistoryRange, Pin, Tenant } from "../api/types";
import { describeFailure, formatOutage } from "../cluster/FailureList";
import { useCluster } from "../cluster/polling";
import { revealCharacters } from "../components/Identifier";
import { PendingResult } from "../components/QueryView";
import { Section } from "../components/Section";
import { formatHost, formatTime } from "../format";

interface HistoryEntry {
  Icon: LucideIcon;
  color: string;
  title: string;
  detail: string;
}

export function TenantHistory({ tenant }: { tenant: Tenant }): ReactNode {
  const cluster = useCluster();
  const pins = useTenantResource<{ snapshots: Pin[] }>(tenant.name, "/snapshots");
  const range = useTenantResource<HistoryRange>(tenant.name, "/history");
  // This lookup needs the scope `write`.
  const creation = useTenantResource<{ incarnation: number }>(tenant.name, "/incarnation");
  const error = [pins.error, range.error, creation.error].find((error) => error && !isForbidden(error));
  const entries = [
    describePresent(tenant),
    ...(range.isSuccess ? [describeRestorePoints(range.data)] : []),
    ...listPins(pins.isSuccess ? pins.data.snapshots : []),
    ...listTakeovers(tenant, cluster?.status.failures ?? []),
    ...(creation.isSuccess ? [describeCreation(creation.data.incarnation)] : []),
  ];
  return (
    <Section
      title="History"
      note={
        cluster
          ? "With the takeovers of 24 hours, as the running nodes remember them"
          : "Takeovers need a token with admin on all tenants"
      }
    >
      {error && <PendingResult error={error} />}
      <Timeline active={entries.length} bulletSize={24} lineWidth={2} mt="md">
        {entries.map(({ Icon, color, title, detail }, index) => (
          <Timeline.Item key={index} bullet={<Icon size={13} />} color={color} title={title} fz="sm">
            <Text size="sm" c="dimmed">
              {detail}
            </Text>
          </Timeline.Item>
        ))}
      </Timeline>
    </Section>
  );
}

function describePresent({ position, epoch, owner }: Tenant): HistoryEntry {
  return {
    Icon: CircleDot,
    color: "teal",
    title: `Now at position ${position}`,
    detail: `Owned by ${formatHost(owner)} in epoch ${epoch}`,
  };
}

function describeRestorePoints({ earliest_position, earliest_time }: HistoryRange): HistoryEntry {
  if (earliest_time === null) {
    return { Icon: History, color: "gray", title: "No restore points", detail: "Set retention_seconds to keep them" };
  }
  return {
    Icon: History,
    color: "violet",
    title: `Restorable to any position from ${earliest_position}`,
    detail: `Or to any time since ${formatTime(earliest_time)}. The tab Changes finds the position before a mistake`,
  };
}

function listPins(pins: Pin[]): HistoryEntry[] {
  return pins.toReversed().map(({ id, position, expires_at }) => ({
    Icon: PinIcon,
    color: "blue",
    title: `Pinned at position ${position}${id === undefined ? "" : ` as ${revealCharacters(id)}`}`,
    detail: `Expires on ${formatTime(1000 * expires_at)}`,
  }));
}

function listTakeovers({ name }: Tenant, failures: Failure[]): HistoryEntry[] {
  return failures.flatMap((failure) =>
    failure.takeovers
      .filter(({ tenant }) => tenant === name)
      .map((takeover) => ({
        Icon: ArrowRightLeft,
        color: "orange",
        title: `Taken over by ${formatHost(takeover.to)} in epoch ${takeover.epoch}`,
        detail: `${describeFailure(failure)}. The outage of ${formatOutage(failure, takeover)} ended on ${formatTime(takeover.finished_at_ms)}`,
      })),
  );
}

function describeCreation(incarnation: number): HistoryEntry {
  const detail =
    incarnation === 1 ? "The first tenant of this name" : "After a deletion of this name, or a restore from a backup";
  return { Icon: Plus, color: "gray", title: `Created as incarnation ${incarnation}`, detail };
}
