/** A call fails before its first request if the SDK would ignore an argument or a property of one. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Tenant, Transaction } from "lantern-client";

// A call that passes the checks fails with a `LanternError`, since nothing can listen on port 0.
const client = new Client("http://127.0.0.1:0", { timeoutMs: 1, maintenanceTimeoutMs: 1 });
const tenant = client.getTenant("notes");
const filter = { readers: "ann" };
const vector = { field: "v", value: Float32Array.of(1) };

/** Each returns a copy of `members` with the property `key`, which `Object.keys` does not list. */
const HIDDEN_PROPERTIES = {
  "a getter": (members, key, value) => Object.assign(Object.create(Object.defineProperty({}, key, { get: () => value })), members),
  inherited: (members, key, value) => Object.assign(Object.create({ [key]: value }), members),
  "not enumerable": (members, key, value) => Object.defineProperty({ ...members }, key, { value }),
  "a symbol": (members, key, value) => ({ ...members, [Symbol(key)]: value }),
};

for (const [reason, hide] of Object.entries(HIDDEN_PROPERTIES)) {
  test(`a property that is ${reason} is rejected in options, queries and filters`, async () => {
    const search = { type: "search", vector };
    const calls = [
      () => tenant.query([{ type: "scan" }], hide({}, "filter", filter)),
      () => tenant.query([hide({ type: "scan" }, "filter", filter)]),
      () => tenant.query([hide(search, "filter", filter)]),
      () => tenant.query([{ type: "search", vector: hide(vector, "max_distance", 1) }]),
      () => tenant.query([{ type: "scan", filter: { $and: [hide({}, "readers", "ann")] } }]),
      () => tenant.queryPages(hide({ type: "scan" }, "filter", filter)).next(),
      () => client.queryTenants([hide({ name: "notes" }, "filter", filter)], [search]),
      () => client.queryTenants(["notes"], [search], hide({}, "filter", filter)),
      () => tenant.restore(hide({}, "position", 1)),
      () => tenant.copy("other", hide({}, "position", 1)),
      () => new Transaction().deleteEdges(hide({ source: "a" }, "label", "likes")),
      () => new Transaction().delete("a", hide({}, "edges", "none")),
      () => new Transaction().deleteWhere(filter, hide({}, "max_rows", 1)),
      () => new Transaction().deleteWhere(hide({}, "readers", "ann")),
      () => new Transaction().patchWhere({ year: hide({}, "$lt", 2000) }, {}),
    ];
    for (const call of calls) {
      await assert.rejects(async () => call(), { name: "TypeError", message: new RegExp(`is ${reason}`) }, String(call));
    }
  });
}

test("options are rejected if only their toJSON method has the filter", async () => {
  const options = Object.create({ toJSON: () => ({ filter }) });
  await assert.rejects(tenant.query([{ type: "scan" }], options), /has a toJSON method/);
});

test("a row can have a symbol key, but no inherited value", () => {
  const body = new Transaction().upsert("a", { year: 1, [Symbol("state")]: 2 }).encode();
  assert.deepEqual(JSON.parse(body).operations[0].fields, { year: 1 });
  assert.throws(() => new Transaction().upsert("a", Object.create({ year: 1 })), /"year" is inherited/);
});

test("every method rejects surplus arguments", async () => {
  assert.throws(() => new Transaction().deleteEdges({ source: "a" }, { label: "likes" }), /got 2 arguments/);
  for (const [{ prototype }, object] of [[Client, client], [Tenant, tenant], [Transaction, new Transaction()]]) {
    for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
      if (!value || ["constructor", "close"].includes(name)) continue;
      await assert.rejects(async () => object[name]({}, {}, {}, {}, {}), /got 5 arguments/, name);
    }
  }
  assert.equal(["notes"].map(client.getTenant, client)[0].name, "notes");
  assert.equal(Array.from(["notes"], client.getTenant, client)[0].name, "notes");
});
