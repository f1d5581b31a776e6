/**
 * Decides when a slow attempt gets a hedge: a copy of its request on a new connection.
 *
 * A probe that is answered proves nothing about the attempt, because a load balancer may have sent the two to different
 * nodes, and a NAT may have forgotten only the attempt's connection. But the attempt may also be healthy and slow, so
 * it is never cancelled. The first usable reply of the attempt or its hedge counts. The node treats the copy like one
 * that a proxy has repeated.
 *
 * A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in each round trip, so
 * the duration of a probe, which waits in the same queues, bounds the time that the request body can need.
 */

const HEDGE_DELAY_MS = 3000;
const MIN_BYTES_PER_ROUND_TRIP = 1024;
/** Limits the load that one client adds to a cluster whose replies are all slow. */
export const MAX_HEDGE_COUNT = 16;

/** The times of the hedges of one attempt. They double, and each hedge replaces the previous one. */
export class HedgeSchedule {
  readonly #startTime: number;
  readonly #roundTripCount: number;
  #maxProbeMs = 0;
  #minMs = 0;

  constructor(bodyBytes: number, waitMs: number) {
    this.#startTime = performance.now() + waitMs;
    this.#roundTripCount = 1 + Math.floor(bodyBytes / MIN_BYTES_PER_ROUND_TRIP);
  }

  /** Returns whether a hedge should start, after a probe has been answered in `probeMs`. */
  isDue(probeMs: number): boolean {
    this.#maxProbeMs = Math.max(this.#maxProbeMs, probeMs);
    const delayMs = HEDGE_DELAY_MS + this.#roundTripCount * this.#maxProbeMs;
    return performance.now() - this.#startTime >= Math.max(delayMs, this.#minMs);
  }

  recordHedge(): void {
    this.#minMs = 2 * (performance.now() - this.#startTime);
  }
}

/** The attempt may still succeed although its hedge met an expired token, an overload or a failure. */
export function isUsableHedgeStatus(status: number): boolean {
  return status < 500 && status !== 401 && status !== 429;
}
