/**
 * Limits the retries after `overloaded`, which would otherwise multiply the load that caused the refusals.
 *
 * A retry needs a token, and a call without one waits instead of failing. Tokens come from the time, so that the client
 * keeps probing, and from successes, so that a backlog drains exponentially fast once the node has capacity again.
 */

import { setTimeout as sleep } from "node:timers/promises";

const MAX_TOKEN_COUNT = 10;
const TOKENS_PER_SUCCESS = 2;
const MS_PER_TOKEN = 1000;
const MAX_TOKEN_POLL_MS = 500;
/** `Retry-After` is doubled for each earlier refusal of the call, up to this. */
const MAX_OVERLOAD_BACKOFF_MS = 4000;
/** That backoff ends this long before the call's deadline, which leaves the time for one more attempt. */
const LAST_ATTEMPT_MS = 2000;

/** A token bucket. */
export class RetryBudget {
  /** The bucket holds one token for each `MS_PER_TOKEN` since this time. */
  #emptyTime = -Infinity;

  /** Returns `false` if no token is available before `deadline`. */
  async waitForToken(deadline: number): Promise<boolean> {
    while (!this.#takeToken(performance.now())) {
      const delayMs = (MAX_TOKEN_POLL_MS * (1 + Math.random())) / 2;
      if (performance.now() + delayMs >= deadline) return false;
      await sleep(delayMs);
    }
    return true;
  }

  recordSuccess(): void {
    this.#emptyTime -= TOKENS_PER_SUCCESS * MS_PER_TOKEN;
  }

  #takeToken(now: number): boolean {
    const emptyTime = Math.max(this.#emptyTime, now - MAX_TOKEN_COUNT * MS_PER_TOKEN) + MS_PER_TOKEN;
    if (emptyTime <= now) this.#emptyTime = emptyTime;
    return emptyTime <= now;
  }
}

/** A node refuses the reads and the writes of each tenant independently, so each has its own budget. */
export class RetryBudgets {
  readonly reads = new RetryBudget();
  readonly writes = new RetryBudget();
}

/** Returns the time to wait after a refusal that `refusalCount` others of its call have preceded. */
export function drawOverloadBackoffMs(retryAfterMs: number, refusalCount: number, deadline: number): number {
  const doubledMs = Math.min(MAX_OVERLOAD_BACKOFF_MS, retryAfterMs * 2 ** Math.min(refusalCount, 8));
  const backoffMs = Math.max(retryAfterMs, doubledMs) * (1 + Math.random() / 2);
  return Math.min(backoffMs, deadline - LAST_ATTEMPT_MS - performance.now());
}
