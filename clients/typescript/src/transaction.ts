/** A builder for commit requests. */

import { randomUUID } from "node:crypto";

import {
  Base64Vector,
  decodeJson,
  describeOperation,
  encodeJson,
  type FloatArray,
  isFloatArray,
  rejectMissingRestrictions,
} from "./encoding.js";
import { checkOptionNames, limitArgumentCounts, rejectInheritedProperties } from "./options.js";
import type { TenantGeneration } from "./sessions.js";
import type { EdgeDeletion, Fields, Filter } from "./types.js";

/** The changes of a patch besides `set`. `add` and `remove` treat an array as a set. */
export interface PatchOptions {
  unset?: readonly string[];
  increment?: Readonly<Record<string, number | bigint>>;
  add?: Readonly<Record<string, readonly unknown[]>>;
  remove?: Readonly<Record<string, readonly unknown[]>>;
}

const PATCH_OPTION_NAMES = ["unset", "increment", "add", "remove"];

/** Throws if `edges` is present without a value, which would delete the edges that the caller may mean to keep. */
function rejectMissingEdges(options: { edges?: unknown }): void {
  if ("edges" in options && (options.edges === undefined || options.edges === null)) {
    throw new TypeError(`edges is ${String(options.edges)}; pass "none" to keep the edges, or omit the key`);
  }
}

/** Returns a new UUIDv7, the kind of request id that a tenant can drop after 24 hours. */
export function generateRequestId(): string {
  return generateUuid(Date.now());
}

/** Returns a new UUIDv7 with the Unix time `timeMs`. */
export function generateUuid(timeMs: number): string {
  const timestamp = timeMs.toString(16).padStart(12, "0");
  // After the version digit, a UUIDv4 has the same layout.
  return `${timestamp.slice(0, 8)}-${timestamp.slice(8)}-7${randomUUID().slice(15)}`;
}

function encodeOperation(operation: Record<string, unknown>): string {
  try {
    return encodeJson(operation);
  } catch (cause) {
    if (!(cause instanceof TypeError)) throw cause;
    throw new TypeError(cause.message + describeOperation(operation), { cause });
  }
}

/**
 * Preconditions and operations that commit at one position, or not at all.
 *
 * Each method encodes its arguments immediately, so later changes to them do not affect the transaction. Committing
 * the same transaction again returns its first outcome.
 */
export class Transaction {
  readonly #preconditions: string[] = [];
  readonly #operations: Buffer[] = [];
  /** By field name, each array that is encoded as base64, after its operation's index and key. */
  readonly #arrays = new Map<string, [number, string, FloatArray][]>();
  #byteCount = 0;
  /** @internal Whether an operation selects its rows by a filter. */
  hasFilter = false;
  /** @internal With this, a commit fails after a deletion, a restore or a field drop, instead of moving on. */
  generation?: TenantGeneration;
  /** @internal The owner holds the content of a transaction with this token, so `encode` omits it. */
  confirmationToken: string | undefined;

  constructor(readonly requestId: string = generateRequestId()) {}

  /** The encoded size of the operations. */
  get byteCount(): number {
    return this.#byteCount;
  }

  /** Requires that the row `id` has `version`, or is absent for `null`. */
  requireVersion(id: string, version: number | null): this {
    this.#preconditions.push(encodeJson({ id, version }));
    return this;
  }

  /** Requires that the tenant's data has not changed after `position`. */
  requirePosition(position: number): this {
    this.#preconditions.push(encodeJson({ position }));
    return this;
  }

  /** Replaces the row `id`. Its edges are kept. */
  upsert(id: string, fields: Fields): this {
    // The encoding omits `undefined`, and an upsert without `fields` empties the row.
    if ((fields as Fields | undefined) === undefined) throw new TypeError("fields is undefined; pass {} for an empty row");
    return this.#addOperation({ op: "upsert", id, fields });
  }

  /** Changes top-level fields. Without `create`, a missing row aborts the transaction. */
  patch(id: string, set: Fields, options: PatchOptions & { create?: boolean } = {}): this {
    checkOptionNames(options, [...PATCH_OPTION_NAMES, "create"]);
    return this.#addOperation({ op: "patch", id, set, ...options });
  }

  /** Deletes the row `id`, if it exists, and its edges. */
  delete(id: string, options: { edges?: EdgeDeletion } = {}): this {
    checkOptionNames(options, ["edges"]);
    rejectMissingEdges(options);
    return this.#addOperation({ op: "delete", id, ...options });
  }

  /** Patches each matching row. More than `max_rows` matches abort the transaction. */
  patchWhere(filter: Filter, set: Fields, options: PatchOptions & { max_rows?: number } = {}): this {
    checkOptionNames(options, [...PATCH_OPTION_NAMES, "max_rows"]);
    return this.#addOperation({ op: "patch_where", filter, set, ...options });
  }

  /** Deletes each matching row. More than `max_rows` matches abort the transaction. */
  deleteWhere(filter: Filter, options: { edges?: EdgeDeletion; max_rows?: number } = {}): this {
    checkOptionNames(options, ["edges", "max_rows"]);
    rejectMissingEdges(options);
    return this.#addOperation({ op: "delete_where", filter, ...options });
  }

  /** Creates or replaces the edge of this triple. */
  upsertEdge(source: string, label: string, target: string, fields?: Fields): this {
    return this.#addOperation({ op: "upsert_edge", source, label, target, fields });
  }

  /** Deletes the matching edges. At least one of `source` and `target` is required. */
  deleteEdges(pattern: { source?: string; label?: string; target?: string }): this {
    checkOptionNames(pattern, ["source", "label", "target"]);
    rejectMissingRestrictions(pattern);
    return this.#addOperation({ op: "delete_edges", ...pattern });
  }

  /** Returns the fields whose typed arrays are encoded as base64. */
  listArrayFields(): string[] {
    return [...this.#arrays.keys()];
  }

  /** Returns the body of the commit request. The arrays outside `vectorFields` become lists, also in later calls. */
  encode(vectorFields: readonly string[] = this.listArrayFields()): Buffer {
    for (const [name, arrays] of this.#arrays) {
      if (vectorFields.includes(name)) continue;
      for (const [index, key, array] of arrays) {
        const operation = decodeJson(String(this.#operations[index]).replace(/^,/, "")) as Record<string, object>;
        this.#setOperation(index, { ...operation, [key]: { ...operation[key], [name]: array } });
      }
      this.#arrays.delete(name);
    }
    const header = `{"request_id":${encodeJson(this.requestId)},"preconditions":[${this.#preconditions.join(",")}]`;
    const ticket = this.generation?.load_ticket;
    if (this.confirmationToken) {
      const confirmation = { load_ticket: ticket, confirmation_token: this.confirmationToken };
      return Buffer.from(encodeJson({ request_id: this.requestId, ...confirmation, operations: [] }));
    }
    const prefix = `${header},${ticket ? `"load_ticket":${encodeJson(ticket)},` : ""}"operations":[`;
    return Buffer.concat([Buffer.from(prefix), ...this.#operations, Buffer.from("]}")]);
  }

  #addOperation(operation: Record<string, unknown>): this {
    const [index, key] = [this.#operations.length, operation.op === "upsert" ? "fields" : "set"];
    this.hasFilter ||= "filter" in operation;
    if (operation[key] === undefined) return this.#setOperation(index, operation);
    const record = (operation[key] ?? {}) as { toJSON?: () => unknown };
    const fields = (typeof record.toJSON === "function" ? record.toJSON() : record) as Record<string, unknown>;
    const arrays = Object.entries(fields).filter((entry): entry is [string, FloatArray] => isFloatArray(entry[1]));
    if (arrays.length > 0) rejectInheritedProperties(fields, key);
    const vectors = Object.fromEntries(arrays.map(([name, array]) => [name, new Base64Vector(array)]));
    this.#setOperation(index, arrays.length > 0 ? { ...operation, [key]: { ...fields, ...vectors } } : operation);
    for (const [name, array] of arrays) {
      if (!this.#arrays.has(name)) this.#arrays.set(name, []);
      this.#arrays.get(name)?.push([index, key, array.slice()]);
    }
    return this;
  }

  #setOperation(index: number, operation: Record<string, unknown>): this {
    const encoded = Buffer.from((index > 0 ? "," : "") + encodeOperation(operation));
    this.#byteCount += encoded.length - (this.#operations[index]?.length ?? 0);
    this.#operations[index] = encoded;
    return this;
  }
}

limitArgumentCounts(Transaction.prototype, {
  ...{ requireVersion: 2, requirePosition: 1, upsert: 2, patch: 3, delete: 2, patchWhere: 3, deleteWhere: 2 },
  ...{ upsertEdge: 4, deleteEdges: 1, listArrayFields: 0, encode: 1 },
});
