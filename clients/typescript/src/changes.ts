/** Ties all attempts of a change to one incarnation of its tenant, so that it takes effect at most once. */

import { randomUUID } from "node:crypto";

import { type ErrorDetails, LanternError } from "./errors.js";
import type { Call, Router } from "./routing.js";
import { addPendingRequest, type PendingRequests, type TenantGeneration, type TenantSession } from "./sessions.js";
import type { Transaction } from "./transaction.js";

interface Generation extends TenantGeneration {
  drop_generation?: number;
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
    const idempotencyKey = randomUUID();
    const getHeaders = (): Record<string, string> => ({
      "idempotency-key": idempotencyKey,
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
    const hasOtherArrays = arrayFields.some((name) => !this.session.vectorFields?.names.includes(name));
    let knownIncarnation = pendingRequests.get(requestId) ?? (hasOtherArrays ? undefined : this.session.incarnation);
    const fixedGeneration = transaction?.generation;
    if (fixedGeneration) knownIncarnation = fixedGeneration.incarnation;
    if (knownIncarnation === undefined) {
      const lookup = await this.#lookUp("/incarnation", call, deadline);
      knownIncarnation = this.session.incarnation = lookup.incarnation;
      const names = lookup.vector_fields ?? arrayFields;
      this.session.vectorFields = { names, generation: lookup.vector_fields_generation };
    }
    const vectorNames = fixedGeneration ? fixedGeneration.vector_fields : this.session.vectorFields?.names;
    const body = transaction?.encode(vectorNames ?? []) ?? call.body;
    let generation = transaction?.listArrayFields().length ? this.session.vectorFields?.generation : undefined;
    if (fixedGeneration) generation = fixedGeneration.vector_fields_generation;
    let revisedBody: Buffer | undefined;
    call = { ...call, body, getRevisedBody: () => revisedBody };
    const hasUnknownAttempt = pendingRequests.has(requestId);
    let incarnation = pendingRequests.get(requestId) ?? knownIncarnation;
    const getHeaders = (): Record<string, string> => {
      addPendingRequest(pendingRequests, requestId, incarnation);
      const headers = { "lantern-incarnation": `${incarnation}` };
      return generation === undefined ? headers : { ...headers, "lantern-drop-generation": `${generation}` };
    };
    const reviseError: Call["reviseError"] = (details, durationMs, followsUnknownAttempt) => {
      if (details.code !== "tenant_not_found" && details.code !== "schema_conflict") return details;
      // The vector fields may have changed, so the next attempt sends lists, which suit every field.
      this.session.vectorFields = generation = undefined;
      revisedBody = transaction?.encode([]);
      if (details.code === "schema_conflict") return { ...details, retryable: !fixedGeneration };
      const replacement = (this.session.incarnation = details.incarnation as number | undefined);
      // If the tenant was deleted during the attempt, a proxy's copy may have reached it before.
      if (followsUnknownAttempt || durationMs > Number(details.age_ms ?? 0)) {
        return { ...details, outcome: "unknown" };
      }
      if (replacement === undefined || fixedGeneration) return details;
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
