// The tenant list and the query page.

import { createElement, createTable, fetchJson, formatNumber, replaceContent } from "./page.js";

const PAGE_SIZE = 20;
const MAX_CELL_LENGTH = 400;
let nextCursor;

function getTenantPath(name) {
  return `/v1/tenants/${encodeURIComponent(name)}`;
}

export async function showTenants({ continuesListing }) {
  const parameters = new URLSearchParams({ limit: PAGE_SIZE });
  if (continuesListing) parameters.set("cursor", nextCursor);
  const page = await fetchJson(`/v1/tenants?${parameters}`);
  nextCursor = page.next_cursor;
  const describeTenant = async (name) => {
    try {
      const { owner, epoch, position, row_count, schema } = await fetchJson(getTenantPath(name));
      const fieldNames = Object.keys({ ...schema.vectors, ...schema.text }).join(", ");
      return [name, owner, epoch, position, formatNumber(row_count), fieldNames];
    } catch (error) {
      return [name, createElement("span", "failed", error.message), ...Array(4).fill("–")];
    }
  };
  const header = ["Tenant", "Owner", "Epoch", "Position", "Rows", "Indexed fields"];
  const rows = await Promise.all(page.tenants.map(describeTenant));
  replaceContent("tenant-list", createTable(header, rows, "No tenants."));
  document.getElementById("next-tenants").hidden = !nextCursor;
}

export async function suggestTenants() {
  const { tenants } = await fetchJson("/v1/tenants");
  replaceContent("tenant-names", ...tenants.map((name) => new Option(name)));
}

export async function runQuery() {
  replaceContent("query-summary");
  replaceContent("query-results");
  const path = `${getTenantPath(document.getElementById("query-tenant").value.trim())}/query`;
  const startTime = performance.now();
  const reply = await fetchJson(path, { method: "POST", body: document.getElementById("query-body").value });
  replaceContent("query-summary", `position ${reply.position}, ${Math.round(performance.now() - startTime)} ms`);
  replaceContent("query-results", ...reply.results.flatMap(createResultElements));
}

function formatValue(value) {
  const text = typeof value === "string" ? value : (JSON.stringify(value) ?? "");
  return text.length > MAX_CELL_LENGTH ? `${text.slice(0, MAX_CELL_LENGTH)}…` : text;
}

function createResultElements({ rows, edges, groups, ...summary }) {
  const summaryLines = Object.entries(summary).map(([key, value]) => createElement("p", "", `${key}: ${value}`));
  const items = rows ?? edges ?? groups;
  if (!items) return summaryLines;
  const keys = [...new Set(items.flatMap(Object.keys))].filter((key) => key !== "fields");
  const fieldNames = [...new Set(items.flatMap((item) => Object.keys(item.fields ?? {})))];
  const formatItem = (item) => {
    const fields = new Map(Object.entries(item.fields ?? {}));
    return [...keys.map((key) => item[key]), ...fieldNames.map((name) => fields.get(name))].map(formatValue);
  };
  return [createTable([...keys, ...fieldNames], items.map(formatItem), "No results."), ...summaryLines];
}
