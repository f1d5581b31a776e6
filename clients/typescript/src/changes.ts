/** Ties all attempts of a change to one incarnation of its tenant, so that it takes effect at most once. */

import { type ErrorDetails, LanternError } from "./errors.js";
import type { Call, Router } from "./routing.js";
import { addPendingRequest, type PendingRequests, type TenantSession } from "./sessions.js";
import type { Transaction } from "./transaction.js";

interface Generation {
  incarnation: number;
  drop_generation?: number;
  vector_fields?: string[];
}

/** Awaits `reply`, and leaves `requestId` in `requests` only if its outcome is unknown. */
async function recordOutcome<T>(
  reply: Promise<T>,
  requests: PendingRequests,
  requestId: string,
  getIncarnation: () => number,
): Promise<T> {
  try {
    const result = await reply;
    requests.delete(requestId);
    return result;
  } catch (error) {
    if (error instanceof LanternError && error.outcome !== "unknown") requests.delete(requestId);
    else addPendingRequest(requests, requestId, getIncarnation());
    throw error;
  }
}

export class ChangeSender {
  constructor(
    readonly router: Router,
    readonly session: TenantSession,
    readonly tenantPath: string,
  ) {}

  /**
   * Sends a change other than a commit, with the generation that the tenant has now. If the tenant is absent,
   * `absentIncarnationKey` of that error names the incarnation. A request id with an unknown outcome keeps its own.
   */
  async sendWithGeneration<T>(call: Call, absentIncarnationKey?: string): Promise<T> {
    const deadline = performance.now() + call.timeoutMs;
    const [{ requestId }, { pendingRequests }] = [call, this.session];
    const pendingIncarnation = pendingRequests.get(requestId ?? "");
    const hasUnknownAttempt = pendingIncarnation !== undefined;
    const generation: Generation = hasUnknownAttempt
      ? { incarnation: pendingIncarnation }
      : await this.#lookUp("/generation", call, deadline).catch((error: unknown) => {
          const incarnation = error instanceof LanternError && error.details[absentIncarnationKey ?? ""];
          if (typeof incarnation !== "number") throw error;
          return { incarnation };
        });
    if (!hasUnknownAttempt) this.session.incarnation = generation.incarnation;
    const getHeaders = (): Record<string, string> => ({
      "lantern-incarnation": `${generation.incarnation}`,
      "lantern-drop-generation": `${generation.drop_generation ?? 0}`,
    });
    // The tenant existed at the lookup, so a proxy's copy of the attempt may have reached it.
    const reviseError = (details: ErrorDetails): ErrorDetails =>
      details.code === "tenant_not_found" ? { ...details, outcome: "unknown" } : details;
    const reply = this.router
      .sendCall<T>({ ...call, hasUnknownAttempt, getHeaders, reviseError }, deadline)
      .finally(() => (this.session.vectorFields = undefined));
    if (requestId === undefined) return reply;
    addPendingRequest(pendingRequests, requestId, generation.incarnation);
    return recordOutcome(reply, pendingRequests, requestId, () => generation.incarnation);
  }

  /** Sends a commit or a resolve to the incarnation that got the earlier attempts of `requestId`, if there are any. */
  async sendWithIncarnation<T>(
    call: Call,
    requestId: string,
    pendingRequests: PendingRequests,
    transaction?: Transaction,
  ): Promise<T> {
    const deadline = performance.now() + call.timeoutMs;
    const arrayFields = transaction?.listArrayFields() ?? [];
    const hasOtherArrays = arrayFields.some((name) => !this.session.vectorFields?.includes(name));
    let knownIncarnation = pendingRequests.get(requestId) ?? (hasOtherArrays ? undefined : this.session.incarnation);
    if (knownIncarnation === undefined) {
      const lookup = await this.#lookUp("/incarnation", call, deadline);
      knownIncarnation = this.session.incarnation = lookup.incarnation;
      this.session.vectorFields = lookup.vector_fields ?? arrayFields;
    }
    call = { ...call, body: transaction?.encode(this.session.vectorFields ?? []) ?? call.body };
    const hasUnknownAttempt = pendingRequests.has(requestId);
    let incarnation = pendingRequests.get(requestId) ?? knownIncarnation;
    const getHeaders = (): Record<string, string> => {
      addPendingRequest(pendingRequests, requestId, incarnation);
      return { "lantern-incarnation": `${incarnation}` };
    };
    const reviseError: Call["reviseError"] = (details, durationMs, followsUnknownAttempt) => {
      if (details.code !== "tenant_not_found") return details;
      const replacement = (this.session.incarnation = details.incarnation as number | undefined);
      this.session.vectorFields = undefined;
      // If the tenant was deleted during the attempt, a proxy's copy may have reached it before.
      if (followsUnknownAttempt || durationMs > Number(details.age_ms ?? 0)) {
        return { ...details, outcome: "unknown" };
      }
      if (replacement === undefined) return details;
      incarnation = replacement;
      return { ...details, retryable: true };
    };
    const reply = this.router.sendCall<T>({ ...call, hasUnknownAttempt, getHeaders, reviseError }, deadline);
    return recordOutcome(reply, pendingRequests, requestId, () => incarnation);
  }

  #lookUp(path: string, call: Call, deadline: number): Promise<Generation> {
    return this.router.sendCall({ ...call, method: "GET", path: this.tenantPath + path, body: undefined }, deadline);
  }
}
