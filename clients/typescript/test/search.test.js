import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, Transaction } from "lantern-client";

import { startCluster, timeoutMs } from "./cluster.js";

const cluster = await startCluster();
after(() => cluster.stop());
const tenant = new Client(cluster.urls, { timeoutMs }).getTenant("papers");
await tenant.putSchema({ vectors: { embedding: { dimensions: 2 } }, text: { body: { language: "english" } } });
const transaction = new Transaction().upsertEdge("2020", "cites", "2010", { page: 4 });
for (const id of ["2000", "2010", "2020"]) {
  transaction.upsert(id, { body: "Sealing the log", embedding: [1, Number(id) - 2000], published: new Date(id) });
}
await tenant.commit(transaction);

test("a search takes a boost with a Date, an offset, snippets and the id of a vector", async () => {
  const boost = { field: "published", origin: new Date("2021"), half_life: 1e8 };
  const snippets = { fields: ["body"], length: 12 };
  const { results } = await tenant.query([
    { type: "search", text: { field: "body", query: "seal" }, boost, offset: 2, snippets },
    { type: "search", vector: { field: "embedding", id: "2020" }, limit: 1 },
  ]);
  assert.deepEqual([results[0].rows[0].id, results[1].rows[0].id], ["2000", "2010"]);
  assert.deepEqual(results[0].rows[0].snippets, { body: { text: "Sealing the", highlights: [[0, 7]] } });
});

test("a search takes thresholds, a list of boosts and diversify", async () => {
  const [text, vector] = [{ field: "body", query: "seal" }, { field: "embedding", value: [1, 30] }];
  const boost = [{ field: "published", origin: new Date("2011"), half_life: 1e8 }, { field: "absent", function: "log1p" }];
  const { results } = await tenant.query([
    { type: "search", text: { ...text, min_score: 9 }, vector: { ...vector, max_distance: 0.1 } },
    { type: "search", text, boost, limit: 1 },
    { type: "search", vector, diversify: { field: "embedding", lambda: 0.1 } },
  ]);
  const ids = results.map((result) => result.rows.map((row) => row.id));
  assert.deepEqual(ids, [["2020", "2010"], ["2010"], ["2020", "2000", "2010"]]);
});

test("graph queries order edges, find a target with its edges, and rank rows", async () => {
  const { results } = await tenant.query([
    { type: "edges", order_by: { field: "page", direction: "desc" } },
    { type: "traverse", start: "2010", steps: [{ direction: "both", max_depth: 4 }], target: "2020", edges: true },
    { type: "pagerank", start: "2020", weight: "page" },
  ]);
  assert.deepEqual([results[1].rows.map((row) => row.path), results[1].edges], [[["2010", "2020"]], results[0].edges]);
  assert.ok(Math.abs(results[2].rows[0].score - 1 / 1.85) <= results[2].error_bound);
});

test("queryTenants ranks the rows of several tenants, and tracks their positions", async () => {
  const client = new Client(cluster.urls, { timeoutMs });
  await client.getTenant("notes").putSchema({ vectors: { embedding: { dimensions: 2 } } });
  await client.getTenant("notes").commit(new Transaction().upsert("2020", { embedding: [1, 30] }));
  const search = { type: "search", vector: { field: "embedding", value: new Float32Array([1, 30]) } };
  const { positions, results } = await client.queryTenants([{ name: "papers", filter: { $id: "2010" } }, "notes"], [search]);
  assert.deepEqual(results[0].rows.map((row) => `${row.tenant}/${row.id}`), ["notes/2020", "papers/2010"]);
  assert.deepEqual([positions.papers, client.getTenant("papers").position], [tenant.position, tenant.position]);
  await assert.rejects(client.queryTenants([{ name: "papers", filter: undefined }], [search]), TypeError);
  client.close();
});

test("an undefined edge_filter or condition is an error, and does not match every edge", async () => {
  for (const edgeFilter of [undefined, { page: undefined }]) {
    await assert.rejects(tenant.query([{ type: "edges", edge_filter: edgeFilter }]), TypeError);
  }
});

test("patches increment numbers and treat arrays as sets", async () => {
  const updates = new Transaction().patch("2000", {}, { increment: { views: 2 }, add: { groups: ["lab", "staff"] } });
  await tenant.commit(updates.patchWhere({ groups: "lab" }, {}, { remove: { groups: ["lab"] } }));
  const { results } = await tenant.query([{ type: "get", ids: ["2000"], select: ["views", "groups"] }]);
  assert.deepEqual(results[0].rows[0].fields, { views: 2, groups: ["staff"] });
});
