// The cluster page: charts, nodes, takeovers and the busiest tenants.

import { Chart } from "./chart.js";
import {
  createBar, createElement, createTable, fetchJson, fetchText, formatBytes, formatNumber, replaceContent,
} from "./page.js";

const DOLLARS_PER_WRITE = 5e-6;
const DOLLARS_PER_READ = 0.4e-6;
const MAX_ROW_COUNT = 10;
const PHASES = ["claim", "recover", "lease_wait", "open"];

const rateChart = new Chart("rate-chart", ["commits", "queries"]);
const latencyChart = new Chart("latency-chart", ["p99", "p50"], "No client has sent a commit to this node.");
const billChart = new Chart("bill-chart", ["bill"]);
let previousSample;

export async function refreshCluster() {
  const [status, metrics] = await Promise.all([fetchJson("/v1/cluster"), fetchText("/metrics")]);
  const takeoverKeys = status.recent_takeovers.map(({ tenant, epoch }) => `${tenant} ${epoch}`);
  const sample = { seconds: performance.now() / 1000, nodes: status.nodes, buckets: parseBuckets(metrics), takeoverKeys };
  if (previousSample) updateCharts(previousSample, sample);
  previousSample = sample;

  replaceContent("reporter", `reported by ${status.reporter}, write version ${status.write_version}`);
  replaceContent("nodes", createNodeTable(status.nodes));
  replaceContent("takeovers", createTakeoverTable(status.recent_takeovers.slice(0, MAX_ROW_COUNT)));
  const busiestRows = status.busiest_tenants.slice(0, MAX_ROW_COUNT).map((tenant) => [
    tenant.name, tenant.owner, tenant.epoch, formatNumber(tenant.commits_per_second),
    formatNumber(tenant.queries_per_second), formatBytes(tenant.memtable_bytes),
  ]);
  const busiestHeader = ["Tenant", "Owner", "Epoch", "Commits/s", "Queries/s", "Memtable"];
  replaceContent("busiest", createTable(busiestHeader, busiestRows, "No tenant is open."));
  const unavailableRows = status.unavailable_tenants.map(({ name, node, reason }) => [name, node, reason]);
  replaceContent("unavailable", createTable(["Tenant", "Node", "Reason"], unavailableRows, ""));
  document.getElementById("unavailable-section").hidden = unavailableRows.length === 0;
}

/** Returns the cumulative histogram of commit durations as `[upper bound in ms, count]` pairs. */
function parseBuckets(metrics) {
  const pattern = /^lantern_http_request_duration_seconds_bucket\{le="([^"]+)",route="commit"\} (\d+)/gm;
  return [...metrics.matchAll(pattern)].map(([, bound, count]) => [1000 * bound, Number(count)]);
}

/** Interpolates inside a bucket, as Prometheus does. Returns NaN if there was no commit. */
function estimateQuantile(buckets, quantile) {
  const rank = quantile * (buckets.at(-1)?.[1] ?? 0);
  if (rank <= 0) return NaN;
  const index = buckets.findIndex(([, count]) => count >= rank);
  const [[lowerBound, lowerCount], [upperBound, upperCount]] = [buckets[index - 1] ?? [0, 0], buckets[index]];
  if (!Number.isFinite(upperBound)) return lowerBound;
  return lowerBound + ((upperBound - lowerBound) * (rank - lowerCount)) / (upperCount - lowerCount);
}

function updateCharts(previous, current) {
  // A restarted node has a new id, so its counters are never compared with its predecessor's.
  const getRate = (counter) =>
    current.nodes.reduce((sum, { id, details }) => {
      const previousDetails = previous.nodes.find((node) => node.id === id)?.details;
      return details && previousDetails ? sum + details[counter] - previousDetails[counter] : sum;
    }, 0) / (current.seconds - previous.seconds);
  const hasTakeover = current.takeoverKeys.some((key) => !previous.takeoverKeys.includes(key));
  const addSample = (chart, values) => chart.addSample(current.seconds, values, hasTakeover);
  addSample(rateChart, [getRate("commit_count"), getRate("query_count")]);
  const dollarsPerSecond =
    DOLLARS_PER_WRITE * getRate("bucket_write_count") + DOLLARS_PER_READ * getRate("bucket_read_count");
  addSample(billChart, [3600 * dollarsPerSecond]);
  const buckets = current.buckets.map(([bound, count], index) => [bound, count - (previous.buckets[index]?.[1] ?? 0)]);
  addSample(latencyChart, [0.99, 0.5].map((quantile) => estimateQuantile(buckets, quantile)));
}

function createNodeTable(nodes) {
  const maximumLoad = Math.max(...nodes.map((node) => node.details?.load ?? 0));
  const formatDetails = (details) => [
    details.version, details.tenant_count, createBar([details.load], maximumLoad),
    formatNumber(details.commits_per_second), formatNumber(details.queries_per_second),
    formatBytes(details.tail_bytes), formatBytes(details.memory_bytes),
  ];
  const rows = nodes.map(({ url, state, details }) => [
    url, createElement("span", state, state), ...(details ? formatDetails(details) : Array(7).fill("–")),
  ]);
  const header = ["Node", "State", "Version", "Tenants", "Load", "Commits/s", "Queries/s", "Tail", "Memory"];
  return createTable(header, rows, "No nodes.");
}

function createTakeoverTable(takeovers) {
  const longestMilliseconds = Math.max(...takeovers.map((takeover) => takeover.total_ms));
  const phaseNames = PHASES.map((phase, index) => createElement("span", `series-${index}`, `${phase.replace("_", " ")} `));
  const rows = takeovers.map((takeover) => [
    new Date(takeover.finished_at_ms).toLocaleTimeString(), takeover.tenant, takeover.epoch,
    takeover.from, takeover.to, `${takeover.total_ms} ms`,
    createBar(PHASES.map((phase) => takeover[`${phase}_ms`]), longestMilliseconds),
  ]);
  const header = ["Finished", "Tenant", "Epoch", "From", "To", "Time", createElement("span", "", ...phaseNames)];
  return createTable(header, rows, "No takeover so far.");
}
