// Concurrent commits share requests, and keep their own outcomes.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { AbortedError, Client, RefusedError, Transaction } from "lantern-client";

import { startCluster, timeoutMs } from "./cluster.js";

let cluster;
before(async () => (cluster = await startCluster()));
after(() => cluster.stop());

/**
 * Returns a new tenant behind a proxy, and the number of commits in each request that passes it. `firstBatch` replaces
 * the reply to the first batch: by `status`, or without one by a closed connection.
 */
async function createProxiedTenant(context, firstBatch) {
  const commitCounts = [];
  const server = createServer(async (request, response) => {
    const [{ method, url }, body] = [request, await text(request)];
    if (/\/commits?$/.test(url)) commitCounts.push(JSON.parse(body).commits?.length ?? 1);
    const headers = Object.entries(request.headers).filter(([name]) => name.startsWith("lantern-"));
    const forwardRequest = () => fetch(cluster.urls[0] + url, { method, headers, body: body || undefined });
    if (url === "/v1/commits" && firstBatch) {
      const { status, isForwarded } = firstBatch;
      firstBatch = undefined;
      if (isForwarded) await (await forwardRequest()).text();
      return status ? response.writeHead(status).end('{"results": []}') : request.socket.destroy();
    }
    const reply = await forwardRequest();
    response.writeHead(reply.status, Object.fromEntries(reply.headers)).end(await reply.text());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const tenant = new Client(`http://127.0.0.1:${server.address().port}`, { timeoutMs }).getTenant(randomUUID());
  await tenant.putSchema({ vectors: { embedding: { dimensions: 2, metric: "euclidean" } } });
  await tenant.commit(new Transaction().upsert("first", { embedding: new Float32Array(2) }));
  assert.deepEqual(commitCounts.splice(0), [1]);
  return { tenant, commitCounts };
}

/** Commits 20 rows concurrently, and checks that each has the position of its reply. */
async function commitRows(tenant) {
  const ids = Array.from({ length: 20 }, (_, index) => `row:${index}`);
  const commitRow = (id, index) => tenant.commit(new Transaction().upsert(id, { embedding: Float32Array.of(index, 1) }));
  const replies = await Promise.all(ids.map(commitRow));
  const { results } = await tenant.query([{ type: "get", ids, select: ["embedding"] }]);
  assert.deepEqual(
    results[0].rows.map((row) => [row.version, row.fields.embedding]),
    replies.map((reply, index) => [reply.position, [index, 1]]),
  );
  return replies;
}

test("concurrent commits share one request and fail independently", async (context) => {
  const { tenant, commitCounts } = await createProxiedTenant(context);
  await Promise.all([
    assert.rejects(tenant.commit(new Transaction().requireVersion("x", 7)), AbortedError),
    assert.rejects(tenant.commit(new Transaction().upsert("x".repeat(513), {})), RefusedError),
    commitRows(tenant),
  ]);
  assert.deepEqual(commitCounts, [22]);
});

test("concurrent first commits look up their tenant outside the batch", async (context) => {
  const { tenant } = await createProxiedTenant(context);
  const countRejections = async () => {
    const metrics = await (await fetch(`${cluster.urls[0]}/metrics`)).text();
    return metrics.split("\n").filter((line) => /route="commit_batch",status="4/.test(line)).length;
  };
  await commitRows(new Client(cluster.urls[0], { timeoutMs }).getTenant(tenant.name));
  assert.equal(await countRejections(), 0);
});

test("commits with filters and large ones are sent alone", async (context) => {
  const { tenant, commitCounts } = await createProxiedTenant(context);
  const transactions = [1, 2].flatMap((number) => [
    new Transaction().deleteWhere({ number }),
    new Transaction().upsert("large", { text: "x".repeat(70_000) }),
  ]);
  await Promise.all(transactions.map((transaction) => tenant.commit(transaction)));
  assert.deepEqual(commitCounts, [1, 1, 1, 1]);
});

test("batched commits keep their drop generation", async (context) => {
  const { tenant, commitCounts } = await createProxiedTenant(context);
  await new Client(cluster.urls, { timeoutMs }).getTenant(tenant.name).dropField("embedding");
  // Without its generation, each commit would store its vector as base64 text.
  await commitRows(tenant);
  assert.equal(commitCounts[0], 20);
});

for (const status of [404, 413]) {
  test(`after a batch gets status ${status}, commits are sent alone`, async (context) => {
    const { tenant, commitCounts } = await createProxiedTenant(context, { status });
    await commitRows(tenant);
    await commitRows(tenant);
    assert.deepEqual(commitCounts, [20, ...Array(40).fill(1)]);
  });
}

for (const status of [undefined, 200, 404, 502]) {
  test(`the commits of a batch whose reply is replaced by status ${status} take effect once`, async (context) => {
    const { tenant } = await createProxiedTenant(context, { status, isForwarded: true });
    assert.ok((await commitRows(tenant)).every((reply) => reply.replayed));
  });
}
