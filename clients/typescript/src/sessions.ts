/** What a client has learned about tenants and about the nodes' clocks. */

import type { RetryBudgets } from "./retry-budget.js";

export const MAX_PENDING_REQUEST_COUNT = 100_000;
const MAX_CLOCK_SAMPLE_COUNT = 32;
const MAX_PINNED_POSITION_COUNT = 1024;
const MAX_PIN_COUNT_PER_POSITION = 1024;

/** The request ids that are in flight or have an unknown outcome, each with the incarnation that it was sent to. */
export type PendingRequests = Map<string, number>;

/** The reply to `GET …/incarnation`. */
export interface TenantGeneration {
  incarnation: number;
  vector_fields?: string[];
  vector_fields_generation?: number;
  load_ticket?: string;
}

/** The `Lantern-Owner` and the `Lantern-Database` of a reply. */
export interface FollowedOwner {
  url: string;
  databaseId: string;
}

/** What a client has learned about one tenant. */
export interface TenantSession {
  position: number;
  followedOwner?: FollowedOwner;
  /** The `Lantern-Owner` of the last success or `overloaded`, unless an attempt has failed otherwise since. */
  ownerUrl?: string;
  ownerId?: string;
  incarnation?: number;
  /** The last lookup of the vector fields, which holds only for its own incarnation. */
  vectorFields?: TenantGeneration;
  pendingRequests: PendingRequests;
  retryBudgets?: RetryBudgets;
  /** By request id, the names of the targets of this tenant's copies. */
  copyTargets?: Map<string, string>;
  /** By position, the ids of `pinSnapshot` that have not been unpinned, also expired ones. An empty list stays. */
  snapshotPinIds?: Map<number, string[]>;
}

/** Sets `key`, and removes the oldest entry if `map` then has more than `maxSize`. */
export function insertBounded<Key, Value>(map: Map<Key, Value>, key: Key, value: Value, maxSize: number): void {
  map.delete(key);
  if (map.set(key, value).size > maxSize) map.delete(map.keys().next().value as Key);
}

export function addPendingRequest(requests: PendingRequests, requestId: string, incarnation: number): void {
  insertBounded(requests, requestId, incarnation, MAX_PENDING_REQUEST_COUNT);
}

export function addCopyTarget(session: TenantSession, requestId: string, target: string): void {
  insertBounded((session.copyTargets ??= new Map<string, string>()), requestId, target, MAX_PENDING_REQUEST_COUNT);
}

export function addSnapshotPin(session: TenantSession, position: number, pinId: string): void {
  const pins = (session.snapshotPinIds ??= new Map<number, string[]>());
  const pinIds = pins.get(position) ?? [];
  if (pinIds.length < MAX_PIN_COUNT_PER_POSITION) pinIds.push(pinId);
  const unpinnedEntry = pins.size >= MAX_PINNED_POSITION_COUNT && [...pins].find(([, ids]) => ids.length === 0);
  if (unpinnedEntry) pins.delete(unpinnedEntry[0]);
  insertBounded(pins, position, pinIds, MAX_PINNED_POSITION_COUNT);
}

/** Returns the id of the only pin at `position`, or `undefined` if it has been unpinned. */
export function findSnapshotPin(session: TenantSession, position: number): string | undefined {
  const pinIds = session.snapshotPinIds?.get(position);
  if (!pinIds) throw new RangeError(`this client has not pinned position ${position}; pass the pin's id to deletePin`);
  if (pinIds.length > 1) throw new RangeError(`this client has several pins at position ${position}; pass the pin's id`);
  return pinIds[0];
}

export function removeSnapshotPin(session: TenantSession, pinId: string): void {
  for (const pins of session.snapshotPinIds?.values() ?? []) {
    const index = pins.indexOf(pinId);
    if (index >= 0) pins.splice(index, 1);
  }
}

/** Readings of the nodes' clocks. A query echoes them, so that an owner notices if its own clock has stopped. */
export class ClockSamples {
  /** By node id: the `Lantern-Clock` of a reply, and when its request was sent. */
  readonly #samples = new Map<string, { header: string; sendTime: number }>();

  /** Stores the sample in a reply's `header`, if it has one. Returns the node id. */
  recordHeader(header: string, sendTime: number): string {
    const [nodeId = "", sample] = header.split(".");
    if (sample) insertBounded(this.#samples, nodeId, { header, sendTime }, MAX_CLOCK_SAMPLE_COUNT);
    return nodeId;
  }

  /** Returns the echo of the owner's sample, or of all samples if the owner is not known. */
  formatHeader(ownerId = ""): string {
    const ownerSample = this.#samples.get(ownerId);
    const samples = ownerSample ? [ownerSample] : [...this.#samples.values()];
    const echoes = samples.map(({ header, sendTime }) => `${header}.${Math.ceil(performance.now() - sendTime)}`);
    return echoes.join(",") || "none";
  }
}
