/** What a client has learned about tenants and about the nodes' clocks. */

import type { Pin } from "./types.js";

export const MAX_PENDING_REQUEST_COUNT = 100_000;
const MAX_CLOCK_SAMPLE_COUNT = 32;
const MAX_PINNED_POSITION_COUNT = 1024;
/** Pins of one position are interchangeable if they have one TTL, or expire within this time of each other. */
const MAX_PIN_EXPIRY_DIFFERENCE_SECONDS = 60;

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
  /** The TTL of the call that set `expiresAt`. */
  ttlSeconds: number;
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

/** Adds `pin`, and removes those of its position that had expired before its creation. */
export function addSnapshotPin(session: TenantSession, pin: Pin, ttlSeconds: number): void {
  const [position, expiresAt] = [pin.position, Number(pin.expires_at)];
  const pins = (session.snapshotPinIds ??= new Map<number, SnapshotPin[]>());
  const pinIds = pins.get(position) ?? [];
  const unexpiredPins = pinIds.filter((other) => other.expiresAt + ttlSeconds >= expiresAt);
  pinIds.splice(0, pinIds.length, ...unexpiredPins, { id: pin.id, expiresAt, ttlSeconds });
  const unpinnedEntry = pins.size >= MAX_PINNED_POSITION_COUNT && [...pins].find(([, ids]) => ids.length === 0);
  if (unpinnedEntry) pins.delete(unpinnedEntry[0]);
  insertBounded(pins, position, pinIds, MAX_PINNED_POSITION_COUNT);
}

/** Removes and returns the pin at `position` that expires first, if any. It throws if the choice matters. */
export function takeSnapshotPin(session: TenantSession, position: number): SnapshotPin | undefined {
  const pins = session.snapshotPinIds?.get(position);
  if (!pins) throw new RangeError(`this client has not pinned position ${position}; pass the pin's id to deletePin`);
  const [firstPin] = pins.sort((left, right) => left.expiresAt - right.expiresAt);
  if (!firstPin) return undefined;
  const isDistinct = ({ expiresAt, ttlSeconds }: SnapshotPin): boolean =>
    ttlSeconds !== firstPin.ttlSeconds && expiresAt - firstPin.expiresAt > MAX_PIN_EXPIRY_DIFFERENCE_SECONDS;
  if (pins.some(isDistinct)) {
    throw new RangeError(`this client's pins at position ${position} expire at different times; pass a pin's id`);
  }
  return pins.shift();
}

export function removeSnapshotPin(session: TenantSession, pinId: string): void {
  for (const pins of session.snapshotPinIds?.values() ?? []) {
    const index = pins.findIndex(({ id }) => id === pinId);
    if (index >= 0) pins.splice(index, 1);
  }
}

/** Updates the expiry of `renewedPin`, if that is a remaining pin of `pinSnapshot`. Returns `renewedPin`. */
export function recordPinRenewal(session: TenantSession, renewedPin: Pin, ttlSeconds: number): Pin {
  const pin = session.snapshotPinIds?.get(renewedPin.position)?.find(({ id }) => id === renewedPin.id);
  const expiresAt = Number(renewedPin.expires_at);
  if (pin && pin.expiresAt < expiresAt) Object.assign(pin, { expiresAt, ttlSeconds });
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
