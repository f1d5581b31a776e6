import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Client, decodeVector, generateRequestId, Transaction } from "lantern-client";

import { EXECUTABLE, startCluster, timeoutMs } from "./cluster.js";

const cluster = await startCluster();
const client = new Client(cluster.urls, { timeoutMs });
after(() => cluster.stop());

async function createTenant() {
  const tenant = client.getTenant(randomUUID());
  await tenant.putSchema({ vectors: { embedding: { dimensions: 3, metric: "cosine" } } });
  return tenant;
}

async function readRows(tenant, options) {
  const [{ rows }] = (await tenant.query([{ type: "scan" }], options)).results;
  return Object.fromEntries(rows.map((row) => [row.id, row.fields]));
}

test("a request id is a UUIDv7 with the current time", () => {
  const [startTime, requestId, endTime] = [Date.now(), generateRequestId(), Date.now()];
  assert.match(requestId, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const timestamp = parseInt(requestId.replace("-", "").slice(0, 12), 16);
  assert.ok(startTime <= timestamp && timestamp <= endTime);
});

test("every operation takes effect", async () => {
  const tenant = await createTenant();
  const transaction = new Transaction().requireVersion("a", null).requirePosition(tenant.position);
  for (const id of "abcd") transaction.upsert(id, { name: id, draft: true }).upsertEdge(id, "cites", "z", { page: 4 });
  transaction.patch("a", { year: 2020 }, { unset: ["draft"] }).patch("e", { name: "e" }, { create: true });
  transaction.patchWhere({ name: "b" }, { draft: null }).deleteWhere({ name: "c" }, { max_rows: 1 });
  transaction.delete("d", { edges: "none" }).deleteEdges({ source: "a", label: "cites" });
  assert.deepEqual((await tenant.commit(transaction)).affected, [1, 1]);
  const expected = { a: { name: "a", year: 2020 }, b: { name: "b", draft: null }, e: { name: "e" } };
  assert.deepEqual(await readRows(tenant), expected);
  const [{ edges }] = (await tenant.query([{ type: "edges", target: "z" }])).results;
  assert.deepEqual(
    edges.map((edge) => edge.source + edge.fields.page),
    ["b4", "d4"],
  );
});

test("values and vectors round-trip exactly", async () => {
  const tenant = await createTenant();
  const values = {
    integers: [2n ** 64n - 1n, -(2n ** 63n), 2n ** 53n + 1n, Number.MAX_SAFE_INTEGER],
    floats: [0.12345678901234566, 1e300, -1.5e-7, 2 ** 61, -(2 ** 53)],
    text: '灯 \\":12345678901234567890,😀\\',
  };
  const value = new Float32Array([9, 0.1, -3e-20, 7]).subarray(1);
  await tenant.commit(new Transaction().upsert("a", { ...values, embedding: value, absent: undefined }));
  assert.deepEqual(await readRows(tenant, { filter: { integers: 2n ** 53n + 1n } }), { a: values });
  assert.deepEqual(await readRows(tenant, { filter: { integers: 2n ** 53n } }), {});
  for (const vector_encoding of ["array", "base64"]) {
    const search = { type: "search", vector: { field: "embedding", value }, select: ["*"] };
    const [{ rows }] = (await tenant.query([search], { vector_encoding })).results;
    assert.deepEqual(decodeVector(rows[0].fields.embedding), value);
  }
});

test("invalid arguments are rejected before a request", async () => {
  for (const value of [NaN, [Infinity], new Set([1]), () => 1, 2n ** 64n, -(2n ** 63n) - 1n]) {
    assert.throws(() => new Transaction().upsert("a", { value }), TypeError);
  }
  for (const urls of [[], "localhost:7700", "ftp://localhost"]) assert.throws(() => new Client(urls), /urls/);
  await assert.rejects(readRows(client.getTenant("notes"), { filter: { groups: undefined } }), /undefined in a filter/);
  await assert.rejects(client.getTenant("notes").dropField(".."), /fieldName/);
});

test("a missing restriction never matches everything", async () => {
  const tenant = await createTenant();
  for (const value of [undefined, null]) {
    await assert.rejects(readRows(tenant, { filter: value }), /filter is (undefined|null)/);
    await assert.rejects(tenant.queryPages({ type: "scan" }, { filter: value }).next(), /omit the key/);
    for (const query of [
      { type: "count", filter: value },
      { type: "edges", source: value },
      { type: "traverse", start: "a", steps: [{ filter: value }] },
      { type: "traverse", start: "a", steps: [{ label: value }] },
    ]) {
      await assert.rejects(tenant.query([query]), /omit the key/);
    }
    assert.throws(() => new Transaction().deleteEdges({ source: "a", target: value }), /target is/);
  }
  await assert.rejects(readRows(tenant, { filter: Promise.resolve({ groups: "staff" }) }), /filter: .*Promise/);
});

test("an invalid value names its row and its cause", async () => {
  const message = 'fields.body: the text has the unpaired surrogate U+D83D at index 2 (row "b")';
  assert.throws(() => new Transaction().upsert("b", { body: "😀\ud83d" }), { message });
  const transaction = new Transaction().upsert("a", {}).upsert("b", { embedding: [0, 0, 0] });
  await assert.rejects((await createTenant()).commit(transaction), /zero vector.*\(row "b"\)/);
});

test("errors distinguish aborted from refused", async () => {
  const tenant = await createTenant();
  const { position } = await tenant.commit(new Transaction().upsert("a", {}));
  const transaction = new Transaction().requireVersion("a", null).delete("a");
  const error = await tenant.commit(transaction).catch((error) => error);
  assert.deepEqual(
    [error.name, error.code, error.details.current_version, error.requestId, typeof error.traceId],
    ["AbortedError", "precondition_failed", position, transaction.requestId, "string"],
  );
  await assert.rejects(tenant.commit(new Transaction().deleteEdges({})), /RefusedError: invalid_request/);
  const oversizedTransaction = new Transaction().upsert("a", { body: "x".repeat(2 ** 25) });
  await assert.rejects(tenant.commit(oversizedTransaction), /RefusedError: limit_exceeded/);
});

test("request ids replay and resolve", async () => {
  const tenant = await createTenant();
  const transaction = new Transaction("a/b ?#%é").upsert("a", {});
  const firstReply = await tenant.commit(transaction);
  assert.deepEqual(await tenant.commit(transaction), { ...firstReply, replayed: true });
  const expected = { outcome: "committed", position: firstReply.position };
  assert.deepEqual(await tenant.getRequestStatus(transaction.requestId), expected);
  assert.deepEqual(await tenant.resolve("late"), { outcome: "aborted" });
});

test("queries send the tracked position", async () => {
  const tenant = await createTenant();
  const { position } = await tenant.commit(new Transaction().upsert("a", {}));
  assert.equal(client.getTenant(tenant.name).position, position);
  tenant.observePosition(position + 1000);
  await assert.rejects(readRows(tenant), { code: "position_not_reached" });
  assert.deepEqual(await readRows(tenant, { linearizable: true }), { a: {} });
});

test("pages stay at the first position", async () => {
  const tenant = await createTenant();
  await tenant.commit([..."abcde"].reduce((transaction, id) => transaction.upsert(id, {}), new Transaction()));
  const pages = [];
  for await (const { rows } of tenant.queryPages({ type: "scan", limit: 2 })) {
    pages.push(rows.map((row) => row.id).join(""));
    await tenant.commit(new Transaction().delete("e").upsert("f", {}));
  }
  assert.deepEqual(pages, ["ab", "cd", "e"]);
});

test("each holder has its own pin", async () => {
  const tenant = await createTenant();
  await tenant.commit(new Transaction().upsert("a", {}));
  const [removed, kept] = [await tenant.createPin(), await tenant.createPin(60)];
  await tenant.commit(new Transaction().delete("a"));
  assert.deepEqual(await tenant.deletePin(removed.id), { id: removed.id });
  await assert.rejects(tenant.renewPin(removed.id), { code: "snapshot_expired" });
  const renewed = await tenant.renewPin(kept.id);
  assert.ok(renewed.expires_at > kept.expires_at);
  assert.deepEqual(await tenant.createPin(60, kept.id), renewed);
  assert.deepEqual((await tenant.compact()).retained_by, [{ type: "pin", ...renewed }]);
  assert.deepEqual(await readRows(tenant, { at_position: kept.position }), { a: {} });
});

test("snapshots, maintenance and deletion", async () => {
  const tenant = await createTenant();
  await tenant.commit(new Transaction().upsert("a", { year: 2020 }));
  const snapshot = await tenant.pinSnapshot();
  assert.deepEqual(await tenant.listSnapshots(), { snapshots: [snapshot] });
  const { position } = await tenant.dropField("year");
  for (const method of ["checkpoint", "compact", "warm"]) assert.ok((await tenant[method]()).position >= position);
  assert.deepEqual(await readRows(tenant, { at_position: snapshot.position }), { a: { year: 2020 } });
  await tenant.unpinSnapshot(snapshot.position);
  assert.deepEqual(await tenant.listSnapshots(), { snapshots: [] });
  assert.ok((await client.listTenants()).tenants.includes(tenant.name));
  assert.ok(cluster.urls.includes((await client.getClusterStatus()).reporter));
  assert.ok((await client.suspendEvictions(60)).suspended_until_ms > 0);
  assert.deepEqual(await client.suspendEvictions(0), { suspended_until_ms: null });
  await tenant.delete();
  await assert.rejects(tenant.describe(), { code: "tenant_not_found" });
});

test("settings, quotas and usage", async () => {
  const tenant = await createTenant();
  await tenant.putSettings({ quotas: { logical_bytes: 5, queries_per_second: 1 } });
  const expected = {
    retention_seconds: 0,
    quotas: { commits_per_second: null, queries_per_second: null, logical_bytes: 5 },
  };
  assert.deepEqual(await tenant.putSettings({ quotas: { queries_per_second: null } }), expected);
  assert.deepEqual(await tenant.getSettings(), expected);
  await tenant.commit(new Transaction().upsert("a", {}));
  await assert.rejects(tenant.commit(new Transaction().upsert("b", {})), /quota logical_bytes of 5/);
  const usage = await tenant.getUsage();
  assert.deepEqual([usage.logical_bytes, usage.commit_count], [3, 1]);
});

test("history", async () => {
  const tenant = await createTenant();
  await tenant.putSettings({ retention_seconds: 3600 });
  const { position } = await tenant.commit(new Transaction().upsert("a", {}));
  await tenant.commit(new Transaction().delete("a"));
  const after = (await tenant.getHistory()).earliest_position;
  const { changes } = await tenant.getChanges(after, { limit: 1, vectorEncoding: "base64" });
  assert.deepEqual(changes[0].operations, [{ op: "upsert", id: "a", fields: {} }]);
  assert.equal((await tenant.query([{ type: "count" }], { at_time: new Date("2999") })).position, position + 1);
  assert.equal((await tenant.getChanges(position, { cursor: "" })).cursor, "");
  await tenant.copy("history-copy", { position });
  assert.ok((await tenant.getUsage()).history_bytes > 0);
  await assert.rejects(tenant.copy("history-copy"), { code: "tenant_exists" });
  assert.equal((await tenant.query([{ type: "count" }])).results[0].count, 0);
  // The deletion and the copy have taken one position each.
  assert.deepEqual(await tenant.restore({ position }), { position: position + 3 });
  await tenant.delete();
  await tenant.restore();
  assert.deepEqual([(await tenant.describe()).row_count, (await tenant.describeAt(position + 1)).row_count], [1, 0]);
  await tenant.compact({ purge: true });
  await assert.rejects(tenant.restore({ position }), { code: "snapshot_expired" });
  await tenant.delete();
  await tenant.delete({ purge: true });
  await assert.rejects(tenant.restore(), { code: "tenant_not_found" });
});

test("tokens and TLS", async (context) => {
  const runCommand = (program, text, cwd) => String(execFileSync(program, text.split(" "), { cwd, stdio: "pipe" }));
  const { urls, directory, stop } = await startCluster(1, (directory) => {
    runCommand(EXECUTABLE, "token add-key --auth-keys keys.json", directory);
    const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lantern -keyout key.pem";
    const extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    runCommand("openssl", `${request} -out cert.pem ${extensions}`, directory);
    return [`--auth-keys=${directory}/keys.json`, `--tls-cert=${directory}/cert.pem`, `--tls-key=${directory}/key.pem`];
  });
  context.after(stop);
  const token = runCommand(EXECUTABLE, "token create --auth-keys keys.json --tenants a --scopes admin", directory);
  const untrustingClient = new Client(urls, { token, timeoutMs: 500 });
  await assert.rejects(untrustingClient.getTenant("a").putSchema(), /RefusedError: transport/);
  const client = new Client(urls, { timeoutMs, caCertificates: readFileSync(join(directory, "cert.pem"), "utf8") });
  await assert.rejects(client.getTenant("a").putSchema(), { code: "unauthenticated" });
  client.setToken(token);
  assert.equal((await client.getTenant("a").putSchema()).name, "a");
  await assert.rejects(client.getTenant("b").putSchema(), { code: "forbidden" });
});

test("a typed array outside a vector field is a list of its exact values", async () => {
  const [tenant, expected] = [await createTenant(), [0.1, 1 / 3, 1e300]];
  const [array, embedding] = [Float64Array.from(expected), Float32Array.of(1, 1, 1)];
  const transaction = new Transaction().upsert("a", { embedding, scores: array, page: { box: array } });
  transaction.patch("a", { patched: array }).patchWhere({ scores: { $in: array } }, { matched: array });
  transaction.upsertEdge("a", "cites", "b", { embedding: array });
  array.fill(0);
  await tenant.commit(transaction);
  assert.ok((await tenant.commit(transaction)).replayed);
  const lists = { scores: expected, patched: expected, matched: expected };
  assert.deepEqual(await readRows(tenant), { a: { ...lists, page: { box: expected } } });
  assert.deepEqual((await tenant.query([{ type: "edges" }])).results[0].edges[0].fields, { embedding: expected });
  await tenant.dropField("embedding");
  await tenant.load([{ id: "a", embedding }]);
  assert.deepEqual(await readRows(tenant), { a: { embedding: [1, 1, 1] } });
});

test("a vector field that another client has dropped gets a list", async () => {
  const tenant = await createTenant();
  const first = new Transaction().upsert("a", { embedding: Float32Array.of(1, 1, 1) });
  await tenant.commit(first);
  await new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name).dropField("embedding");
  assert.ok((await tenant.commit(first)).replayed);
  await tenant.commit(new Transaction().upsert("a", { embedding: Float64Array.of(0.1, 0.1, 0.1) }));
  assert.deepEqual(await readRows(tenant), { a: { embedding: [0.1, 0.1, 0.1] } });
});

test("an integer option can exceed 2 ** 53", async () => {
  const tenant = new Client(cluster.urls, { timeoutMs }).getTenant("large-quota");
  await tenant.putSchema({});
  const { quotas } = await tenant.putSettings({ quotas: { logical_bytes: 1e16 } });
  assert.equal(Number(quotas.logical_bytes), 1e16);
});

test("waiting polls do not block a commit", async () => {
  const tenant = await createTenant();
  await tenant.putSettings({ retention_seconds: 600 });
  const { position } = await tenant.commit(new Transaction().upsert("first", {}));
  const polls = Array.from({ length: 300 }, () => tenant.getChanges(position, { waitMs: 30_000 }));
  await new Promise((resolve) => setTimeout(resolve, 1000));
  await tenant.commit(new Transaction().upsert("second", {}));
  const changeCounts = (await Promise.all(polls)).map((page) => page.changes.length);
  assert.deepEqual(changeCounts, Array(300).fill(1));
});

test("an aggregate has pages, and sums of 64 bits", async () => {
  const tenant = await createTenant();
  const rows = { a: { team: "x", n: 2n ** 63n }, b: { team: "x", n: 1 }, c: { n: 0.5 } };
  await tenant.commit(Object.entries(rows).reduce((all, row) => all.upsert(...row), new Transaction()));
  const query = { type: "aggregate", group_by: ["team"], metrics: { total: { sum: "n" } }, limit: 1 };
  const groups = [];
  for await (const page of tenant.queryPages(query)) groups.push(...page.groups);
  assert.deepEqual(groups, [
    { key: [null], count: 1, metrics: { total: 0.5 } },
    { key: ["x"], count: 2, metrics: { total: 2n ** 63n + 1n } },
  ]);
});

test("an argument that a call would ignore is an error, and changes nothing", async () => {
  const tenant = await createTenant();
  await tenant.commit(new Transaction().upsert("a", { n: 1 }));
  const calls = [
    ...[{ ids: ["a"] }, "a", ["a"], true, { purge: "false" }].map((options) => () => tenant.delete(options)),
    () => tenant.compact(true),
    () => tenant.restore(1),
    () => tenant.copy(randomUUID(), 1),
    () => tenant.copy(randomUUID(), new Date()),
    () => tenant.load([{ key: "b", id: "a" }], { id_field: "key" }),
    () => tenant.loadEdges([], { concurency: 1 }),
    () => tenant.getChanges(0, { wait_ms: 1 }),
    () => tenant.query([{ type: "count" }], 1),
    () => tenant.dropField(),
    () => client.getTenant(),
    () => new Client(cluster.urls, { timeout: 1 }),
    () => new Transaction().upsert("a"),
    () => new Transaction().delete("a", false),
    () => new Transaction().delete("b", { id: "a" }),
    () => new Transaction().patch("b", {}, { id: "a" }),
    () => new Transaction().patchWhere({ n: 2 }, {}, { set: { n: 3 } }),
    () => new Transaction().deleteWhere({ n: 2 }, { filter: {} }),
    () => new Transaction().deleteEdges({ op: "delete", id: "a" }),
    () => new Transaction().delete("a", { edges: undefined }),
    () => new Transaction().deleteWhere({ n: 1 }, { edges: null }),
    () => tenant.copy(randomUUID(), { time: null }),
    () => tenant.restore({ time: null }),
    () => tenant.commit(new Transaction().delete("a"), new Transaction().upsert("b", {})),
    () => tenant.loadEdges([], { edges: [{ source: "a", label: "cites", target: "b" }] }),
    () => client.queryTenants([tenant.name], [], 5),
  ];
  for (const call of calls) await assert.rejects(async () => call(), TypeError, String(call));
  assert.deepEqual(await readRows(tenant), { a: { n: 1 } });
});

test("a position can be a bigint, and one options object serves load and loadEdges", async () => {
  const tenant = await createTenant();
  const options = { idField: "key", onProgress: null };
  await tenant.load([{ key: "a" }], options);
  assert.equal((await tenant.loadEdges([{ source: "a", label: "cites", target: "b" }], options)).edgeCount, 1);
  const { position } = await tenant.createPin();
  await tenant.commit(new Transaction().delete("a"));
  await tenant.restore({ position: BigInt(position) });
  assert.deepEqual(await readRows(tenant), { a: {} });
});

test("a page keeps the flag stale of its reply", async () => {
  const tenant = client.getTenant("unused");
  tenant.query = async () => ({ position: 1, stale: true, results: [{ rows: [] }] });
  const { value } = await tenant.queryPages({ type: "scan" }, { allow_stale: true }).next();
  assert.deepEqual(value, { rows: [], stale: true });
});
