/**
 * Decides when a slow attempt gets a hedge: a copy of its request on a new connection.
 *
 * A probe that is answered proves nothing about the attempt, because a load balancer may have sent the two to different
 * nodes, and a NAT may have forgotten only the attempt's connection. But the attempt may also be healthy and slow, so
 * it is never cancelled. The first usable reply of the attempt or its hedge counts. The node treats the copy like one
 * that a proxy has repeated.
 *
 * A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in each round trip, so
 * the duration of a probe, which waits in the same queues, bounds the time that the request body can need. On a long path
 * that bound is far too high for a large body. A *padded* probe then measures the time for ten packets.
 *
 * A load balancer can send a hedge to the paused node too. So the first hedges follow each other quickly, and do not wait
 * for a probe, which may be at that node itself. Each replaces the previous one. A query would lose its work by that, so
 * its hedges get twice the time of the last from the start.
 */

/** A slow attempt consults its schedule this often. */
export const HEDGE_CHECK_INTERVAL_MS = 100;
const HEDGE_DELAY_MS = 3000;
const QUICK_HEDGE_INTERVAL_MS = 1000;
/** Later hedges could not meet the 10 s of a failover, and leave a slow call the time to finish. */
const QUICK_HEDGE_PERIOD_MS = 8000;
/** For this long after a probe of a URL got no reply, its attempts skip `HEDGE_DELAY_MS`. */
const SUSPICION_MS = 10_000;
const MIN_BYTES_PER_ROUND_TRIP = 1024;
/** nginx accepts a header of up to 8 KiB. */
const PADDING = "X".repeat(7 << 10);
export const PADDING_HEADERS = { "lantern-padding-1": PADDING, "lantern-padding-2": PADDING };
const PADDING_BYTES = Object.keys(PADDING_HEADERS).length * PADDING.length;
/** Padded probes add at most a third to a body of this size. */
const MIN_MEASURED_BODY_BYTES = 128 << 10;
const MAX_PADDED_PROBE_COUNT = 3;
/** Limits the load that one client adds to a cluster whose replies are all slow. */
export const MAX_HEDGE_COUNT = 16;

export interface ProbeResult {
  status: number;
  durationMs: number;
}

/** The times of the hedges of one attempt. */
export class HedgeSchedule {
  readonly #startTime: number;
  readonly #firstDelayMs: number;
  #minMs = 0;
  #maxProbeMs: number | undefined;
  #bytesPerProbe = MIN_BYTES_PER_ROUND_TRIP;
  #paddedProbeCount = 0;

  /** `failureTime` is when a probe of the attempt's URL last got no reply. */
  constructor(
    readonly bodyBytes: number,
    waitMs: number,
    readonly isQuery: boolean,
    failureTime = -Infinity,
  ) {
    const now = performance.now();
    this.#startTime = now + waitMs;
    this.#firstDelayMs = now - failureTime < SUSPICION_MS ? 0 : HEDGE_DELAY_MS;
  }

  recordProbe(durationMs: number): void {
    this.#maxProbeMs = Math.max(this.#maxProbeMs ?? 0, durationMs);
  }

  needsPaddedProbe(): boolean {
    if (this.bodyBytes < MIN_MEASURED_BODY_BYTES || this.#bytesPerProbe === PADDING_BYTES) return false;
    const uploadMs = this.#estimateUploadMs();
    return this.#paddedProbeCount < MAX_PADDED_PROBE_COUNT && uploadMs > QUICK_HEDGE_INTERVAL_MS && uploadMs < Infinity;
  }

  /** Only a success counts, because a rejection can precede the end of the probe's upload. */
  recordPaddedProbe(probe: ProbeResult | undefined): void {
    this.#paddedProbeCount++;
    if (probe?.status !== 200) return;
    this.recordProbe(probe.durationMs);
    this.#bytesPerProbe = PADDING_BYTES;
  }

  isDue(): boolean {
    return performance.now() - this.#startTime > Math.max(this.#firstDelayMs + this.#estimateUploadMs(), this.#minMs);
  }

  recordHedge(): void {
    const elapsedMs = performance.now() - this.#startTime;
    const isQuick = !this.isQuery && elapsedMs < QUICK_HEDGE_PERIOD_MS;
    this.#minMs = isQuick ? elapsedMs + QUICK_HEDGE_INTERVAL_MS + this.#estimateUploadMs() : 2 * elapsedMs;
  }

  /** A body of one packet costs no more than a probe, so it needs no answered one. */
  #estimateUploadMs(): number {
    if (this.#maxProbeMs === undefined) return this.bodyBytes < MIN_BYTES_PER_ROUND_TRIP ? 0 : Infinity;
    return (1 + Math.floor(this.bodyBytes / this.#bytesPerProbe)) * this.#maxProbeMs;
  }
}

/** The attempt may still succeed although its hedge met an expired token, an overload or a failure. */
export function isUsableHedgeStatus(status: number): boolean {
  return status < 500 && status !== 401 && status !== 429;
}
