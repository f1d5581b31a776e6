/** The client of one cluster. */

import { ConnectionPool } from "./connections.js";
import { encodeJson, encodeQueryVector, rejectMissingRestrictions } from "./encoding.js";
import { checkOptions, checkOptionsObject, limitArgumentCounts, type OptionTypes } from "./options.js";
import { Router } from "./routing.js";
import type { TenantSession } from "./sessions.js";
import { QUERY_TIMEOUT_MARGIN_MS, Tenant } from "./tenant.js";
import type { MultiTenantOptions, MultiTenantResponse, SearchedTenant, SearchQuery, TenantList } from "./types.js";

export interface ClientOptions {
  /** The bearer token. */
  token?: string;
  /** PEM certificates to trust in addition to those bundled with Node.js. */
  caCertificates?: string;
  /** The time for a call and its retries. The default is 30 s. */
  timeoutMs?: number;
  /** The same for `checkpoint`, `compact`, `warm` and `pinSnapshot`. The default is one hour. */
  maintenanceTimeoutMs?: number;
  /**
   * Sends a tenant's requests to the node named by `Lantern-Owner`, which saves a hop. It is off by default because
   * the nodes' own URLs can be unreachable behind a load balancer; turn it on if the client reaches every node
   * directly (journal/client-libraries.md).
   */
  followOwner?: boolean;
}

const CLIENT_OPTIONS: OptionTypes<ClientOptions> = {
  token: ["string"],
  caCertificates: ["string", "object", "null"],
  timeoutMs: ["number", "null"],
  maintenanceTimeoutMs: ["number", "null"],
  followOwner: ["boolean", "null"],
};

export class Client {
  timeoutMs: number;
  maintenanceTimeoutMs: number;
  readonly #router: Router;
  readonly #sessions = new Map<string, TenantSession>();

  /** `urls` are base URLs of nodes or load balancers. A failed attempt moves on to the next one. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    checkOptions(options, CLIENT_OPTIONS);
    this.timeoutMs = options.timeoutMs ?? 30_000;
    this.maintenanceTimeoutMs = options.maintenanceTimeoutMs ?? 3_600_000;
    const pool = new ConnectionPool(options.caCertificates);
    this.#router = new Router(pool, [urls].flat(), options.followOwner ?? false, () => this.timeoutMs);
    if (options.token !== undefined) this.setToken(options.token);
  }

  /** Replaces the bearer token, for example before it expires. */
  setToken(token: string): void {
    if (/[^ -~]/.test(token.trim())) throw new TypeError("token has a character that is not printable ASCII");
    this.#router.headers.authorization = `Bearer ${token.trim()}`;
  }

  /** Returns the handle of a tenant, without a request. */
  getTenant(name: string): Tenant {
    const session = this.#sessions.get(name) ?? { position: 0, pendingRequests: new Map<string, number>() };
    this.#sessions.set(name, session);
    return new Tenant(name, this, this.#router, session);
  }

  /** Returns one page of the tenant names that the token covers. */
  listTenants(cursor?: string): Promise<TenantList> {
    const path = cursor ? `/v1/tenants?cursor=${encodeURIComponent(cursor)}` : "/v1/tenants";
    return this.#router.sendCall({ method: "GET", path, timeoutMs: this.timeoutMs });
  }

  /** Ranks the rows of up to 16 `tenants` together. Each is read at its tracked position or a later one. */
  async queryTenants<const Searches extends readonly SearchQuery[]>(
    tenants: readonly (string | SearchedTenant)[],
    searches: Searches,
    queryOptions: MultiTenantOptions = {},
  ): Promise<MultiTenantResponse<Searches>> {
    [queryOptions, ...tenants.filter((entry) => typeof entry !== "string")].forEach(checkOptionsObject);
    const { linearizable, ...options } = queryOptions;
    const entries = tenants.map((entry): SearchedTenant => (typeof entry === "string" ? { name: entry } : { ...entry }));
    [{ ...options, queries: searches }, ...entries].forEach(rejectMissingRestrictions);
    for (const entry of linearizable ? [] : entries) {
      entry.min_position = Math.max(entry.min_position ?? 0, this.getTenant(entry.name).position);
    }
    const reply = await this.#router.sendCall<MultiTenantResponse<Searches>>({
      method: "POST",
      path: "/v1/query",
      body: encodeJson({ ...options, tenants: entries, queries: searches.map(encodeQueryVector) }),
      timeoutMs: Math.max(this.timeoutMs, options.timeout_ms ? options.timeout_ms + QUERY_TIMEOUT_MARGIN_MS : 0),
      isQuery: true,
      getHeaders: () => ({ "lantern-clock": this.#router.clockSamples.formatHeader() }),
    });
    for (const [name, position] of Object.entries(reply.positions)) this.getTenant(name).observePosition(position);
    return reply;
  }

  /** Returns the nodes, the busiest tenants and the recent takeovers. */
  getClusterStatus(): Promise<Record<string, unknown>> {
    return this.#router.sendCall({ method: "GET", path: "/v1/cluster", timeoutMs: this.timeoutMs });
  }

  /** Suspends the evictions of nodes with a partial failure for `durationSeconds`. 0 resumes them. */
  suspendEvictions(durationSeconds: number): Promise<{ suspended_until_ms: number | null }> {
    const body = encodeJson({ duration_seconds: durationSeconds });
    return this.#router.sendCall({ method: "POST", path: "/v1/cluster/eviction-suspension", body, timeoutMs: this.timeoutMs });
  }

  /** Closes the connections. Idle ones do not keep the process alive, so this call is optional. */
  close(): void {
    this.#router.pool.close();
  }
}

// `close` can be the listener of any event.
limitArgumentCounts(Client.prototype, { setToken: 1, getTenant: 1, listTenants: 1, queryTenants: 3, getClusterStatus: 0, suspendEvictions: 1, close: Infinity });
