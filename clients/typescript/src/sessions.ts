/** What a client has learned about tenants and about the nodes' clocks. */

import type { Pin } from "./types.js";

export const MAX_PENDING_REQUEST_COUNT = 100_000;
const MAX_CLOCK_SAMPLE_COUNT = 32;
const MAX_PINNED_POSITION_COUNT = 1024;
/** Pins of one position that expire within this time of each other are interchangeable. */
export const MAX_PIN_EXPIRY_DIFFERENCE_SECONDS = 60;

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
  /** The `Lantern-Owner` of the last successful reply, unless an attempt has failed since. */
  ownerUrl?: string;
  ownerId?: string;
  incarnation?: number;
  /** The last lookup of the vector fields, which holds only for its own incarnation. */
  vectorFields?: TenantGeneration;
  pendingRequests: PendingRequests;
  /** By request id, the names of the targets of this tenant's copies. */
  copyTargets?: Map<string, string>;
  /** By position, the remaining pins of `pinSnapshot`. An empty list stays. */
  snapshotPinIds?: Map<number, SnapshotPin[]>;
}

interface SnapshotPin {
  id: string;
  expiresAt: number;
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

export function addSnapshotPin(session: TenantSession, position: number, pin: SnapshotPin): void {
  const pins = (session.snapshotPinIds ??= new Map<number, SnapshotPin[]>());
  const pinIds = pins.get(position) ?? [];
  pinIds.push(pin);
  const unpinnedEntry = pins.size >= MAX_PINNED_POSITION_COUNT && [...pins].find(([, ids]) => ids.length === 0);
  if (unpinnedEntry) pins.delete(unpinnedEntry[0]);
  insertBounded(pins, position, pinIds, MAX_PINNED_POSITION_COUNT);
}

export function removeSnapshotPin(session: TenantSession, pinId: string): void {
  for (const pins of session.snapshotPinIds?.values() ?? []) {
    const index = pins.findIndex(({ id }) => id === pinId);
    if (index >= 0) pins.splice(index, 1);
  }
}

/** Updates the expiry of `renewedPin`, if that is a remaining pin of `pinSnapshot`. Returns `renewedPin`. */
export function recordPinRenewal(session: TenantSession, renewedPin: Pin): Pin {
  const pin = session.snapshotPinIds?.get(renewedPin.position)?.find(({ id }) => id === renewedPin.id);
  if (pin) pin.expiresAt = Math.max(pin.expiresAt, Number(renewedPin.expires_at));
  return renewedPin;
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
