/**
 * Combines concurrent commits into one `POST /v1/commits`, which saves each the CPU time of an HTTP request.
 *
 * A batch replaces only the transport of one attempt. Each commit gets the reply that it would have had alone, and
 * keeps its own retries and outcome. No commit waits for others to arrive: a batch is sent at the end of the event
 * loop's iteration. A node answers a batch when its slowest commit has ended, so a batch has only small commits without
 * filters, for tenants that last had the same owner.
 *
 * A commit that finds no other is sent alone. So are those of a batch that a node of an earlier release or a proxy
 * rejects.
 */

import { type ConnectionPool, type Reply, type Request, TransportError } from "./connections.js";
import { decodeJson, encodeJson } from "./encoding.js";

const BATCH_PATH = "/v1/commits";
const MAX_BATCH_COMMIT_COUNT = 1000;
/** nginx accepts bodies of 1 MiB by default. */
const MAX_BATCH_BYTES = 512 << 10;
/** The request of a larger commit costs little next to its body. */
const MAX_BATCHED_COMMIT_BYTES = 64 << 10;
/** After a URL has rejected a batch, commits to it are sent alone for this long. */
const REJECTION_MS = 60_000;
const KEYS_BY_HEADER = [
  ["lantern-incarnation", "incarnation"],
  ["lantern-drop-generation", "drop_generation"],
] as const;

/** One attempt of a commit, as it would be sent alone. */
export interface CommitAttempt {
  tenant: string;
  /** The `Lantern-Owner` of the tenant's last reply, if that was a success. */
  ownerUrl: string | undefined;
  request: Request & { body: Buffer };
  timeoutMs: number;
}

interface Batch {
  attempts: (CommitAttempt & { resolve: (reply: Reply | Promise<Reply>) => void; reject: (error: unknown) => void })[];
  byteCount: number;
}

function createBatchRequest({ attempts }: Batch): Request {
  const parts: Buffer[] = [];
  for (const { tenant, request } of attempts) {
    let prefix = `${parts.length === 0 ? '{"commits":[' : ","}{"tenant":${encodeJson(tenant)},`;
    for (const [name, key] of KEYS_BY_HEADER) if (name in request.headers) prefix += `"${key}":${request.headers[name]},`;
    parts.push(Buffer.from(prefix), request.body.subarray(1));
  }
  const entries = Object.entries(attempts[0]?.request.headers ?? {});
  const headers = Object.fromEntries(entries.filter(([name]) => !KEYS_BY_HEADER.some(([other]) => other === name)));
  const recordProbeStatus = (status: number): void => attempts.forEach(({ request }) => request.recordProbeStatus?.(status));
  const recordHedge = (): void => attempts.forEach(({ request }) => request.recordHedge?.());
  const body = Buffer.concat([...parts, Buffer.from("]}")]);
  return { method: "POST", path: BATCH_PATH, headers, body, recordProbeStatus, recordHedge };
}

/** Returns the reply of each commit, or `undefined` if `reply` does not have the results of the batch. */
function splitReply(reply: Reply, commitCount: number): Reply[] | undefined {
  try {
    const { results, statuses, owners } = decodeJson(reply.body) as { results: unknown[]; statuses: number[]; owners: unknown[] };
    if (![results, statuses, owners].every((column) => column.length === commitCount)) return undefined;
    return statuses.map((status, index) => {
      const headers = {
        "lantern-database": reply.headers["lantern-database"],
        "lantern-trace-id": reply.headers["lantern-trace-id"],
        "lantern-owner": (owners[index] as string | null) ?? undefined,
        "retry-after": status === 429 || status === 503 ? "1" : undefined,
      };
      return { status, headers, body: encodeJson(results[index]) };
    });
  } catch {
    return undefined;
  }
}

export class CommitBatcher {
  readonly #openBatches = new Map<string, Batch>();
  readonly #rejectionEndTimes = new Map<string, number>();

  constructor(readonly pool: ConnectionPool) {}

  /** Makes one attempt, in a batch if there are others. Throws `TransportError` if it gets no reply. */
  sendCommit(url: string, attempt: CommitAttempt): Promise<Reply> {
    const [{ tenant, ownerUrl, request, timeoutMs }, now] = [attempt, performance.now()];
    if (request.body.length > MAX_BATCHED_COMMIT_BYTES || (this.#rejectionEndTimes.get(url) ?? 0) > now) {
      return this.pool.sendRequest(url, request, timeoutMs);
    }
    // A batch has the shortest timeout of its commits, which differ by less than a second.
    const { authorization, "lantern-database": databaseId } = request.headers;
    const key = `${url} ${ownerUrl || tenant} ${databaseId} ${Math.ceil(timeoutMs / 1000)} ${authorization}`;
    const batch = this.#ensureBatch(url, key, request.body.length);
    batch.byteCount += request.body.length;
    return new Promise((resolve, reject) => batch.attempts.push({ tenant, ownerUrl, request, timeoutMs, resolve, reject }));
  }

  /** Returns the open batch of `key` if that has space for `byteCount`, or else a new one. */
  #ensureBatch(url: string, key: string, byteCount: number): Batch {
    const openBatch = this.#openBatches.get(key);
    if (openBatch && openBatch.attempts.length < MAX_BATCH_COMMIT_COUNT && openBatch.byteCount + byteCount <= MAX_BATCH_BYTES) {
      return openBatch;
    }
    const batch: Batch = { attempts: [], byteCount: 0 };
    this.#openBatches.set(key, batch);
    setImmediate(() => {
      if (this.#openBatches.get(key) === batch) this.#openBatches.delete(key);
      this.#sendBatch(url, batch).catch((error: unknown) => batch.attempts.forEach(({ reject }) => reject(error)));
    });
    return batch;
  }

  async #sendBatch(url: string, batch: Batch): Promise<void> {
    const [{ attempts }, startTime] = [batch, performance.now()];
    if (attempts.length === 1) {
      return attempts.forEach(({ request, timeoutMs, resolve }) => resolve(this.pool.sendRequest(url, request, timeoutMs)));
    }
    const batchTimeoutMs = Math.min(...attempts.map(({ timeoutMs }) => timeoutMs));
    const reply = await this.pool.sendRequest(url, createBatchRequest(batch), batchTimeoutMs);
    if (reply.status < 300 || reply.status >= 500 || [401, 408, 429].includes(reply.status)) {
      const replies = splitReply(reply, attempts.length);
      return attempts.forEach(({ resolve }, index) => resolve(replies?.[index] ?? reply));
    }
    this.#rejectionEndTimes.set(url, performance.now() + REJECTION_MS);
    for (const { request, timeoutMs, resolve, reject } of attempts) {
      const remainingMs = Math.max(1, startTime + timeoutMs - performance.now());
      // A proxy may have sent the batch to another node first.
      const rejectAsSent = (error: unknown): void =>
        reject(error instanceof TransportError ? new TransportError(error.cause as Error, true) : error);
      this.pool.sendRequest(url, request, remainingMs).then(resolve, rejectAsSent);
    }
  }
}
