import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import net from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { AbortedError, Client, RefusedError, Transaction, UnknownOutcomeError } from "lantern-client";

import { startCluster, timeoutMs } from "./cluster.js";
import { COMMITTED, createError, DISCONNECT, LOOKUP_REPLY, serveReplies } from "./scripted-server.js";

for (const [name, replies, expectedClass] of [
  ["two refusals", [createError(503, "refused", true), createError(401, "refused")], UnknownOutcomeError],
  ["a final refusal", [createError(401, "refused")], RefusedError],
  ["an expired token", [createError(401, "refused", false, { code: "unauthenticated" })], UnknownOutcomeError],
  ["a storage quota", [createError(413, "refused", false, { quota: "logical_bytes" })], UnknownOutcomeError],
  ["a refusal after a disconnection", [DISCONNECT, createError(401, "refused")], UnknownOutcomeError],
  ["a refusal after a proxy's error", [[502, "Bad Gateway"], createError(401, "refused")], UnknownOutcomeError],
  ["a refusal after a foreign page", [[200, { status: "down" }], createError(401, "refused")], UnknownOutcomeError],
  ["a refusal after a timeout", [createError(504, "unknown", true), createError(401, "refused")], UnknownOutcomeError],
  ["an abort after a disconnection", [DISCONNECT, createError(412, "aborted")], AbortedError],
]) {
  test(`${name}: ${expectedClass.name}`, async (context) => {
    const { url, requestBodies } = await serveReplies(context, replies);
    const transaction = new Transaction().delete("a");
    await assert.rejects(new Client(url, { timeoutMs }).getTenant("notes").commit(transaction), expectedClass);
    assert.deepEqual(requestBodies, Array(replies.length).fill(String(transaction.encode())));
  });
}

test("an infinite timeout does not expire", async (context) => {
  const { url } = await serveReplies(context, [new Promise((resolve) => setTimeout(resolve, 200, COMMITTED))]);
  const tenant = new Client(url, { timeoutMs: Infinity }).getTenant("notes");
  assert.deepEqual(await tenant.commit(new Transaction()), COMMITTED[1]);
});

test("a rejection by a proxy is not retried", async (context) => {
  for (const [status, expected] of [
    [413, { outcome: "refused", code: "limit_exceeded", message: /client_max_body_size/ }],
    [301, { outcome: "unknown", message: /status 301/ }],
    [403, { outcome: "unknown", message: /status 403/ }],
  ]) {
    const { url } = await serveReplies(context, [[status, "<html>"], COMMITTED]);
    await assert.rejects(new Client(url, { timeoutMs }).getTenant("notes").commit(new Transaction()), expected);
  }
});

test("a maintenance call outlasts the timeout only while a node replies", async (context) => {
  const runCheckpoint = async (failure) => {
    const { url } = await serveReplies(context, [sleep(500, failure), failure, failure, COMMITTED]);
    return new Client(url, { timeoutMs: 1 }).getTenant("notes").checkpoint();
  };
  await assert.rejects(runCheckpoint(DISCONNECT), { code: "transport" });
  assert.deepEqual(await runCheckpoint(createError(429, "refused", true)), COMMITTED[1]);
});

test("the lookup of a maintenance call ends by the timeout", async (context) => {
  let requestCount = 0;
  const server = createServer((_, response) => {
    const [status, body] = createError(503, "refused", ++requestCount < 3);
    response.writeHead(status, { "retry-after": "1" }).end(JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const client = new Client(`http://127.0.0.1:${server.address().port}`, { timeoutMs: 500 });
  await assert.rejects(client.getTenant("notes").restore(), RefusedError);
  assert.ok(requestCount <= 1);
});

test("a long call is retried after the timeout only if a node answered its probes", async (context) => {
  const runCheckpoint = async (probeStatus) => {
    let [firstSocket, probeCount] = [undefined, 0];
    const server = createServer((request, response) => {
      if (request.url === "/healthz") {
        response.writeHead(probeStatus).end();
        // The second probe proves that the client has read the reply to the first.
        if (++probeCount >= 2) firstSocket?.destroy();
      } else if (firstSocket) response.end(JSON.stringify(COMMITTED[1]));
      else firstSocket = request.socket;
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    return new Client(`http://127.0.0.1:${server.address().port}`, { timeoutMs: 500 }).getTenant("notes").checkpoint();
  };
  const [reply] = await Promise.all([runCheckpoint(200), assert.rejects(runCheckpoint(502), { code: "transport" })]);
  assert.deepEqual(reply, COMMITTED[1]);
});

test("a timeout is unknown", async (context) => {
  const { url } = await serveReplies(context, [new Promise(() => {})]);
  const tenant = new Client(url, { timeoutMs: 3000 }).getTenant("notes");
  await assert.rejects(tenant.commit(new Transaction().delete("a")), UnknownOutcomeError);
});

for (const [firstReply, message] of [
  [[502, "Bad Gateway"], /status 502/],
  [createError(503, "refused", true), /scripted/],
]) {
  test(`a retry that the deadline interrupts keeps the earlier cause: ${message.source}`, async (context) => {
    const { url } = await serveReplies(context, [firstReply, new Promise(() => {})]);
    const tenant = new Client(url, { timeoutMs: 3000 }).getTenant("notes");
    await assert.rejects(tenant.commit(new Transaction().delete("a")), { name: "UnknownOutcomeError", message });
  });
}

test("a slow reply of a healthy node is awaited", async (context) => {
  const { url } = await serveReplies(context, [sleep(2500, COMMITTED), createError(400, "refused")]);
  const tenant = new Client(url, { timeoutMs }).getTenant("notes");
  assert.deepEqual(await tenant.commit(new Transaction().delete("a")), COMMITTED[1]);
});

test("an unanswered attempt is hedged", async (context) => {
  const { url } = await serveReplies(context, [new Promise(() => {}), ...Array(5).fill(COMMITTED)]);
  assert.equal((await new Client(url, { timeoutMs }).getTenant("notes").query([], { timeout_ms: 1 })).position, 5);
});

test("the owner is followed only on request and with the same scheme", async (context) => {
  for (const [followOwner, scheme, expectedCount] of [[true, "http", 1], [false, "http", 0], [true, "https", 0]]) {
    const owner = await serveReplies(context, [COMMITTED]);
    const { url } = await serveReplies(context, [COMMITTED, COMMITTED], owner.url.replace("http", scheme));
    const tenant = new Client(url, { timeoutMs, followOwner }).getTenant("notes");
    for (const id of "ab") await tenant.commit(new Transaction().delete(id));
    assert.equal(owner.requestBodies.length, expectedCount);
  }
});

test("the reply of another server at the followed URL is ignored", async (context) => {
  for (const reply of [[200, { position: 99 }], createError(401, "refused"), [403, "Forbidden"]]) {
    const owner = await serveReplies(context, [reply], "", "second");
    const { url } = await serveReplies(context, [COMMITTED], owner.url);
    const tenant = new Client(url, { timeoutMs, followOwner: true }).getTenant("notes");
    assert.deepEqual(await tenant.commit(new Transaction().delete("a")), COMMITTED[1]);
    assert.deepEqual([owner.databaseIds, tenant.position], [["first"], 5]);
  }
});

test("an owner that gave no reply is not followed while it is excluded", async (context) => {
  context.mock.method(performance, "now", () => 1);
  const owner = await serveReplies(context, []);
  const { url } = await serveReplies(context, Array(3).fill(COMMITTED), owner.url);
  const tenant = new Client(url, { timeoutMs, followOwner: true }).getTenant("notes");
  for (const id of "abc") await tenant.commit(new Transaction().delete(id));
  assert.equal(owner.requestBodies.length, 1);
});

for (const signal of ["SIGKILL", "SIGSTOP"]) {
  test(`concurrent commits land exactly once when the owner gets ${signal}`, async (context) => {
    const cluster = await startCluster();
    context.after(() => cluster.stop());
    const tenant = new Client(cluster.urls, { timeoutMs, followOwner: true }).getTenant("notes");
    const { owner } = await tenant.putSchema();
    const insertRow = async (index) => {
      const reply = await tenant.commit(new Transaction().requireVersion(`${index}`, null).upsert(`${index}`, {}));
      if (index === 0) cluster.signalNode(owner, signal);
      return reply;
    };
    const replies = await Promise.all(Array.from({ length: 1000 }, (_, index) => insertRow(index)));
    await cluster.waitUntilPaused();
    replies.push(await insertRow(1000));
    assert.equal(new Set(replies.map((reply) => reply.position)).size, 1001);
    assert.ok(replies.at(-1).epoch > replies[0].epoch);
    // The last commit began after the owner had stopped, so only the successor has received it.
    assert.equal(replies.at(-1).replayed, false);
    assert.equal((await tenant.describe()).row_count, 1001);
  });

  test(`continuous writers commit exactly once when the owner gets ${signal}`, async (context) => {
    const [writerCount, commitCountPerEpoch] = [32, 10];
    const cluster = await startCluster();
    context.after(() => cluster.stop());
    const tenant = new Client(cluster.urls, { timeoutMs, followOwner: true }).getTenant("notes");
    const { owner } = await tenant.putSchema();
    const { epoch: firstEpoch } = await tenant.commit(new Transaction().upsert("counter", { value: 0 }));
    const replies = [];
    // Each writer always has a commit in flight, until the successor has acknowledged several of them.
    const runWriter = async () => {
      for (let laterCount = 0; laterCount < commitCountPerEpoch; ) {
        const reply = await tenant.commit(new Transaction().patch("counter", {}, { increment: { value: 1 } }));
        if (replies.push(reply) === writerCount * commitCountPerEpoch) cluster.signalNode(owner, signal);
        if (reply.epoch > firstEpoch) laterCount++;
        assert.ok(replies.length < 1e6, `the epoch is still ${reply.epoch} after ${replies.length} commits`);
      }
    };
    await Promise.all(Array.from({ length: writerCount }, runWriter));
    assert.equal(new Set(replies.map((reply) => reply.position)).size, replies.length);
    const { results } = await tenant.query([{ type: "get", ids: ["counter"] }]);
    assert.equal(results[0].rows[0].fields.value, replies.length);
  });
}

test("the request id of a copy is resolved in its target", async (context) => {
  const cluster = await startCluster(1);
  context.after(() => cluster.stop());
  const tenant = new Client(cluster.urls, { timeoutMs }).getTenant("notes");
  await tenant.putSchema();
  await tenant.copy("target", { requestId: "copy" });
  assert.equal((await tenant.resolve("copy")).outcome, "committed");
  assert.equal((await tenant.getRequestStatus("copy")).outcome, "committed");
  const otherHandle = new Client(cluster.urls, { timeoutMs }).getTenant("notes");
  assert.equal((await otherHandle.getRequestStatus("copy")).outcome, "committed");
  assert.equal((await otherHandle.resolve("copy")).outcome, "committed");
});

test("a slow attempt outlasts its failed hedge", async (context) => {
  const runCommit = async (hedgeReply) => {
    const { url } = await serveReplies(context, [sleep(5500, COMMITTED), hedgeReply, hedgeReply]);
    assert.deepEqual(await new Client(url, { timeoutMs }).getTenant("notes").commit(new Transaction()), COMMITTED[1]);
  };
  await Promise.all([createError(429, "refused", true), createError(401, "refused"), DISCONNECT].map(runCommit));
});

test("a hedge is repeated, and its abort ends the call", async (context) => {
  const noReply = new Promise(() => {});
  const { url } = await serveReplies(context, [noReply, noReply, createError(412, "aborted")]);
  await assert.rejects(new Client(url, { timeoutMs }).getTenant("notes").commit(new Transaction()), AbortedError);
});

/** Commits to a server that answers probes after `probeMs`, and the commit only after `lostCount` copies of it. */
async function commitAfterLostCopies(context, transaction, { lostCount, probeMs, timeoutMs }) {
  let copyCount = 0;
  const server = createServer(async (request, response) => {
    await text(request).catch(() => undefined);
    if (request.url === "/healthz") await sleep(probeMs);
    if (request.method === "GET") response.end(JSON.stringify(LOOKUP_REPLY[1]));
    else if (++copyCount > lostCount) response.end(JSON.stringify(COMMITTED[1]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const client = new Client(`http://127.0.0.1:${server.address().port}`, { timeoutMs });
  assert.deepEqual(await client.getTenant("notes").commit(transaction), COMMITTED[1]);
}

test("a commit takes under 10 seconds although three copies reach a paused node", (context) =>
  commitAfterLostCopies(context, new Transaction(), { lostCount: 3, probeMs: 0, timeoutMs: 10_000 }));

test("a commit is hedged although every probe reaches a paused node", (context) =>
  commitAfterLostCopies(context, new Transaction(), { lostCount: 4, probeMs: 3000, timeoutMs: 11_000 }));

test("a large commit on a long path is hedged", (context) => {
  const transaction = new Transaction().upsert("a", { text: "x".repeat(1 << 20) });
  return commitAfterLostCopies(context, transaction, { lostCount: 1, probeMs: 30, timeoutMs: 30_000 });
});

test("the refusal of a hedge is unknown", async (context) => {
  const { url } = await serveReplies(context, [new Promise(() => {}), createError(403, "refused")]);
  const commit = new Client(url, { timeoutMs }).getTenant("notes").commit(new Transaction());
  await assert.rejects(commit, { name: "UnknownOutcomeError", message: /scripted/ });
});

/** Relays all connections to `url` over one link of 20 kB/s, and records the uploaded chunks. */
async function startSlowLink(context, url) {
  const [packetBytes, bytesPerMs, chunks] = [1400, 20, []];
  let linkQueue = Promise.resolve();
  const relayUploads = async (source, target) => {
    for await (const chunk of source) {
      chunks.push(chunk);
      for (let offset = 0; offset < chunk.length; offset += packetBytes) {
        const packet = chunk.subarray(offset, offset + packetBytes);
        await (linkQueue = linkQueue.then(() => sleep(packet.length / bytesPerMs)));
        target.write(packet);
      }
    }
  };
  const relay = net.createServer((source) => {
    const target = net.connect(new URL(url).port, "127.0.0.1").on("error", () => source.destroy());
    target.pipe(source);
    relayUploads(source, target).catch(() => {}).finally(() => target.destroy());
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  context.after(() => relay.close());
  return { linkUrl: `http://127.0.0.1:${relay.address().port}`, chunks };
}

test("batched uploads on a slow link are sent once", async (context) => {
  const [commitCount, textBytes] = [16, 15_000];
  const cluster = await startCluster();
  context.after(() => cluster.stop());
  await new Client(cluster.urls, { timeoutMs }).getTenant("notes").putSchema({});
  const { linkUrl, chunks } = await startSlowLink(context, cluster.urls[0]);
  const tenant = new Client(linkUrl, { timeoutMs }).getTenant("notes");
  // Commits are sent alone until the client knows the tenant's incarnation.
  await tenant.commit(new Transaction().upsert("first", {}));
  const commitRow = () => tenant.commit(new Transaction().upsert("a", { text: "~".repeat(textBytes) }));
  await Promise.all(Array.from({ length: commitCount }, commitRow));
  const upload = Buffer.concat(chunks).toString("latin1");
  assert.match(upload, /POST \/v1\/commits /);
  assert.equal(upload.split("~").length - 1, commitCount * textBytes);
});

test("concurrent uploads on a slow link are sent once", async (context) => {
  const commitCount = 16;
  const { url, requestBodies } = await serveReplies(context, Array(2 * commitCount).fill(COMMITTED));
  const { linkUrl, chunks } = await startSlowLink(context, url);
  const tenant = new Client(linkUrl, { timeoutMs }).getTenant("notes");
  // The filter keeps each commit in a request of its own.
  const commitRow = () => tenant.commit(new Transaction().upsert("a", { text: "x".repeat(15_000) }).deleteWhere({ a: 1 }));
  await Promise.all(Array.from({ length: commitCount }, commitRow));
  const sentCommitCount = chunks.filter((chunk) => chunk.includes("/commit HTTP/1.1")).length;
  assert.deepEqual([sentCommitCount, requestBodies.length], [commitCount, commitCount]);
});
