import type { ReactNode } from "react";

import type { RequestStatistics } from "../api/types";
import { Section, Statistic } from "../components/Section";
import { formatCount, formatDuration, formatNumber, NO_VALUE } from "../format";
import { sumSuccessRates, type Cluster } from "./polling";
import { TimeChart, type ChartDefinition } from "./TimeChart";

const [BLUE, TEAL, VIOLET, RED, ORANGE] = ["#228be6", "#12b886", "#7950f2", "#fa5252", "#fd7e14"];

function defineLatencyChart(kind: "commits" | "queries", color: string): ChartDefinition {
  return {
    formatValue: formatDuration,
    series: [
      { label: "p50", color, getValue: ({ traffic }) => traffic?.[kind].p50_ms },
      { label: "p99", color: VIOLET, getValue: ({ traffic }) => traffic?.[kind].p99_ms },
    ],
  };
}

const CHARTS: Record<string, ChartDefinition> = {
  "Successes per second": {
    formatValue: formatNumber,
    series: [
      { label: "commits", color: BLUE, getValue: ({ successRates }) => successRates?.commits },
      { label: "queries", color: TEAL, getValue: ({ successRates }) => successRates?.queries },
    ],
  },
  "Errors per second": {
    formatValue: formatNumber,
    series: [
      {
        label: "failed",
        color: RED,
        getValue: ({ traffic }) => traffic && traffic.commits.errors_per_second + traffic.queries.errors_per_second,
      },
      {
        label: "overloaded",
        color: ORANGE,
        getValue: ({ traffic }) =>
          traffic && traffic.commits.overloaded_per_second + traffic.queries.overloaded_per_second,
      },
    ],
  },
  "Commit latency": defineLatencyChart("commits", BLUE),
  "Query latency": defineLatencyChart("queries", TEAL),
};

export function TrafficCharts({ cluster: { status, samples, timeMs } }: { cluster: Cluster }): ReactNode {
  const clockOffsetMs = timeMs - status.reported_at_ms;
  return (
    <div className="chart-grid">
      {Object.entries(CHARTS).map(([title, definition]) => (
        <Section key={title} title={title}>
          <TimeChart
            definition={definition}
            samples={samples}
            markerTimesMs={status.failures.map((failure) => failure.started_at_ms + clockOffsetMs)}
          />
        </Section>
      ))}
    </div>
  );
}

export function TrafficSummary({ cluster: { status, dollarsPerHour } }: { cluster: Cluster }): ReactNode {
  const { commits, queries } = status.traffic;
  const successRates = sumSuccessRates(status);
  const details = status.nodes.flatMap((node) => node.details ?? []);
  return (
    <div className="statistic-grid">
      <RateStatistic title="Commits/s" requests={commits} rate={successRates.commits} />
      <RateStatistic title="Queries/s" requests={queries} rate={successRates.queries} />
      <ErrorStatistic title="Commit errors" requests={commits} />
      <ErrorStatistic title="Query errors" requests={queries} />
      <Statistic title="Open tenants" note={`on ${formatCount(details.length, "node")}`}>
        {formatNumber(details.reduce((sum, node) => sum + node.tenant_count, 0))}
      </Statistic>
      <Statistic title="Bucket requests" note="an hour, at S3 list prices">
        {dollarsPerHour === undefined ? NO_VALUE : `$${dollarsPerHour.toFixed(2)}`}
      </Statistic>
    </div>
  );
}

interface RequestsProps {
  title: string;
  requests: RequestStatistics;
}

function RateStatistic({ title, requests, rate }: RequestsProps & { rate: number }): ReactNode {
  const note = `p50 ${formatDuration(requests.p50_ms)} · p99 ${formatDuration(requests.p99_ms)}`;
  return (
    <Statistic title={title} note={note}>
      {formatNumber(rate)}
    </Statistic>
  );
}

function ErrorStatistic({ title, requests }: RequestsProps): ReactNode {
  const errorRate = requests.errors_per_second + requests.overloaded_per_second;
  const totalRate = errorRate + requests.successes_per_second;
  const note = `${formatNumber(requests.errors_per_second)}/s failed · ${formatNumber(requests.overloaded_per_second)}/s overloaded`;
  return (
    <Statistic title={title} note={note}>
      {totalRate > 0 ? `${formatNumber((100 * errorRate) / totalRate)}%` : NO_VALUE}
    </Statistic>
  );
}
