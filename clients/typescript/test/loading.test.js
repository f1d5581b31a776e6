import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, LoadError, Transaction, UnknownOutcomeError } from "lantern-client";

import { startCluster, timeoutMs } from "./cluster.js";

const cluster = await startCluster();
after(() => cluster.stop());

async function createTenant() {
  const tenant = new Client(cluster.urls, { timeoutMs }).getTenant(randomUUID());
  await tenant.putSchema({ vectors: { embedding: { dimensions: 2, metric: "dot" } } });
  return tenant;
}

const createRows = (length, createRow) => Array.from({ length }, (_, index) => createRow(index));

test("the last record of an id wins although an earlier batch is slow", async () => {
  const tenant = await createTenant();
  const commit = tenant.commit.bind(tenant);
  const delays = [1000];
  tenant.commit = (transaction) => sleep(delays.pop()).then(() => commit(transaction));
  await tenant.load(createRows(10_001, (index) => ({ key: index % 10_000, index })), { idField: "key" });
  const [{ rows }] = (await tenant.query([{ type: "get", ids: ["0"] }])).results;
  assert.deepEqual(rows[0].fields, { index: 10_000 });
});

test("an error names its cause and the saved prefix", async () => {
  for (const [badRow, message] of [[{ id: 1.5 }, /row at index 25000/], [{ id: "x", embedding: [1] }, /embedding/]]) {
    const tenant = await createTenant();
    const rows = createRows(25_000, (id) => ({ id }));
    const error = await tenant.load([...rows, badRow], { concurrency: 1 }).catch((error) => error);
    assert.ok(error instanceof LoadError && error.progress.rowCount >= 10_000);
    assert.match(error.message, message);
    await tenant.load(rows.slice(error.progress.rowCount));
    assert.equal((await tenant.describe()).row_count, 25_000);
  }
});

const REMOVALS = {
  "a recreation": async (tenant) => {
    await tenant.delete();
    await tenant.putSchema();
    // An ordinary commit moves on to the new tenant only if it began after the deletion.
    await sleep(2000);
  },
  "a restore": (tenant, position) => tenant.restore({ position }),
  "a field drop": (tenant) => tenant.dropField("year"),
};

for (const [name, removeData] of Object.entries(REMOVALS)) {
  test(`a load fails after ${name}`, async () => {
    const tenant = await createTenant();
    const other = new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name);
    const { position } = await tenant.createPin();
    const commit = tenant.commit.bind(tenant);
    tenant.commit = async (transaction) => {
      tenant.commit = commit;
      await commit(transaction);
      await removeData(other, position);
    };
    const load = tenant.load(createRows(10_001, (id) => ({ id, year: 2024 })), { concurrency: 1 });
    await assert.rejects(load, { message: /tenant_not_found|schema_conflict/, progress: { rowCount: 0, edgeCount: 0 } });
  });
}

test("a late commit of a failed load does not overwrite the next load", async (context) => {
  const tenant = await createTenant();
  let deliverCommit;
  const proxy = http.createServer(async (request, response) => {
    const [{ method, headers, url }, body] = [request, await buffer(request)];
    const forwardRequest = async () =>
      buffer((await once(http.request(cluster.urls[0] + url, { method, headers }).end(body), "response"))[0]);
    if (!url.endsWith("/commit")) return response.end(await forwardRequest());
    deliverCommit = forwardRequest;
    const error = { code: "internal", message: "delayed", outcome: "unknown", retryable: false };
    response.writeHead(500).end(JSON.stringify({ error }));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const proxiedTenant = new Client(`http://127.0.0.1:${proxy.address().port}`, { timeoutMs }).getTenant(tenant.name);
  const error = await proxiedTenant.load([{ id: "a", revision: 1 }]).catch((error) => error);
  await tenant.load([{ id: "a", revision: 2 }]);
  await deliverCommit();
  const [{ rows }] = (await tenant.query([{ type: "get", ids: ["a"] }], { linearizable: true })).results;
  assert.deepEqual(rows[0].fields, { revision: 2 });
  assert.deepEqual(error.unresolvedRequestIds, [error.cause.requestId]);
});

for (const [loadCount, expectedAttemptCount] of [[0, 1], [1, 2], [2, 3]]) {
  test(`a load completes although up to ${loadCount} other loads overtake its commit`, async () => {
    const tenant = await createTenant();
    const other = new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name);
    const commit = tenant.commit.bind(tenant);
    let attemptCount = 0;
    tenant.commit = async (transaction) => {
      if (++attemptCount <= loadCount) await other.load([{ id: "a" }]);
      return commit(transaction);
    };
    await tenant.load([{ id: "a" }, { id: "b" }]);
    assert.deepEqual([attemptCount, (await tenant.describe()).row_count], [expectedAttemptCount, 2]);
  });
}

test("a commit is uploaded once although another load begins before each of its requests", async () => {
  const tenant = await createTenant();
  const other = new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name);
  const [commit, otherLoads, operationCounts] = [tenant.commit.bind(tenant), [], []];
  tenant.commit = async (transaction) => {
    const { operations } = JSON.parse(transaction.encode());
    operationCounts.push(operations.length);
    otherLoads.push(other.load([{ id: "a", revision: operationCounts.length }]));
    // The other load must wait for a confirmation.
    await (operations.length > 0 ? otherLoads.at(-1) : sleep(500));
    return commit(transaction);
  };
  await tenant.load([{ id: "a" }, { id: "b", embedding: [1, 2] }]);
  await Promise.all(otherLoads);
  const [{ rows }] = (await other.query([{ type: "scan", select: ["*"] }])).results;
  assert.deepEqual([operationCounts, rows.map((row) => row.fields)], [[2, 0], [{ revision: 2 }, { embedding: [1, 2] }]]);
});

test("a load completes if its confirmation is sent twice", async () => {
  const tenant = await createTenant();
  const other = new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name);
  const commit = tenant.commit.bind(tenant);
  tenant.commit = async (transaction) => {
    if (transaction.confirmationToken) await commit(transaction);
    await other.load([{ id: "a", revision: 2 }]);
    return commit(transaction);
  };
  await tenant.load([{ id: "a" }, { id: "b" }]);
  const [{ rows }] = (await other.query([{ type: "scan" }])).results;
  assert.deepEqual(rows.map((row) => row.fields), [{ revision: 2 }, {}]);
});

test("a load does not abort the commit that a running load repeats", async () => {
  const tenant = await createTenant();
  const other = new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name);
  const commit = tenant.commit.bind(tenant);
  tenant.commit = async () => {
    tenant.commit = async (transaction) => {
      await other.load([{ id: "b" }]);
      tenant.commit = commit;
      return commit(transaction);
    };
    throw new UnknownOutcomeError({ code: "transport", message: "", outcome: "unknown", retryable: true }, {});
  };
  assert.equal((await tenant.load([{ id: "a" }])).rowCount, 1);
});

for (const quota of [0, 1]) {
  test(`a load ${quota ? "waits for" : "fails with"} a rate quota of ${quota}`, async () => {
    const { name } = await createTenant();
    const tenant = new Client(cluster.urls, { timeoutMs }).getTenant(name);
    await tenant.putSettings({ quotas: { commits_per_second: quota } });
    const rows = createRows(80_000, (id) => ({ id }));
    const load = new Client(cluster.urls, { timeoutMs: 4000 }).getTenant(name).load(rows);
    await (quota ? load : assert.rejects(load, /commits_per_second of 0/));
    assert.equal((await tenant.describe()).row_count, quota * rows.length);
  });
}

test("a load keeps the leading lines of a readline interface", async () => {
  const tenant = await createTenant();
  const input = new Readable({ read() {} });
  async function* parseRows(lines) {
    setImmediate(() => input.push(null));
    for await (const id of lines) yield { id };
  }
  input.push("a\nb\n");
  assert.equal((await tenant.load(parseRows(createInterface({ input })))).rowCount, 2);
});

test("loadEdges keeps the leading lines of a readline interface", async () => {
  const tenant = await createTenant();
  const input = new Readable({ read() {} });
  async function* parseEdges(lines) {
    setImmediate(() => input.push(null));
    for await (const target of lines) yield { source: "a", label: "cites", target };
  }
  input.push("b\nc\n");
  assert.deepEqual(await tenant.loadEdges(parseEdges(createInterface({ input }))), { rowCount: 0, edgeCount: 2 });
  const [{ edges }] = (await tenant.query([{ type: "edges" }])).results;
  assert.deepEqual(edges.map((edge) => edge.target), ["b", "c"]);
});

test("a load refuses an asynchronous source of edges before it saves a row", async () => {
  const tenant = await createTenant();
  const edges = Readable.from([{ source: "a", label: "cites", target: "b" }]);
  await assert.rejects(tenant.load([{ id: "a" }], { edges }), { name: "TypeError", message: /loadEdges/ });
  assert.equal((await tenant.describe()).row_count, 0);
  assert.equal((await tenant.loadEdges(edges)).edgeCount, 1);
});

test("a generator of edges starts after the last row", async () => {
  const seenIds = new Set();
  async function* generateRows() {
    for (const id of ["a", "b"]) {
      await sleep(1);
      seenIds.add(id);
      yield { id };
    }
  }
  function* filterEdges() {
    for (const source of ["b", "c", "a"]) if (seenIds.has(source)) yield { source, label: "cites", target: "a" };
  }
  const tenant = await createTenant();
  assert.deepEqual(await tenant.load(generateRows(), { edges: filterEdges() }), { rowCount: 2, edgeCount: 2 });
});

test("a load stores the result of a record's toJSON", async () => {
  const tenant = await createTenant();
  await tenant.load([Object.create({ id: "a", toJSON: () => ({ title: "Fencing" }) })]);
  const [{ rows }] = (await tenant.query([{ type: "get", ids: ["a"] }])).results;
  assert.deepEqual(rows[0].fields, { title: "Fencing" });
});

test("a load refuses a record that has only getters", async () => {
  const tenant = await createTenant();
  class Chunk {
    get id() {
      return "a";
    }
  }
  class Passage extends Chunk {
    get body() {
      return "Sealing";
    }
  }
  await assert.rejects(tenant.load([new Passage()]), /"body" is a getter/);
  class Paper {
    id = "a";
    get title() {
      return "Fencing";
    }
  }
  await assert.rejects(tenant.load([new Paper()]), /"title" is a getter/);
  assert.equal((await tenant.load([Object.assign(new Chunk(), { title: "Fencing" })])).rowCount, 1);
});

test("an object with a getter beside own properties is refused wherever it is encoded", async () => {
  const tenant = await createTenant();
  class Paper {
    id = "a";
    year = 2024;
    get groups() {
      return ["staff"];
    }
  }
  const error = /"groups" is a getter/;
  const edge = Object.assign(new Paper(), { source: "a", label: "cites", target: "b" });
  await assert.rejects(tenant.load([new Paper()]), error);
  await assert.rejects(tenant.load([{ id: "a", paper: new Paper() }]), error);
  await assert.rejects(tenant.load([], { edges: [edge] }), error);
  assert.throws(() => new Transaction().upsert("a", Object.assign(new Paper(), { v: Float32Array.of(1) })), error);
  assert.throws(() => new Transaction().deleteWhere(new Paper()), error);
});

test("a load whose lookup fails reports that it has consumed its generator", async () => {
  const tenant = await createTenant();
  await tenant.delete();
  const rows = (async function* () {
    yield await sleep(0, { id: "a" });
  })();
  await assert.rejects(tenant.load(rows), (error) => error instanceof LoadError && error.cause.code === "tenant_not_found");
  await tenant.putSchema({});
  await assert.rejects(tenant.load(rows), /pass a new generator/);
});

test("a load refuses a web stream that a failed load has cancelled", async () => {
  const tenant = await createTenant();
  await tenant.delete();
  const rows = globalThis.ReadableStream.from([{ id: "a" }]);
  await assert.rejects(tenant.load(rows), LoadError);
  await tenant.putSchema({});
  await assert.rejects(tenant.load(rows), /pass a new generator/);
});

function* generateRows(rowCount, createRow) {
  for (let id = 0; id < rowCount; id++) yield createRow(id);
}

test("a load survives a source that blocks the event loop for longer than the timeout", async () => {
  const client = new Client(cluster.urls, { timeoutMs });
  const tenant = client.getTenant((await createTenant()).name);
  const rows = generateRows(10_001, (id) => {
    client.timeoutMs = id < 10_000 ? 100 : timeoutMs;
    if (id === 10_000) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);
    return { id };
  });
  assert.equal((await tenant.load(rows)).rowCount, 10_001);
  assert.equal((await tenant.describe()).row_count, 10_001);
});

test("the event loop runs while a slow source fills one batch", async () => {
  const [tenant, turns] = [await createTenant(), []];
  let turnCount = 0;
  const rows = generateRows(3, (id) => {
    turns.push(turnCount);
    setImmediate(() => turnCount++);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 20);
    return { id };
  });
  await tenant.load(rows);
  assert.deepEqual(turns, [0, 1, 2]);
});

test("a load survives the death of the owner", async () => {
  const tenant = await createTenant();
  const { owner } = await tenant.describe();
  let reportCount = 0;
  const progress = await tenant.load(createRows(1000, (id) => ({ id, embedding: [id, 1], text: "x".repeat(10_000) })), {
    edges: [{ source: 1, label: "cites", target: 2, weight: 0.5 }],
    concurrency: 2,
    onProgress: () => reportCount++ || cluster.signalNode(owner, "SIGKILL"),
  });
  assert.deepEqual(progress, { rowCount: 1000, edgeCount: 1 });
  const queries = [{ type: "count" }, { type: "edges" }, { type: "get", ids: ["7"], select: ["embedding"] }];
  const [{ count }, { edges }, { rows }] = (await tenant.query(queries)).results;
  assert.deepEqual([count, edges[0].fields, rows[0].fields], [1000, { weight: 0.5 }, { embedding: [7, 1] }]);
});
