/** Routing, retries and error classification. */

import { setTimeout as sleep } from "node:timers/promises";

import { CommitBatcher } from "./batches.js";
import { type ConnectionPool, type Reply, type Request, TimeoutError, TransportError } from "./connections.js";
import { decodeJson, describeFailedOperation } from "./encoding.js";
import { AbortedError, type ErrorContext, type ErrorDetails, RefusedError, UnknownOutcomeError } from "./errors.js";
import { drawOverloadBackoffMs, RetryBudgets } from "./retry-budget.js";
import { ClockSamples, type TenantSession } from "./sessions.js";

const INITIAL_BACKOFF_MS = 25;
const MAX_BACKOFF_MS = 1000;
/** Failover skips a URL for this long after it gave no reply, unless all the others gave none either. */
const URL_EXCLUSION_MS = 10_000;
/** An attempt that has lasted this long has had a probe answered, even by a proxy that does not route `/healthz`. */
const REACHABLE_ATTEMPT_MS = 10_000;
export const MAX_REQUEST_BYTES = 32 << 20;
const ERROR_CLASSES = { refused: RefusedError, aborted: AbortedError, unknown: UnknownOutcomeError };

/** One API call, which may take several attempts. */
export interface Call {
  method: "GET" | "PUT" | "POST" | "DELETE";
  path: string;
  /** Whether `path` still lacks the UUIDv7 of a new pin id, which takes its time from the lookup. */
  needsPinUuid?: boolean;
  timeoutMs: number;
  /** The time for which the call asks the node to hold its reply. */
  waitMs?: number;
  body?: string | Buffer;
  session?: TenantSession;
  requestId?: string;
  /** The tenant of a commit that may share a batch. */
  batchTenant?: string;
  /** Whether a `POST` writes nothing, so that its outcome is never unknown. */
  isQuery?: boolean;
  /** Whether an earlier call with this request id may have taken effect. */
  hasUnknownAttempt?: boolean;
  /** Precedes each attempt. Returns its body, unless that is `body`. */
  prepareAttempt?: (followsUnknownAttempt: boolean) => Promise<Buffer | undefined>;
  /** Returns the conditional headers of the next attempt. */
  getHeaders?: () => Record<string, string>;
  /** Adjusts the `outcome` and `retryable` of an error reply. */
  reviseError?: (details: ErrorDetails, durationMs: number, followsUnknownAttempt: boolean) => ErrorDetails;
}

interface AttemptFailure extends ErrorContext {
  details: ErrorDetails;
  retryAfterMs?: number;
  /** Whether the reply is the owner's. */
  namesOwner?: boolean;
}

/** Returns `text` without a trailing slash, or `undefined` if it is not an HTTP base URL. */
function normalizeUrl(text: string): string | undefined {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !["http:", "https:"].includes(url.protocol) || url.search || url.hash || url.username) return undefined;
  return url.href.replace(/\/+$/, "");
}

/** Returns the body of `reply`. Returns `undefined` unless it is a result or an error of Lantern. */
function decodeReply(reply: Reply): { error?: ErrorDetails; position?: number } | undefined {
  let body: unknown;
  try {
    body = decodeJson(reply.body);
  } catch {
    body = undefined;
  }
  if (typeof body === "object" && body !== null) {
    const { error } = body as { error?: ErrorDetails };
    if (error ? Object.hasOwn(ERROR_CLASSES, error.outcome) : reply.status >= 200 && reply.status < 300) return body;
  }
  return undefined;
}

/** Tells the result of a write, a query or a lookup from a gateway's page with status 200. */
function isValidResult(method: string, path: string, result: object): boolean {
  const route = path.split("/")[4] ?? "";
  if (method === "GET") return !["incarnation", "generation"].includes(route) || "incarnation" in result;
  if (method === "DELETE" && route === "pins") return "id" in result;
  if (route === "settings") return "quotas" in result;
  if (path === "/v1/cluster/eviction-suspension") return "suspended_until_ms" in result;
  if (path === "/v1/query") return "positions" in result;
  return (route === "resolve" ? "outcome" : "position") in result;
}

function createTransportFailure(url: string, error: TransportError, retryable = true): AttemptFailure {
  const message = `no valid reply from ${url}: ${error.message}`;
  const outcome = error.wasSent ? "unknown" : "refused";
  return { details: { code: "transport", message, outcome, retryable }, cause: error.cause };
}

function createProxyFailure(url: string, status: number, body: Buffer): AttemptFailure {
  if (status === 413) {
    const message =
      `the proxy at ${url} refused a request body of ${body.length} bytes with status 413; ` +
      "raise its limit, which is client_max_body_size in nginx";
    return { details: { code: "limit_exceeded", message, outcome: "refused", retryable: false } };
  }
  const error = new TransportError(new Error(`status ${status} with a body that is not Lantern's`), true);
  // A proxy would repeat a redirect, and its rejection of a malformed request or of missing credentials.
  return createTransportFailure(url, error, status < 300 || status > 403);
}

/** Returns the body of the next attempt. Failing to send one says nothing about an earlier attempt. */
async function prepareBody(call: Call, hasUnknownAttempt: boolean): Promise<Buffer> {
  const [outcome, { requestId }] = [hasUnknownAttempt ? "unknown" : "refused", call] as const;
  const preparedBody = await call.prepareAttempt?.(hasUnknownAttempt).catch((error: unknown) => {
    if (!(error instanceof RefusedError)) throw error;
    const { details, traceId, cause } = error;
    throw new ERROR_CLASSES[outcome]({ ...details, outcome }, { requestId, traceId, cause });
  });
  const body = preparedBody ?? (Buffer.isBuffer(call.body) ? call.body : Buffer.from(call.body ?? ""));
  if (body.length > MAX_REQUEST_BYTES) {
    const message = `the request body has ${body.length} bytes, and the limit is ${MAX_REQUEST_BYTES}`;
    throw new ERROR_CLASSES[outcome]({ code: "limit_exceeded", message, outcome, retryable: false }, { requestId });
  }
  return body;
}

export class Router {
  readonly headers: Record<string, string> = { "content-type": "application/json" };
  readonly clockSamples = new ClockSamples();
  readonly #exclusionEnds = new Map<string, number>();
  /** Those of the calls that belong to no single tenant. */
  readonly #retryBudgets = new RetryBudgets();
  readonly #urls: string[];
  readonly #batcher: CommitBatcher;
  #urlIndex: number;

  constructor(
    readonly pool: ConnectionPool,
    urls: readonly string[],
    readonly followsOwner: boolean,
    /** Returns the limit for a lookup, and for the time without a reachable node, also if the call may take longer. */
    readonly getClientTimeoutMs: () => number,
  ) {
    if (urls.length === 0) throw new TypeError("urls is empty");
    this.#urls = urls.map((text) => {
      const url = normalizeUrl(text);
      if (!url) throw new TypeError(`urls contains "${text}", expected http://HOST[:PORT] or https://HOST[:PORT]`);
      return url;
    });
    this.#batcher = new CommitBatcher(pool);
    this.#urlIndex = Math.floor(Math.random() * urls.length);
  }

  listUrls(): readonly string[] {
    return this.#urls;
  }

  /** Sends `call` until a final reply arrives or `deadline` has passed. */
  async sendCall<T>(call: Call, deadline = performance.now() + call.timeoutMs): Promise<T> {
    const { session, requestId } = call;
    const isRead = call.method === "GET" || call.isQuery;
    let hasUnknownAttempt = call.hasUnknownAttempt ?? false;
    const retryBudgets = session ? (session.retryBudgets ??= new RetryBudgets()) : this.#retryBudgets;
    const retryBudget = isRead ? retryBudgets.reads : retryBudgets.writes;
    let refusalCount = 0;
    let failure: AttemptFailure | undefined;
    let unreachableDeadline = performance.now() + this.getClientTimeoutMs();
    for (let backoffMs = INITIAL_BACKOFF_MS; ; backoffMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs)) {
      const attemptBody = await prepareBody(call, hasUnknownAttempt);
      let owner = session?.followedOwner;
      if (owner && (this.#exclusionEnds.get(owner.url) ?? 0) > performance.now()) owner = undefined;
      const url = owner?.url ?? (this.#urls[this.#urlIndex] as string);
      const sendTime = performance.now();
      const timeoutMs = Math.max(1, deadline - sendTime);
      let hasReachedNode = false;
      const recordProbeStatus = (status: number): void => {
        // A proxy without a reachable node answers a probe with a 5xx `status`.
        hasReachedNode ||= status < 500;
      };
      const recordHedge = (): void => void (hasUnknownAttempt ||= !isRead);
      const observers = { recordProbeStatus, recordHedge };
      const attempt = await this.#sendAttempt(call, attemptBody, url, timeoutMs, observers, owner?.databaseId);
      if ("result" in attempt) {
        retryBudget.recordSuccess();
        return attempt.result as T;
      }

      const durationMs = performance.now() - sendTime;
      attempt.details = call.reviseError?.(attempt.details, durationMs, hasUnknownAttempt) ?? attempt.details;
      // `request_expired` reports on the commit that was looked up.
      if (isRead && attempt.details.code !== "request_expired") attempt.details.outcome = "refused";
      hasUnknownAttempt ||= attempt.details.outcome === "unknown";
      // A retry that the deadline interrupted says less about the cause than the attempt before it.
      const wasInterrupted = attempt.cause instanceof TimeoutError;
      if (!failure || !wasInterrupted) failure = attempt;
      const { details } = failure;
      // A refusal says nothing about an earlier attempt.
      if (hasUnknownAttempt && details.outcome === "refused") details.outcome = "unknown";
      const isOverloaded = attempt.details.code === "overloaded";
      // Every URL leads to the owner, so an overload keeps the route unless another node has refused the attempt.
      if (details.retryable && !(isOverloaded && (attempt.namesOwner || owner))) {
        if (session) session.followedOwner = session.ownerUrl = undefined;
        this.#leaveUrl(url, attempt.details.code !== "transport");
      }
      const retryAfterMs = attempt.retryAfterMs ?? 0;
      let delayMs = retryAfterMs + backoffMs * Math.random();
      if (isOverloaded) delayMs = Math.max(delayMs, drawOverloadBackoffMs(retryAfterMs, refusalCount++, deadline));
      const isReachable = attempt.details.code !== "transport" || hasReachedNode || durationMs >= REACHABLE_ATTEMPT_MS;
      const retryDeadline = isReachable ? deadline : Math.min(deadline, unreachableDeadline);
      const mayRetry = details.retryable && !wasInterrupted && performance.now() + delayMs < retryDeadline;
      if (mayRetry) await sleep(delayMs);
      if (!mayRetry || (isOverloaded && !(await retryBudget.waitForToken(deadline)))) {
        throw new ERROR_CLASSES[details.outcome](details, { ...failure, requestId });
      }
      if (isReachable) unreachableDeadline = performance.now() + this.getClientTimeoutMs();
    }
  }

  /** Moves on to the next URL that is not excluded, after an attempt on `url` has failed. */
  #leaveUrl(url: string, hasReplied: boolean): void {
    const [urls, now] = [this.#urls, performance.now()];
    for (const [otherUrl, end] of this.#exclusionEnds) if (end <= now) this.#exclusionEnds.delete(otherUrl);
    this.#exclusionEnds.set(url, hasReplied ? 0 : now + URL_EXCLUSION_MS);
    // Concurrent failures on one URL advance the index once.
    if (url !== urls[this.#urlIndex]) return;
    const getUsableTime = (index: number): number => Math.max(now, this.#exclusionEnds.get(urls[index] as string) ?? 0);
    const indexes = urls.map((_, offset) => (this.#urlIndex + 1 + offset) % urls.length);
    this.#urlIndex = indexes.reduce((best, index) => (getUsableTime(index) < getUsableTime(best) ? index : best));
  }

  /** Records the owner that `reply` from `url` names. */
  #recordOwner(session: TenantSession, url: string, reply: Reply): void {
    session.ownerUrl = reply.headers["lantern-owner"]?.toString();
    if (!this.followsOwner) return;
    const ownerUrl = normalizeUrl(session.ownerUrl ?? "");
    const databaseId = reply.headers["lantern-database"]?.toString();
    // The token is never sent over a weaker scheme than the configured one.
    const isUsable = ownerUrl && databaseId && ownerUrl.split(":")[0] === url.split(":")[0];
    session.followedOwner = isUsable ? { url: ownerUrl, databaseId } : undefined;
  }

  async #sendAttempt(
    { method, path, waitMs, isQuery, session, batchTenant, getHeaders }: Call,
    body: Buffer,
    url: string,
    timeoutMs: number,
    observers: Pick<Request, "recordProbeStatus" | "recordHedge">,
    expectedDatabaseId: string | undefined,
  ): Promise<{ result: unknown } | AttemptFailure> {
    try {
      const [headers, sendTime] = [Object.assign({}, this.headers, getHeaders?.()), performance.now()];
      if (expectedDatabaseId) headers["lantern-database"] = expectedDatabaseId;
      const request = { method, path, body, headers, waitMs, isQuery, ...observers };
      const reply = await (batchTenant === undefined
        ? this.pool.sendRequest(url, request, timeoutMs)
        : this.#batcher.sendCommit(url, { tenant: batchTenant, ownerUrl: session?.ownerUrl, request, timeoutMs }));
      const databaseId = reply.headers["lantern-database"]?.toString();
      if (expectedDatabaseId && databaseId !== expectedDatabaseId) {
        throw new TransportError(new Error(`the server is not a node of database ${expectedDatabaseId}`), true);
      }
      const result = decodeReply(reply);
      if (!result || !(result.error || isValidResult(method, path, result))) {
        return createProxyFailure(url, reply.status, body);
      }
      if (result.error) {
        result.error.message += describeFailedOperation(result.error.message, body);
        // The commits of a batch have no header of their own.
        const retryAfterMs = 1000 * (Number(result.error.retry_after ?? reply.headers["retry-after"]) || 0);
        const namesOwner = session && Boolean(reply.headers["lantern-owner"]);
        if (namesOwner && result.error.code === "overloaded") this.#recordOwner(session, url, reply);
        return { details: result.error, traceId: reply.headers["lantern-trace-id"]?.toString(), retryAfterMs, namesOwner };
      }
      if (session) session.position = Math.max(session.position, result.position ?? 0);
      // The reply to a search of several tenants has an entry for each owner.
      for (const entry of reply.headers["lantern-clock"]?.toString().split(",") ?? []) {
        const nodeId = this.clockSamples.recordHeader(entry, sendTime);
        if (session) session.ownerId = nodeId;
      }
      if (session) this.#recordOwner(session, url, reply);
      return { result };
    } catch (error) {
      if (!(error instanceof TransportError)) throw error;
      return createTransportFailure(url, error);
    }
  }
}
