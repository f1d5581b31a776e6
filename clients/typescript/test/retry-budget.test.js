/** Retries after `overloaded`: how many there are, where they go, and that they use the capacity that returns. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Transaction } from "lantern-client";

import { COMMITTED, createError, serveReplies } from "./scripted-server.js";

const CALL_COUNT = 40;

function createRefusal(retryAfter = 1) {
  return createError(429, "refused", true, { code: "overloaded", retry_after: retryAfter });
}

/** Returns the distinct error codes, with `undefined` for a success. A commit with a filter is never part of a batch. */
async function commitConcurrently(tenant) {
  const commits = Array.from({ length: CALL_COUNT }, (_, year) => tenant.commit(new Transaction().deleteWhere({ year })));
  return [...new Set((await Promise.allSettled(commits)).map(({ reason }) => reason?.code))];
}

test("refused calls share ten retries and one each second", async (context) => {
  const { url, requestBodies } = await serveReplies(context, Array(1000).fill(createRefusal()));
  const startTime = performance.now();
  assert.deepEqual(await commitConcurrently(new Client(url, { timeoutMs: 6000 }).getTenant("notes")), ["overloaded"]);
  assert.ok(requestBodies.length <= CALL_COUNT + 10 + (performance.now() - startTime) / 1000, `${requestBodies.length}`);
});

test("calls without a token succeed when the capacity returns", async (context) => {
  const replies = [...Array(CALL_COUNT + 11).fill(createRefusal()), ...Array(CALL_COUNT).fill(COMMITTED)];
  const { url } = await serveReplies(context, replies);
  assert.deepEqual(await commitConcurrently(new Client(url).getTenant("notes")), [undefined]);
});

test("a failover needs no token", async (context) => {
  // The budget would allow 40 retries within the timeout.
  const replies = [...Array(2 * CALL_COUNT).fill(createError(503, "refused", true)), ...Array(CALL_COUNT).fill(COMMITTED)];
  const { url } = await serveReplies(context, replies);
  assert.deepEqual(await commitConcurrently(new Client(url).getTenant("notes")), [undefined]);
});

test("a retry_after beyond the timeout ends the call", async (context) => {
  const { url } = await serveReplies(context, [createRefusal(3600), COMMITTED]);
  await assert.rejects(new Client(url).getTenant("notes").commit(new Transaction()), { code: "overloaded" });
});

test("a refusal changes the URL unless it is the owner's", async (context) => {
  const countAttempts = async (ownerUrl) => {
    const servers = await Promise.all([0, 1].map(() => serveReplies(context, [createRefusal(0), COMMITTED], ownerUrl)));
    await new Client(servers.map(({ url }) => url)).getTenant("notes").commit(new Transaction());
    return servers.map(({ requestBodies }) => requestBodies.length).sort();
  };
  assert.deepEqual(await countAttempts("http://127.0.0.1:1"), [0, 2]);
  assert.deepEqual(await countAttempts(""), [1, 2]);
});

test("a refused call stays at the followed owner", async (context) => {
  const owner = await serveReplies(context, [createRefusal(0), createRefusal(0), COMMITTED]);
  const { url, requestBodies } = await serveReplies(context, [], owner.url);
  await new Client(url, { followOwner: true }).getTenant("notes").commit(new Transaction());
  assert.deepEqual([requestBodies.length, owner.requestBodies.length], [0, 3]);
});
