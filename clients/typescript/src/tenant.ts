/** The calls under `/v1/tenants/{tenant}`. */

import type { Client } from "./client.js";
import { encodeJson } from "./encoding.js";
import type { Call, Router, TenantSession } from "./routing.js";
import type { Transaction } from "./transaction.js";
import type * as api from "./types.js";

function encodePathSegment(parameterName: string, value: string): string {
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

  /** @internal */
  constructor(name: string, client: Client, router: Router, session: TenantSession) {
    this.name = name;
    this.#client = client;
    this.#router = router;
    this.#session = session;
    this.#path = `/v1/tenants/${encodePathSegment("name", name)}`;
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
    return this.#sendCall("PUT", "", { body: encodeJson(schema) });
  }

  /** Returns the tenant's schema, position, epoch, owner and row count. */
  async describe(): Promise<api.TenantDescription> {
    return this.#sendCall("GET", "");
  }

  /** Deletes the tenant and all of its data. */
  async delete(): Promise<api.PositionResponse> {
    return this.#sendCall("DELETE", "");
  }

  /** Drops a field and its values. */
  async dropField(fieldName: string): Promise<api.PositionResponse> {
    return this.#sendCall("DELETE", `/fields/${encodePathSegment("fieldName", fieldName)}`);
  }

  /** Commits `transaction`. After an `UnknownOutcomeError`, commit it again or call `resolve`. */
  async commit(transaction: Transaction): Promise<api.CommitResponse> {
    return this.#sendCall("POST", "/commit", { body: transaction.encode(), requestId: transaction.requestId });
  }

  /** Decides `requestId`: unless it has committed, it is aborted and can never commit. */
  async resolve(requestId: string): Promise<api.RequestStatus> {
    return this.#sendCall("POST", "/resolve", { body: encodeJson({ request_id: requestId }) });
  }

  /** Looks up `requestId` without deciding it. */
  async getRequestStatus(requestId: string): Promise<api.RequestStatus> {
    return this.#sendCall("GET", `/requests/${encodePathSegment("requestId", requestId)}`);
  }

  /** Runs `queries` at one position: the tracked one or a later one, unless `options` say otherwise. */
  async query<const Queries extends readonly api.Query[]>(
    queries: Queries,
    { linearizable, ...options }: api.QueryOptions = {},
  ): Promise<api.QueryResponse<Queries>> {
    if (options.at_position === undefined && !linearizable) {
      options.min_position = Math.max(options.min_position ?? 0, this.position);
    }
    const timeoutMs = Math.max(this.#client.timeoutMs, options.timeout_ms ?? 0);
    return this.#sendCall("POST", "/query", { body: encodeJson({ ...options, queries }), timeoutMs });
  }

  /** Yields the pages of `query`, all at the position of the first. */
  async *queryPages<const Q extends api.ScanQuery | api.EdgesQuery>(
    query: Q,
    options: api.QueryOptions = {},
  ): AsyncGenerator<api.QueryResult<Q>, void> {
    let cursor = query.cursor;
    do {
      const [page] = (await this.query<[Q]>([{ ...query, cursor }], options)).results;
      cursor = page.next_cursor;
      yield page;
    } while (cursor);
  }

  /** Writes the memtable to the bucket. */
  async checkpoint(): Promise<api.PositionResponse> {
    return this.#runMaintenance("/checkpoint");
  }

  /** Merges all runs, which removes deleted and overwritten data from the bucket. */
  async compact(): Promise<api.PositionResponse> {
    return this.#runMaintenance("/compact");
  }

  /** Loads the tenant into its owner's cache. */
  async warm(): Promise<api.PositionResponse> {
    return this.#runMaintenance("/warm");
  }

  /** Pins the current position for `at_position` reads. */
  async pinSnapshot(ttlSeconds = 3600): Promise<api.PinnedSnapshot> {
    return this.#runMaintenance("/snapshots", encodeJson({ ttl_seconds: ttlSeconds }));
  }

  /** Lists the pinned snapshots. */
  async listSnapshots(): Promise<{ snapshots: api.PinnedSnapshot[] }> {
    return this.#sendCall("GET", "/snapshots");
  }

  /** Unpins the snapshot at `position`. */
  async unpinSnapshot(position: number): Promise<api.PositionResponse> {
    // The reply repeats `position`, which the tenant may never have reached.
    return this.#sendCall("DELETE", `/snapshots/${position}`, { session: undefined });
  }

  #runMaintenance<T>(path: string, body?: string): Promise<T> {
    return this.#sendCall("POST", path, { body, timeoutMs: this.#client.maintenanceTimeoutMs });
  }

  #sendCall<T>(method: Call["method"], path: string, overrides: Partial<Call> = {}): Promise<T> {
    const call = { method, path: this.#path + path, timeoutMs: this.#client.timeoutMs, session: this.#session };
    return this.#router.sendCall({ ...call, ...overrides });
  }
}
