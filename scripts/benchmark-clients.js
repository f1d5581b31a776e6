// The TypeScript client's part of benchmark-clients.py, which passes the settings and reads the output.

import assert from "node:assert/strict";

import { Client, decodeVector, Transaction } from "lantern-client";

const { url, dimensions, rowCount, body, callCounts } = JSON.parse(process.argv[2]);
const createVector = () => Float32Array.from({ length: dimensions }, () => Math.random() - 0.5);
const vectors = Array.from({ length: rowCount }, createVector);
const tenant = new Client(url).getTenant("client-benchmark");

function commitRows(count) {
  const transaction = new Transaction();
  for (let index = 0; index < count; index++) {
    transaction.upsert(String(index), { body, year: index, embedding: vectors[index] });
  }
  return tenant.commit(transaction);
}

async function searchRows() {
  const { results } = await tenant.query([{ type: "search", vector: { field: "embedding", value: vectors[7] } }]);
  assert.equal(results[0].rows[0].id, "7");
}

async function scanRows() {
  const { results } = await tenant.query([{ type: "scan", select: ["*"] }], { vector_encoding: "base64" });
  const decodedVectors = results[0].rows.map((row) => decodeVector(row.fields.embedding));
  assert.deepEqual([decodedVectors.length, decodedVectors[0]], [rowCount, vectors[0]]);
}

async function measureCall(call, callCount) {
  for (let index = 0; index < callCount / 5; index++) await call();
  const latencies = [];
  const startUsage = process.cpuUsage();
  for (let index = 0; index < callCount; index++) {
    const startTime = performance.now();
    await call();
    latencies.push(performance.now() - startTime);
  }
  const { user, system } = process.cpuUsage(startUsage);
  return [latencies.sort((left, right) => left - right)[callCount >> 1], (user + system) / 1000 / callCount];
}

await tenant.putSchema({ vectors: { embedding: { dimensions, metric: "cosine" } } });
const calls = [() => commitRows(1), () => commitRows(rowCount), searchRows, scanRows];
const measurements = {};
for (const [name, callCount] of Object.entries(callCounts)) measurements[name] = await measureCall(calls.shift(), callCount);
await tenant.delete();
console.log(JSON.stringify(measurements));
