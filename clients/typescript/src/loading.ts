/** The bulk loader: groups records into transactions, and commits several at a time. */

import { setImmediate } from "node:timers/promises";

import { LanternError } from "./errors.js";
import type { LoadCommits } from "./load-commits.js";
import { rejectInheritedProperties } from "./options.js";
import { Transaction } from "./transaction.js";
import type { Fields } from "./types.js";

/** A commit waits about 0.1 s for the bucket, so eight of this size in flight carry about 160 MB/s. */
const BATCH_BYTES = 2 << 20;
const DEFAULT_CONCURRENCY = 8;
const MAX_OPERATION_COUNT = 10_000;
/** A commit that a rate quota refuses is sent again for this many times the client's timeout. */
const MAX_THROTTLED_CALL_COUNT = 30;
/** After reading a synchronous source for this long, the loader lets the sockets send and receive. */
const YIELD_INTERVAL_MS = 10;

export type Records = Iterable<Fields> | AsyncIterable<Fields>;

/** The number of leading rows, and of leading edges, that are all saved. */
export interface LoadProgress {
  readonly rowCount: number;
  readonly edgeCount: number;
}

export interface LoadEdgesOptions {
  concurrency?: number;
  onProgress?: (progress: LoadProgress) => void;
}

export interface LoadOptions extends LoadEdgesOptions {
  /** Records with `source`, `label`, `target` and any fields. An asynchronous source needs `loadEdges`. */
  edges?: Iterable<Fields>;
  /** The key of a row's id; `id` by default. */
  idField?: string;
}

/**
 * A load has stopped at the error in `cause`. Some records after those in `progress` may be saved too.
 *
 * The commits of `unresolvedRequestIds` may still take effect. The next load of this process resolves them.
 */
export class LoadError extends Error {
  override readonly name = "LoadError";

  constructor(
    cause: unknown,
    readonly progress: LoadProgress,
    readonly unresolvedRequestIds: readonly string[] = [],
  ) {
    const counts = `${progress.rowCount} rows and ${progress.edgeCount} edges`;
    const suffix = unresolvedRequestIds.length ? `; unresolved request ids: ${unresolvedRequestIds.join(", ")}` : "";
    super(`${String(cause)}; the first ${counts} are saved${suffix}`, { cause });
  }
}

function formatId(name: string, value: unknown): string {
  if (typeof value === "string" || typeof value === "bigint" || Number.isSafeInteger(value)) return String(value);
  throw new TypeError(`"${name}" must be a string or an integer, but is ${String(value)}`);
}

class Batch {
  readonly transaction = new Transaction();
  readonly keys = new Set<string>();
  rowCount = 0;
  edgeCount = 0;

  addRow(record: Fields, idField: string, vectorFields: readonly string[]): void {
    const { [idField]: value, ...fields }: Record<string, unknown> = record;
    const id = formatId(idField, value);
    for (const name of vectorFields) {
      const vector = fields[name];
      if (Array.isArray(vector) && vector.every(Number.isFinite)) fields[name] = new Float32Array(vector);
    }
    this.transaction.upsert(id, fields);
    this.keys.add(id);
    this.rowCount += 1;
  }

  addEdge({ source, label, target, ...fields }: Fields): void {
    const key = [formatId("source", source), formatId("label", label), formatId("target", target)] as const;
    this.transaction.upsertEdge(...key, fields);
    this.keys.add(key.join("\0"));
    this.edgeCount += 1;
  }

  sharesKey(other: Batch): boolean {
    for (const key of this.keys) if (other.keys.has(key)) return true;
    return false;
  }
}

/** The iterators and web streams that a failed load has closed, which would look empty to the next. */
const closedIterators = new WeakSet<Records>();

/**
 * @internal Requests the first record of an asynchronous source before `load` sends its first request, because a
 * `readline` interface discards the lines that precede its iteration.
 */
export async function startSource<T>(records: Records, load: (records: Records) => Promise<T>): Promise<T> {
  if (!(Symbol.asyncIterator in records)) return load(records);
  if (closedIterators.has(records)) throw new TypeError("a failed load has closed this source; pass a new generator or stream");
  const iterator = (async function* () {
    yield* records;
  })();
  const firstResult = iterator.next();
  // `load` reports the failure; until then it must not count as unhandled.
  firstResult.catch(() => undefined);
  async function* continueSource(): AsyncGenerator<Fields> {
    const result = await firstResult;
    if (!result.done) yield result.value;
    yield* iterator;
  }
  try {
    return await load(continueSource());
  } catch (error) {
    if ("return" in records || "getReader" in records) closedIterators.add(records);
    // A `RefusedError` would claim that the call can be repeated with the same source.
    throw error instanceof LanternError ? new LoadError(error, { rowCount: 0, edgeCount: 0 }) : error;
  } finally {
    // A source that has not produced its first record would block this.
    iterator.return().catch(() => undefined);
  }
}

async function* iterateBatches(
  rows: Records,
  edges: Records,
  vectorFields: readonly string[],
  { idField = "id" }: LoadOptions,
): AsyncGenerator<Batch> {
  let batch = new Batch();
  let yieldTime = performance.now() + YIELD_INTERVAL_MS;
  for (const [kind, records] of Object.entries({ row: rows, edge: edges })) {
    let index = 0;
    for await (const record of records) {
      try {
        // The model of an ORM has no own properties for its fields.
        const { toJSON } = record as { toJSON?: unknown };
        const fields = typeof toJSON === "function" ? (toJSON.call(record) as Fields) : record;
        rejectInheritedProperties(fields, "", kind === "row" ? [idField] : ["source", "label", "target"]);
        if (kind === "row") batch.addRow({ [idField]: record[idField], ...fields }, idField, vectorFields);
        else batch.addEdge(fields);
      } catch (cause) {
        throw new TypeError(`the ${kind} at index ${index} is invalid: ${String(cause)}`, { cause });
      }
      index += 1;
      if (performance.now() >= yieldTime) {
        await setImmediate();
        yieldTime = performance.now() + YIELD_INTERVAL_MS;
      }
      if (batch.transaction.byteCount >= BATCH_BYTES || batch.rowCount + batch.edgeCount === MAX_OPERATION_COUNT) {
        yield batch;
        batch = new Batch();
      }
    }
  }
  if (batch.keys.size > 0) yield batch;
}

/** Returns how many times a commit that ends with `error` may be sent again. */
function getRepeatCount(error: unknown): number {
  if (!(error instanceof LanternError && error.details.retryable)) return 0;
  // The other commits can saturate the link for a whole timeout, and the source can block the event loop.
  if (error.code === "transport") return 1;
  // They can also use up a rate quota. One of 0 never admits a commit.
  return "quota" in error.details && !error.details.message.endsWith(" of 0") ? MAX_THROTTLED_CALL_COUNT : 0;
}

/** @internal Batches that share a key never overlap in time, so the last record of a key wins. */
export async function runLoad(
  commits: LoadCommits,
  rows: Records,
  edges: Records,
  options: LoadOptions,
): Promise<LoadProgress> {
  let { concurrency = DEFAULT_CONCURRENCY } = options;
  if (!(concurrency >= 1)) throw new RangeError(`concurrency is ${concurrency}; it must be at least 1`);
  const vectorFields = commits.generation.vector_fields ?? [];
  const window: { batch: Batch; commit: Promise<unknown> }[] = [];
  let progress: LoadProgress = { rowCount: 0, edgeCount: 0 };
  const finishOldest = async (): Promise<void> => {
    for (const { batch, commit } of window.splice(0, 1)) {
      const repeatCommit = async (error: unknown, repeatCount = 0): Promise<void> => {
        if (repeatCount >= getRepeatCount(error)) throw error;
        concurrency = Math.max(1, Math.floor(concurrency / 2));
        await Promise.allSettled(window.map((sent) => sent.commit));
        await commits.commitTransaction(batch.transaction).catch((cause: unknown) => repeatCommit(cause, repeatCount + 1));
      };
      await commit.catch(repeatCommit);
      progress = { rowCount: progress.rowCount + batch.rowCount, edgeCount: progress.edgeCount + batch.edgeCount };
      options.onProgress?.(progress);
    }
  };
  try {
    await commits.resolveFailedLoads();
    for await (const batch of iterateBatches(rows, edges, vectorFields, options)) {
      while (window.length >= concurrency || window.some((sent) => batch.sharesKey(sent.batch))) await finishOldest();
      const commit = commits.commitTransaction(batch.transaction);
      // `finishOldest` reports the failure; until then it must not count as unhandled.
      commit.catch(() => undefined);
      window.push({ batch, commit });
      // Lets the sockets send while a synchronous source is being read.
      await setImmediate();
    }
    while (window.length > 0) await finishOldest();
    return progress;
  } catch (error) {
    await Promise.allSettled(window.map(({ commit }) => commit));
    commits.recordUnknownOutcomes();
    // A deletion, a restore or a field drop may have removed the data of the earlier commits.
    if (error instanceof LanternError && ["tenant_not_found", "schema_conflict"].includes(error.code)) {
      progress = { rowCount: 0, edgeCount: 0 };
    }
    throw new LoadError(error, progress, commits.listUnresolvedIds());
  }
}
