import { Accordion, Badge, Group, Progress, Text } from "@mantine/core";
import { memo, useState, type ReactNode } from "react";

import type { Failure, FailureReason, Takeover } from "../api/types";
import { DataTable, type Column } from "../components/DataTable";
import { EmptyMessage } from "../components/Section";
import { TenantLink } from "../components/TenantLink";
import { formatCount, formatDuration, formatHost, formatTime } from "../format";

const CAUSE_DESCRIPTIONS = {
  unresponsive: "stopped answering",
  bucket_unreachable: "lost the bucket",
  unknown: "lost its tenants",
};

const REASON_DESCRIPTIONS: Record<FailureReason, string> = {
  unreachable: "Most members could not reach it.",
  no_outbound_links: "It could not reach most members.",
  no_bucket_access: "None of its bucket requests succeeded.",
  stall: "Its commits waited for the bucket, which worked for other members.",
  write_outage: "Nearly none of its writes succeeded.",
  unanswered_challenge: "It did not clear its challenge in the member list.",
  restarted: "Another process started at its address.",
  evicted: "Another member evicted it.",
};

const PROBE_ERROR_DESCRIPTIONS = {
  connection_refused: "It refused connections, as after a crash.",
  timeout: "Its probes timed out.",
};

const PHASES: { label: string; color: string; getDurationMs: (takeover: Takeover) => number }[] = [
  { label: "detect", color: "red.4", getDurationMs: (takeover) => takeover.outage_ms - takeover.total_ms },
  { label: "claim", color: "yellow.5", getDurationMs: (takeover) => takeover.claim_ms },
  { label: "recover", color: "blue.5", getDurationMs: (takeover) => takeover.recover_ms },
  { label: "lease wait", color: "violet.3", getDurationMs: (takeover) => takeover.lease_wait_ms },
  { label: "open", color: "teal.5", getDurationMs: (takeover) => takeover.open_ms },
];

export function describeFailure({ node, cause, evidence }: Failure): string {
  const host = formatHost(node);
  if (evidence?.local_pause_ms) return `${host} was paused for ${formatDuration(evidence.local_pause_ms)}`;
  if (evidence?.probe_error === "connection_refused") return `${host} refused connections`;
  return `${host} ${CAUSE_DESCRIPTIONS[cause]}`;
}

function describeEvidence({ reason, evidence, returned_at_ms }: Failure): string {
  const sentences = [
    reason && REASON_DESCRIPTIONS[reason],
    evidence?.probe_error && PROBE_ERROR_DESCRIPTIONS[evidence.probe_error],
    evidence?.stall_ms && `It had stalled for ${formatDuration(evidence.stall_ms)}.`,
    evidence?.reported_by.length && `Reported by ${evidence.reported_by.map(formatHost).join(", ")}.`,
    returned_at_ms && `It came back on ${formatTime(returned_at_ms)}.`,
  ];
  return sentences.filter(Boolean).join(" ");
}

/** If no running node saw the failure begin, the outage is only a lower bound. */
export function formatOutage({ cause }: Failure, { outage_ms }: Takeover): string {
  return `${cause === "unknown" ? "at least " : ""}${formatDuration(outage_ms)}`;
}

function getFailureKey(failure: Failure): string {
  return `${failure.node_id}-${failure.detected_at_ms}`;
}

export const FailureList = memo(function FailureList({ failures }: { failures: Failure[] }): ReactNode {
  // The newest failure is expanded until the user selects another.
  const [selectedKey, setSelectedKey] = useState<string | null>();
  if (!failures[0]) return <EmptyMessage>No node has failed.</EmptyMessage>;
  const expandedKey = selectedKey === undefined ? getFailureKey(failures[0]) : selectedKey;
  return (
    <Accordion variant="contained" value={expandedKey} onChange={setSelectedKey} transitionDuration={0}>
      {failures.map((failure) => {
        const [key, longest] = [getFailureKey(failure), failure.takeovers[0]];
        return (
          <Accordion.Item key={key} value={key} bg="transparent">
            <Accordion.Control>
              <Group gap="sm" pr="sm">
                <Text size="sm" fw={600}>
                  {describeFailure(failure)}
                </Text>
                <Badge variant="light" color="gray">
                  {failure.is_partial && "partial: at least "}
                  {formatCount(failure.takeovers.length, "tenant")}
                </Badge>
                {longest && (
                  <Badge variant="light" color="red">
                    longest outage {failure.is_partial && "at least "}
                    {formatDuration(longest.outage_ms)}
                  </Badge>
                )}
                {failure.returned_at_ms && (
                  <Badge variant="light" color="teal">
                    came back after {formatDuration(failure.returned_at_ms - failure.started_at_ms)}
                  </Badge>
                )}
                <Text size="sm" c="dimmed" ml="auto">
                  {formatTime(failure.started_at_ms)}
                </Text>
              </Group>
            </Accordion.Control>
            <Accordion.Panel>
              {key === expandedKey && (
                <>
                  <Text size="sm">{describeEvidence(failure)}</Text>
                  <TakeoverTable failure={failure} />
                </>
              )}
            </Accordion.Panel>
          </Accordion.Item>
        );
      })}
    </Accordion>
  );
});

function TakeoverTable({ failure }: { failure: Failure }): ReactNode {
  const [longest] = failure.takeovers;
  const partialNote = failure.is_partial && (
    <EmptyMessage>Takeovers by nodes that have stopped since, or that do not answer, are missing.</EmptyMessage>
  );
  if (!longest) return partialNote || <EmptyMessage>No tenant has been taken over from it.</EmptyMessage>;
  const renderPhases = (takeover: Takeover): ReactNode => (
    <Progress.Root size="lg" className="wide-bar" bg="transparent">
      {PHASES.map(({ label, color, getDurationMs }) => (
        <Progress.Section
          key={label}
          color={color}
          value={(100 * getDurationMs(takeover)) / longest.outage_ms}
          title={`${label}: ${formatDuration(getDurationMs(takeover))}`}
        />
      ))}
    </Progress.Root>
  );
  const columns: Column<Takeover>[] = [
    { title: "Tenant", renderCell: ({ tenant }) => <TenantLink name={tenant} /> },
    { title: "New owner", renderCell: ({ to }) => formatHost(to) },
    { title: "Epoch", isNumeric: true, renderCell: ({ epoch }) => epoch },
    { title: "Outage", isNumeric: true, renderCell: (takeover) => formatOutage(failure, takeover) },
    { title: "Phases", renderCell: renderPhases },
  ];
  return (
    <>
      <Group gap={4} justify="flex-end">
        {PHASES.map(({ label, color }) => (
          <Badge key={label} variant="dot" color={color} bd="none" fw={400}>
            {label}
          </Badge>
        ))}
      </Group>
      <DataTable
        columns={columns}
        items={failure.takeovers}
        getKey={({ tenant, epoch }) => `${tenant} ${epoch}`}
        maxHeight={400}
      />
      {partialNote}
    </>
  );
}
