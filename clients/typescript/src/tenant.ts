/** The calls under `/v1/tenants/{tenant}`. */

import { ChangeSender } from "./changes.js";
import type { Client } from "./client.js";
import { encodeJson, encodeQueryVector, rejectMissingRestrictions } from "./encoding.js";
import { LanternError } from "./errors.js";
import { LoadCommits } from "./load-commits.js";
import { runLoad, startSource } from "./loading.js";
import type { LoadEdgesOptions, LoadOptions, LoadProgress, Records } from "./loading.js";
import { checkOptions, checkOptionsObject, limitArgumentCounts, type OptionTypes } from "./options.js";
import { type Call, type Router } from "./routing.js";
import { addCopyTarget, addSnapshotPin, findSnapshotPin, removeSnapshotPin } from "./sessions.js";
import type { PendingRequests, TenantGeneration, TenantSession } from "./sessions.js";
import { generateRequestId, Transaction } from "./transaction.js";
import type * as api from "./types.js";

/** A query's own `timeout_ms` must expire before the call does, so that the error names it. */
export const QUERY_TIMEOUT_MARGIN_MS = 1000;

/** By tenant name, where the first commit of a transaction is recorded, so that other clients find that too. */
const transactionRecords = new WeakMap<Transaction, Map<string, PendingRequests>>();

interface PurgeOptions {
  purge?: boolean;
}

const PURGE_OPTIONS: OptionTypes<PurgeOptions> = { purge: ["boolean"] };
const RESTORE_OPTIONS: OptionTypes<api.RestoreOptions> = {
  position: ["number", "bigint"],
  time: ["object", "string"],
  requestId: ["string"],
};
const CHANGE_OPTIONS: OptionTypes<api.ChangeOptions> = {
  cursor: ["string"],
  limit: ["number", "bigint"],
  waitMs: ["number"],
  vectorEncoding: ["string", "null"],
};
// `loadEdges` has no use for `idField`, but takes it so that one object can serve both calls.
const LOAD_EDGES_OPTIONS: OptionTypes<Omit<LoadOptions, "edges">> = {
  concurrency: ["number"],
  onProgress: ["function", "null"],
  idField: ["string"],
};
const LOAD_OPTIONS: OptionTypes<LoadOptions> = { ...LOAD_EDGES_OPTIONS, edges: ["object"] };

function formatPinPath(pinId: string): string {
  return `/pins/${encodePathSegment("pinId", pinId)}`;
}

function encodePathSegment(parameterName: string, value: unknown): string {
  if (typeof value !== "string") throw new TypeError(`${parameterName} must be a string, but is ${String(value)}`);
  // URL normalization removes these segments, which would address another route.
  if (["", ".", ".."].includes(value)) throw new TypeError(`${parameterName} "${value}" cannot be in a URL`);
  return encodeURIComponent(value);
}

/** The handle of one tenant. All handles of a client for one name share a position. */
export class Tenant {
  readonly name: string;
  readonly #client: Client;
  readonly #router: Router;
  readonly #session: TenantSession;
  readonly #path: string;
  readonly #changes: ChangeSender;

  /** @internal */
  constructor(name: string, client: Client, router: Router, session: TenantSession) {
    this.name = name;
    this.#client = client;
    this.#router = router;
    this.#session = session;
    this.#path = `/v1/tenants/${encodePathSegment("name", name)}`;
    this.#changes = new ChangeSender(router, session, this.#path);
  }

  /** The highest position that the client has seen for this tenant. */
  get position(): number {
    return this.#session.position;
  }

  /** Makes later queries read at `position` or later, for example after another process's commit. */
  observePosition(position: number): void {
    if (position > this.#session.position) this.#session.position = position;
  }

  /** Creates the tenant, or adds the fields of `schema` to it. */
  async putSchema(schema: api.Schema = {}): Promise<api.TenantDescription> {
    return this.#changes.sendWithGeneration(
      this.#createCall("PUT", "", { body: encodeJson(schema) }),
      "next_incarnation",
    );
  }

  /** Returns the tenant's schema, position, epoch, owner and row count. */
  async describe(): Promise<api.TenantDescription> {
    return this.#sendCall("GET", "");
  }

  /** Deletes the tenant. `restore` undoes that within its retention, unless `purge` is set now or later. */
  async delete(options: PurgeOptions = {}): Promise<api.PositionResponse> {
    const { purge = false } = checkOptions(options, PURGE_OPTIONS);
    const call = this.#createCall("DELETE", purge ? "?purge=true" : "", {});
    const key = purge ? "retained_incarnation" : undefined;
    const reply = await this.#changes.sendWithGeneration<api.PositionResponse>(call, key);
    this.#session.incarnation = undefined;
    return reply;
  }

  /** Makes the state at `position` or `time` the present one. With neither, it undeletes the tenant. */
  async restore(options: api.RestoreOptions = {}): Promise<api.PositionResponse> {
    return this.#sendRestore(checkOptions(options, RESTORE_OPTIONS));
  }

  /** Creates the independent tenant `target` with the present state, or that at `position` or `time`. */
  async copy(target: string, options: api.RestoreOptions = {}): Promise<api.PositionResponse> {
    const { requestId = generateRequestId() } = checkOptions(options, RESTORE_OPTIONS);
    addCopyTarget(this.#session, requestId, target);
    return this.#client.getTenant(target).#sendRestore({ ...options, requestId, target }, this.#path);
  }

  /** Returns the changes after the position `after`. It waits up to `waitMs` if there are none. */
  async getChanges(after: number, options: api.ChangeOptions = {}): Promise<api.ChangePage> {
    const { limit = 1000, waitMs = 0, vectorEncoding, cursor } = checkOptions(options, CHANGE_OPTIONS);
    const timeoutMs = this.#client.timeoutMs + waitMs;
    const parameters = new URLSearchParams({ after: `${after}`, limit: `${limit}`, wait_ms: `${waitMs}` });
    if (vectorEncoding) parameters.set("vector_encoding", vectorEncoding);
    if (cursor !== undefined) parameters.set("cursor", cursor);
    return this.#sendCall("GET", `/changes?${parameters.toString()}`, { timeoutMs, waitMs });
  }

  /** Returns the range of positions that can be read and restored. */
  async getHistory(): Promise<api.HistoryRange> {
    return this.#sendCall("GET", "/history");
  }

  /** Returns the schema and the row count at a position that is pinned or within the retention. */
  async describeAt(position: number): Promise<api.TenantDescription> {
    return this.#sendCall("GET", `/history/${position}`);
  }

  /** Drops a field and its values. */
  async dropField(fieldName: string): Promise<api.PositionResponse> {
    return this.#sendChange("DELETE", `/fields/${encodePathSegment("fieldName", fieldName)}`);
  }

  /** Returns the tenant's settings. */
  async getSettings(): Promise<api.TenantSettings> {
    return this.#sendCall("GET", "/settings");
  }

  /** Changes the settings that `update` names; `null` restores a default. Quotas need `admin` on all tenants. */
  async putSettings(update: api.SettingsUpdate): Promise<api.TenantSettings> {
    return this.#sendChange("PUT", "/settings", { body: encodeJson(update) });
  }

  /** Returns the tenant's size, and its commits and queries so far. */
  async getUsage(): Promise<api.TenantUsage> {
    return this.#sendCall("GET", "/usage");
  }

  /** Commits `transaction`. After an `UnknownOutcomeError`, commit it again or call `resolve`. */
  async commit(transaction: Transaction): Promise<api.CommitResponse> {
    const records = transactionRecords.get(transaction) ?? new Map<string, PendingRequests>();
    const pendingRequests = records.get(this.name) ?? this.#session.pendingRequests;
    transactionRecords.set(transaction, records.set(this.name, pendingRequests));
    // A filter or a load ticket can make a commit take seconds, for which its whole batch would wait.
    const batchTenant = transaction.hasFilter || transaction.generation?.load_ticket ? undefined : this.name;
    const call = this.#createCall("POST", "/commit", { requestId: transaction.requestId, batchTenant });
    return this.#changes.sendWithIncarnation(call, transaction.requestId, pendingRequests, transaction);
  }

  /** Upserts any number of rows in parallel commits. Throws `LoadError`. */
  async load(rows: Records, options: LoadOptions = {}): Promise<LoadProgress> {
    const { edges = [] } = checkOptions(options, LOAD_OPTIONS);
    if (Symbol.asyncIterator in edges) {
      throw new TypeError("`edges` is an async iterable, which could lose records while it waits; pass it to loadEdges");
    }
    return startSource(rows, (startedRows) => this.#loadRecords(startedRows, edges, options));
  }

  /** Upserts any number of edges in parallel commits. It starts an asynchronous source at once. Throws `LoadError`. */
  async loadEdges(edges: Records, options: LoadEdgesOptions = {}): Promise<LoadProgress> {
    checkOptions(options, LOAD_EDGES_OPTIONS);
    return startSource(edges, (startedEdges) => this.#loadRecords([], startedEdges, options));
  }

  /** Decides `requestId`: unless it has committed, it is aborted and can never commit. */
  async resolve(requestId: string): Promise<api.RequestStatus> {
    return this.#askRequestTenant(requestId, (tenant) => {
      const call = tenant.#createCall("POST", "/resolve", { body: encodeJson({ request_id: requestId }), requestId });
      return tenant.#changes.sendWithIncarnation(call, requestId, tenant.#session.pendingRequests);
    });
  }

  /** Looks up `requestId` without deciding it. */
  async getRequestStatus(requestId: string): Promise<api.RequestStatus> {
    return this.#askRequestTenant(requestId, (tenant) => {
      const incarnation = tenant.#session.pendingRequests.get(requestId);
      const getHeaders = (): Record<string, string> => (incarnation ? { "lantern-incarnation": `${incarnation}` } : {});
      return tenant.#sendCall("GET", `/requests/${encodePathSegment("requestId", requestId)}`, { getHeaders });
    });
  }

  /** Runs `queries` at one position: the tracked one or a later one, unless `options` say otherwise. */
  async query<const Queries extends readonly api.Query[]>(
    queries: Queries,
    queryOptions: api.QueryOptions = {},
  ): Promise<api.QueryResponse<Queries>> {
    checkOptionsObject(queryOptions);
    const { linearizable, ...options } = queryOptions;
    rejectMissingRestrictions({ ...options, queries });
    if ((options.at_position ?? options.at_time) === undefined && !linearizable) {
      options.min_position = Math.max(options.min_position ?? 0, this.position);
    }
    const minTimeoutMs = options.timeout_ms ? options.timeout_ms + QUERY_TIMEOUT_MARGIN_MS : 0;
    return this.#sendCall("POST", "/query", {
      body: encodeJson({ ...options, queries: queries.map(encodeQueryVector) }),
      timeoutMs: Math.max(this.#client.timeoutMs, minTimeoutMs),
      isQuery: true,
      getHeaders: () => ({ "lantern-clock": this.#router.clockSamples.formatHeader(this.#session.ownerId) }),
    });
  }

  /** Yields the pages of `query`, all at the position of the first. */
  async *queryPages<const Q extends api.ScanQuery | api.EdgesQuery | api.AggregateQuery>(
    query: Q,
    options: api.QueryOptions = {},
  ): AsyncGenerator<api.QueryResult<Q> & { stale?: boolean }, void> {
    checkOptionsObject(query);
    let cursor = query.cursor;
    do {
      const { results, stale } = await this.query<[Q]>([{ ...query, cursor }], options);
      const [page] = results;
      cursor = page.next_cursor;
      yield { ...page, ...(stale && { stale }) };
    } while (cursor);
  }

  /** Writes the memtable to the bucket. */
  async checkpoint(): Promise<api.PositionResponse> {
    return this.#runMaintenance("/checkpoint");
  }

  /**
   * Merges all runs, which removes deleted and overwritten data once all of `retained_by` have ended. `purge` also
   * erases the history and the pins.
   */
  async compact(options: PurgeOptions = {}): Promise<api.CompactResponse> {
    const { purge = false } = checkOptions(options, PURGE_OPTIONS);
    const timeoutMs = this.#client.maintenanceTimeoutMs;
    const body = encodeJson({ request_id: generateRequestId(), purge });
    return purge ? this.#sendChange("POST", "/compact", { body, timeoutMs }) : this.#runMaintenance("/compact", body);
  }

  /** Loads the tenant into its owner's cache. */
  async warm(): Promise<api.PositionResponse> {
    return this.#runMaintenance("/warm");
  }

  /** Pins the current position for `at_position` reads. */
  async createPin(ttlSeconds = 3600, pinId?: string): Promise<api.Pin> {
    return this.#putPin(pinId === undefined ? "/pins/" : formatPinPath(pinId), ttlSeconds, pinId === undefined);
  }

  async #putPin(path: string, ttlSeconds: number, needsPinUuid: boolean): Promise<api.Pin> {
    const body = encodeJson({ ttl_seconds: ttlSeconds });
    const timeoutMs = this.#client.maintenanceTimeoutMs;
    return this.#sendChange<api.Pin>("PUT", path, { body, timeoutMs, needsPinUuid });
  }

  /** Makes a pin last at least `ttlSeconds` from now. Fails with `snapshot_expired` if it is gone. */
  async renewPin(pinId: string, ttlSeconds = 3600): Promise<api.Pin> {
    const body = encodeJson({ ttl_seconds: ttlSeconds });
    return this.#sendChange<api.Pin>("POST", `${formatPinPath(pinId)}/renew`, { body });
  }

  /** Removes a pin, if it exists. */
  async deletePin(pinId: string): Promise<{ id: string }> {
    const reply = await this.#sendChange<{ id: string }>("DELETE", formatPinPath(pinId));
    removeSnapshotPin(this.#session, pinId);
    return reply;
  }

  /** Like `createPin` with a new id. Pass the `id` of the result to `unpinSnapshot`. */
  async pinSnapshot(ttlSeconds = 3600): Promise<api.Pin> {
    const pin = await this.#putPin("/pins/_snapshot_", ttlSeconds, true);
    addSnapshotPin(this.#session, pin.position, pin.id);
    return pin;
  }

  /** Lists the pinned snapshots. */
  async listSnapshots(): Promise<{ snapshots: api.PinnedSnapshot[] }> {
    return this.#sendCall("GET", "/snapshots");
  }

  /** Removes the pin `pinId`. Only an id tells apart two pins at one position. */
  unpinSnapshot(pinId: string): Promise<{ id: string }>;
  /** Undoes this client's only `pinSnapshot` at `position`. It fails if there are several. */
  unpinSnapshot(position: number): Promise<api.PositionResponse>;
  async unpinSnapshot(position: string | number): Promise<{ id: string } | api.PositionResponse> {
    if (typeof position === "string") return this.deletePin(position);
    const pinId = findSnapshotPin(this.#session, position);
    if (pinId !== undefined) await this.deletePin(pinId);
    return { position };
  }

  async #loadRecords(rows: Records, edges: Records, options: LoadOptions): Promise<LoadProgress> {
    const generation = await this.#sendCall<TenantGeneration>("GET", "/incarnation");
    this.#session.incarnation = generation.incarnation;
    return runLoad(new LoadCommits(this, this.#router.listUrls(), generation), rows, edges, options);
  }

  /** Calls `getStatus` with the tenant that decides `requestId`, which for a copy is its target. */
  async #askRequestTenant(
    requestId: string,
    getStatus: (tenant: Tenant) => Promise<api.RequestStatus>,
  ): Promise<api.RequestStatus> {
    const knownTarget = !this.#session.pendingRequests.has(requestId) && this.#session.copyTargets?.get(requestId);
    return getStatus(knownTarget ? this.#client.getTenant(knownTarget) : this).catch((error: unknown) => {
      const target = error instanceof LanternError && error.details.copy_target;
      if (typeof target !== "string") throw error;
      return getStatus(this.#client.getTenant(target));
    });
  }

  /** Sends a request that replaces the state of this tenant. With `sourcePath`, it is a copy of that tenant. */
  #sendRestore<T>(options: api.RestoreOptions & { target?: string }, sourcePath?: string): Promise<T> {
    const path = sourcePath ? `${sourcePath}/copy` : `${this.#path}/restore`;
    const { requestId = generateRequestId(), ...request } = options;
    const body = encodeJson({ request_id: requestId, ...request });
    const call = this.#createCall("POST", "", { path, body, requestId, timeoutMs: this.#client.maintenanceTimeoutMs });
    return this.#changes.sendWithGeneration(call, "next_incarnation", sourcePath);
  }

  #runMaintenance<T>(path: string, body?: string): Promise<T> {
    return this.#sendCall("POST", path, { body, timeoutMs: this.#client.maintenanceTimeoutMs });
  }

  #sendCall<T>(method: Call["method"], path: string, overrides: Partial<Call> = {}): Promise<T> {
    return this.#router.sendCall(this.#createCall(method, path, overrides));
  }

  #sendChange<T>(method: Call["method"], path: string, overrides: Partial<Call> = {}): Promise<T> {
    return this.#changes.sendWithGeneration(this.#createCall(method, path, overrides));
  }

  #createCall(method: Call["method"], path: string, overrides: Partial<Call>): Call {
    const { timeoutMs = this.#client.timeoutMs } = overrides;
    // A node does not apply its own timeout to the calls that have a longer one here.
    return { method, path: this.#path + path, timeoutMs, session: this.#session, ...overrides };
  }
}

limitArgumentCounts(Tenant.prototype, {
  ...{ observePosition: 1, putSchema: 1, describe: 0, delete: 1, restore: 1, copy: 2, getChanges: 2, getHistory: 0 },
  ...{ describeAt: 1, dropField: 1, getSettings: 0, putSettings: 1, getUsage: 0, commit: 1, load: 2, loadEdges: 2 },
  ...{ resolve: 1, getRequestStatus: 1, query: 2, queryPages: 2, checkpoint: 0, compact: 1, warm: 0 },
  ...{ createPin: 2, renewPin: 2, deletePin: 1, pinSnapshot: 1, listSnapshots: 0, unpinSnapshot: 1 },
});
