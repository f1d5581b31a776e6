// Calls whose request arrives twice, through a proxy in front of a real cluster.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, RefusedError, Transaction, UnknownOutcomeError } from "lantern-client";

import { startCluster, timeoutMs } from "./cluster.js";

const cluster = await startCluster(2);
after(() => cluster.stop());

const DELETED = { name: "UnknownOutcomeError", message: /has been deleted/ };

/**
 * Returns a new tenant's unused handle behind a proxy, and another client's direct one. After the next request that is
 * no GET, the proxy calls `interrupt` and drops the reply, or resends the request.
 */
async function createHandles(context) {
  const proxy = { requests: [] };
  const server = http.createServer(async (request, response) => {
    const [{ method, headers, url }, body] = [request, await buffer(request)];
    if (url !== "/healthz") proxy.requests.push({ route: url.split("/").at(-1), headers });
    const forwardRequest = async () => {
      const target = cluster.urls[0] + (proxy.refuses ? "/refused" : url);
      const [reply] = await once(http.request(target, { method, headers }).end(body), "response");
      return { status: reply.statusCode, headers: reply.headers, body: await buffer(reply) };
    };
    let reply = await forwardRequest();
    if (method !== "GET") proxy.delayReply?.();
    const { interrupt } = proxy;
    if (method !== "GET" && interrupt) {
      proxy.interrupt = undefined;
      await interrupt();
      if (!proxy.resends) return request.socket.destroy();
      reply = await forwardRequest();
    }
    response.writeHead(reply.status, reply.headers).end(reply.body);
  });
  proxy.url = await startServer(context, server);
  const other = new Client(cluster.urls, { timeoutMs }).getTenant(randomUUID());
  await other.putSchema();
  return { proxy, other, tenant: new Client(proxy.url, { timeoutMs }).getTenant(other.name) };
}

async function startServer(context, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

async function recreateTenant(tenant) {
  await tenant.delete().catch((error) => assert.equal(error.code, "tenant_not_found"));
  await tenant.putSchema();
  await tenant.commit(new Transaction().upsert("new", { body: "kept" }));
}

async function readRows(tenant, keys = {}) {
  const { rows } = (await tenant.query([{ type: "scan", ...keys }])).results[0];
  return Object.fromEntries(rows.map((row) => [row.id, row.fields]));
}

const CHANGES = {
  delete: (tenant) => tenant.delete(),
  dropField: (tenant) => tenant.dropField("body"),
  putSchema: (tenant) => tenant.putSchema({ text: { title: {} } }),
  commit: (tenant) => tenant.commit(new Transaction().upsert("erased", {})),
  resolve: (tenant) => tenant.resolve(randomUUID()),
  pinSnapshot: (tenant) => tenant.pinSnapshot(),
};

for (const [name, changeTenant] of Object.entries(CHANGES)) {
  test(`a retry of ${name} does not reach a recreated tenant`, async (context) => {
    const { proxy, tenant, other } = await createHandles(context);
    proxy.interrupt = () => recreateTenant(other);
    await assert.rejects(changeTenant(tenant), DELETED);
    assert.equal(other.position, (await other.describe()).position);
    assert.deepEqual((await other.listSnapshots()).snapshots, []);
    await changeTenant(tenant);
  });
}

for (const name of ["delete", "commit"]) {
  test(`a load balancer's copy of ${name} does not reach a recreated tenant`, async (context) => {
    const { proxy, tenant, other } = await createHandles(context);
    Object.assign(proxy, { interrupt: () => recreateTenant(other), resends: true });
    await assert.rejects(CHANGES[name](tenant), DELETED);
    assert.deepEqual(await readRows(other), { new: { body: "kept" } });
  });
}

test("a load balancer's copy of a commit is not refused after a deletion", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  Object.assign(proxy, { interrupt: () => other.delete(), resends: true });
  await assert.rejects(CHANGES.commit(tenant), { code: "tenant_not_found", outcome: "unknown" });
});

test("a commit after the client's own deletion is refused", async (context) => {
  const { tenant } = await createHandles(context);
  await tenant.delete();
  await assert.rejects(CHANGES.commit(tenant), RefusedError);
});

for (const name of ["restore", "copy"]) {
  test(`an unknown ${name} stays with its incarnation`, async (context) => {
    const { proxy, tenant, other } = await createHandles(context);
    const source = new Client(proxy.url, { timeoutMs }).getTenant(randomUUID());
    await Promise.all([source.putSchema(), other.putSettings({ retention_seconds: 3600 })]);
    const { position } = await (name === "copy" ? other.delete({ purge: true }) : other.describe());
    const sendCall = () =>
      name === "copy" ? source.copy(other.name, { requestId: "x" }) : tenant.restore({ position, requestId: "x" });
    proxy.interrupt = () => (proxy.refuses = true);
    await assert.rejects(sendCall, UnknownOutcomeError);
    await assert.rejects(sendCall, UnknownOutcomeError);
    proxy.refuses = false;
    await other.delete({ purge: true });
    await assert.rejects(sendCall, { code: "tenant_not_found", outcome: "unknown" });
    await assert.rejects(other.describe(), { code: "tenant_not_found" });
  });
}

test("an unknown restore can be repeated in a tenant that was restored earlier", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const { position } = await other.pinSnapshot();
  await other.restore({ position });
  const options = { position: position + 2, requestId: "x" };
  // The first attempt has no effect, because its position does not exist yet.
  proxy.interrupt = () => (proxy.refuses = true);
  await assert.rejects(tenant.restore(options), UnknownOutcomeError);
  proxy.refuses = false;
  await CHANGES.commit(other);
  await other.pinSnapshot();
  assert.deepEqual(await tenant.restore(options), { position: position + 3 });
});

test("each pinSnapshot call has one pin of its own", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const kept = await other.pinSnapshot();
  proxy.interrupt = () => CHANGES.commit(other);
  assert.equal((await tenant.pinSnapshot()).position, kept.position);
  await tenant.unpinSnapshot(kept.position);
  await tenant.unpinSnapshot(kept.position);
  assert.deepEqual((await other.listSnapshots()).snapshots, [kept]);
  const unrelated = new Client(cluster.urls, { timeoutMs }).getTenant(other.name);
  await assert.rejects(unrelated.unpinSnapshot(kept.position), /deletePin/);
  assert.deepEqual((await other.listSnapshots()).snapshots, [kept]);
});

test("each unpin at one position removes a pin", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const { position } = await tenant.pinSnapshot();
  proxy.refuses = true;
  await assert.rejects(tenant.unpinSnapshot(position), RefusedError);
  proxy.refuses = false;
  await tenant.unpinSnapshot(position);
  const pins = [await tenant.pinSnapshot(), await tenant.pinSnapshot()];
  await Promise.all(pins.map((pin) => tenant.unpinSnapshot(pin.id)));
  assert.deepEqual((await other.listSnapshots()).snapshots, []);
});

test("an idempotency key is a UUIDv7", async (context) => {
  const { proxy, tenant } = await createHandles(context);
  await tenant.deletePin("nightly");
  assert.equal(proxy.requests.at(-1).headers["idempotency-key"].slice(13, 15), "-7");
});

test("a retried deletePin keeps a later pin of that name", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  proxy.interrupt = () => other.createPin(3600, "nightly");
  await tenant.deletePin("nightly");
  assert.equal((await other.listSnapshots()).snapshots[0]?.id, "nightly");
});

test("a retried compaction gets the first reply", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  for (const purge of [false, true]) {
    proxy.interrupt = () => CHANGES.commit(other);
    assert.ok((await tenant.compact({ purge })).position < other.position);
  }
});

test("a retried drop keeps later values, and a retried delete succeeds", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  proxy.interrupt = () => other.commit(new Transaction().upsert("new", { body: "kept" }));
  await tenant.dropField("body");
  assert.deepEqual(await readRows(other), { new: { body: "kept" } });
  proxy.interrupt = () => {};
  assert.equal((await tenant.delete()).position, other.position);
});

test("a retried creation does not undo a deletion", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  await other.delete();
  proxy.interrupt = () => other.delete();
  await assert.rejects(tenant.putSchema(), DELETED);
  await assert.rejects(other.describe(), { code: "tenant_not_found" });
});

/** Stops the client's clock, except that the next request through `proxy` that is no GET takes `durationMs`. */
function setNextAttemptDuration(context, proxy, durationMs) {
  const startTimeMs = performance.now();
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => startTimeMs + elapsedMs);
  proxy.delayReply = () => (elapsedMs = durationMs);
}

test("only the first commit and the one after a recreation cost a further request", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  for (const id of "ab") await tenant.commit(new Transaction().upsert(id, {}));
  await recreateTenant(other);
  // The client may resend a commit only if the new incarnation is older than the attempt.
  await sleep(25);
  setNextAttemptDuration(context, proxy, 20);
  for (const id of "cd") await tenant.commit(new Transaction().upsert(id, {}));
  assert.deepEqual(proxy.requests.map(({ route }) => route), ["incarnation", ...Array(5).fill("commit")]);
  assert.deepEqual(Object.keys(await readRows(other)), ["c", "d", "new"]);
});

test("a commit is unknown if its attempt is older than the new incarnation", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  await CHANGES.commit(tenant);
  await recreateTenant(other);
  setNextAttemptDuration(context, proxy, timeoutMs - 1000);
  await assert.rejects(CHANGES.commit(tenant), DELETED);
  assert.deepEqual(Object.keys(await readRows(other)), ["new"]);
});

test("an unknown outcome lasts across calls", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const transaction = new Transaction().upsert("erased", {});
  proxy.interrupt = () => (proxy.refuses = true);
  for (const handle of [tenant, tenant, new Client(proxy.url, { timeoutMs }).getTenant(tenant.name)]) {
    await assert.rejects(handle.commit(transaction), UnknownOutcomeError);
  }
  proxy.refuses = false;
  await recreateTenant(other);
  await assert.rejects(tenant.commit(new Transaction(transaction.requestId).upsert("erased", {})), DELETED);
  await assert.rejects(tenant.resolve(transaction.requestId), DELETED);
  assert.deepEqual(Object.keys(await readRows(other)), ["new"]);
});

test("an unanswered read is not unknown", async (context) => {
  const tenant = new Client(await startServer(context, http.createServer()), { timeoutMs: 200 }).getTenant("notes");
  await assert.rejects(tenant.describe(), RefusedError);
  await assert.rejects(readRows(tenant), RefusedError);
});

test("a query echoes the clock of the owner", async (context) => {
  const { proxy, tenant } = await createHandles(context);
  await readRows(tenant);
  await sleep(60);
  await readRows(tenant);
  const [firstEcho, secondEcho] = proxy.requests.map(({ headers }) => headers["lantern-clock"]);
  assert.equal(firstEcho, "none");
  assert.ok(Number(secondEcho.split(".")[2]) >= 50, secondEcho);
});

test("a search of several tenants echoes the clocks of their owners", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  await other.putSchema({ text: { title: { language: "english" } } });
  const client = new Client(proxy.url);
  context.after(() => client.close());
  const search = { type: "search", text: { field: "title", query: "log" } };
  for (let index = 0; index < 2; index++) await client.queryTenants([tenant.name], [search]);
  const [firstEcho, secondEcho] = proxy.requests.map(({ headers }) => headers["lantern-clock"]);
  assert.equal(firstEcho, "none");
  assert.match(secondEcho, /^[0-9a-f]+\.\d+\.\d+$/);
});

test("dates are sent as instants", async (context) => {
  const { other } = await createHandles(context);
  const time = new Date("2024-03-04T12:00:00+09:00");
  await other.commit(new Transaction().upsert("a", { time }));
  assert.deepEqual(await readRows(other, { filter: { time } }), { a: { time: "2024-03-04T03:00:00.000Z" } });
  for (const invalidTime of [new Date(NaN), new Date(8e15)]) {
    assert.throws(() => new Transaction().upsert("a", { time: invalidTime }), /RFC 3339/);
  }
});

const VECTOR_SCHEMA = { vectors: { large: { dimensions: 768 } } };

/** Its vectors fit a request as base64, but not as lists. */
function createLargeTransaction() {
  const [transaction, large] = [new Transaction(), new Float64Array(768).fill(1 / 7)];
  for (let index = 0; index < 2400; index++) transaction.upsert(`chunk:${index}`, { large });
  return transaction;
}

test("saved vectors are never reported as refused", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const transaction = createLargeTransaction();
  const commitWithoutReply = async () => {
    proxy.interrupt = () => (proxy.refuses = true);
    await assert.rejects(tenant.commit(transaction), UnknownOutcomeError);
    proxy.refuses = false;
  };
  await tenant.putSchema(VECTOR_SCHEMA);
  await commitWithoutReply();
  await tenant.putSchema(VECTOR_SCHEMA);
  proxy.refuses = true;
  await assert.rejects(tenant.commit(transaction), /UnknownOutcomeError: not_found/);
  proxy.refuses = false;
  assert.ok((await other.commit(transaction)).replayed);

  await commitWithoutReply();
  await tenant.dropField("large");
  await assert.rejects(tenant.commit(transaction), /UnknownOutcomeError: limit_exceeded/);
  assert.equal((await tenant.resolve(transaction.requestId)).outcome, "committed");
});

test("vectors stay base64 after the drop of another field", async (context) => {
  const { tenant, other } = await createHandles(context);
  await tenant.putSchema(VECTOR_SCHEMA);
  await tenant.commit(new Transaction().upsert("first", { large: new Float32Array(768).fill(1), draft: true }));
  await other.dropField("draft");
  assert.equal((await tenant.commit(createLargeTransaction())).replayed, false);
});

test("a rebuilt transaction is replayed after its field became a vector", { timeout: timeoutMs }, async (context) => {
  const { tenant } = await createHandles(context);
  const commitArray = (values) => tenant.commit(new Transaction("job").upsert("a", { point: new Float64Array(values) }));
  const { position } = await commitArray([1 / 3, 2]);
  await tenant.putSchema({ vectors: { point: { dimensions: 2 } } });
  while (!(await tenant.describe()).schema.vectors?.point) await sleep(50);
  assert.equal((await commitArray([1 / 3, 2])).position, position);
  await assert.rejects(commitArray([1 / 3, 3]), /RefusedError: request_id_reused/);
});

test("a commit during another change does not use the vector fields of an earlier tenant", async (context) => {
  const { proxy, tenant, other } = await createHandles(context);
  const commitVector = () => tenant.commit(new Transaction().upsert("a", { point: Float32Array.of(1, 2) }));
  await tenant.putSchema({ vectors: { point: { dimensions: 2 } } });
  await commitVector();
  await recreateTenant(other);
  Object.assign(proxy, { interrupt: commitVector, resends: true });
  await tenant.putSettings({});
  assert.deepEqual((await readRows(other)).a, { point: [1, 2] });
});

test("an unpin refuses a position whose pins expire at different times", async (context) => {
  const { other } = await createHandles(context);
  const longPin = await other.pinSnapshot(3600);
  const shortPin = await other.pinSnapshot(600);
  await assert.rejects(other.unpinSnapshot(shortPin.position), /several pins/);
  assert.equal((await other.listSnapshots()).snapshots.length, 2);
  await other.unpinSnapshot(shortPin.id);
  assert.deepEqual((await other.listSnapshots()).snapshots, [longPin]);
});

test("an unpin by id removes that pin, and a later one by position the other", async (context) => {
  const { other } = await createHandles(context);
  for (const ttlSeconds of [60, 3600]) {
    const keptPin = await other.pinSnapshot(600);
    await other.unpinSnapshot((await other.pinSnapshot(ttlSeconds)).id);
    assert.deepEqual((await other.listSnapshots()).snapshots, [keptPin]);
    await other.unpinSnapshot(keptPin.position);
    assert.deepEqual((await other.listSnapshots()).snapshots, []);
  }
});

test("a new pin id has the node's time", async (context) => {
  const { other } = await createHandles(context);
  context.mock.method(Date, "now", () => 1e12);
  for (const { id, expires_at } of [await other.createPin(600), await other.pinSnapshot(600)]) {
    const timeMs = parseInt(id.slice(-36, -23).replace("-", ""), 16);
    assert.ok(Math.abs(timeMs / 1000 - expires_at) < 3600, id);
  }
});

for (const methodName of ["renewPin", "createPin"]) {
  test(`an unpin keeps the pin that another caller has renewed with ${methodName}`, async (context) => {
    const { other } = await createHandles(context);
    const firstPin = await other.pinSnapshot(600);
    const { id } = await other.pinSnapshot(600);
    const renewedPin = await (methodName === "renewPin" ? other.renewPin(id, 7200) : other.createPin(7200, id));
    await assert.rejects(other.unpinSnapshot(firstPin.position), /several pins/);
    await other.unpinSnapshot(firstPin.id);
    assert.deepEqual((await other.listSnapshots()).snapshots, [renewedPin]);
  });
}

test("an unpin by position keeps the pin of another caller, whether the first has expired or has the same TTL", async (context) => {
  for (const ttlSeconds of [1, 3600]) {
    const { other } = await createHandles(context);
    const firstPin = await other.pinSnapshot(ttlSeconds);
    while (ttlSeconds === 1 && (await other.listSnapshots()).snapshots.length > 0) await sleep(100);
    const laterPin = await other.pinSnapshot(3600);
    await assert.rejects(other.unpinSnapshot(firstPin.position), /several pins/);
    await other.unpinSnapshot(firstPin.id);
    assert.deepEqual((await other.listSnapshots()).snapshots, [laterPin]);
  }
});
