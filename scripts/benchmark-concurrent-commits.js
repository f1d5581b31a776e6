// The TypeScript client's part of benchmark-concurrent-commits.py. It prints its CPU time in seconds.

import { Client, Transaction } from "lantern-client";

const [url, names, commitCount, concurrency, dimensions, body] = JSON.parse(process.argv[2]);
const embedding = Float32Array.from({ length: dimensions }, () => Math.random() - 0.5);
const client = new Client(url);
const tenants = names.map((name) => client.getTenant(name));
let nextIndex = 0;

async function sendCommits() {
  while (nextIndex < commitCount) {
    const index = nextIndex++;
    const transaction = new Transaction().upsert(`chunk:${index}`, { body, year: index, readers: ["staff", "lab"], embedding });
    for (let offset = 0; offset < 3; offset++) transaction.upsertEdge(`chunk:${index}`, "cites", `chunk:${offset}`);
    await tenants[index % tenants.length].commit(transaction);
  }
}

const startUsage = process.cpuUsage();
await Promise.all(Array.from({ length: concurrency }, sendCommits));
const { user, system } = process.cpuUsage(startUsage);
console.log((user + system) / 1e6);
