/** Ties all attempts of a change to one incarnation of its tenant, so that it takes effect at most once. */

import { type ErrorDetails, LanternError } from "./errors.js";
import { type Call, MAX_REQUEST_BYTES, type Router } from "./routing.js";
import { addPendingRequest, type PendingRequests, type TenantGeneration, type TenantSession } from "./sessions.js";
import { generateUuid, type Transaction } from "./transaction.js";

interface Generation extends TenantGeneration {
  drop_generation?: number;
  time_ms?: number;
}

/**
 * Returns whether a node can give this refusal without checking for another copy of the request. A proxy may have sent
 * one to another node first, which may have accepted the token: earlier, by another clock, or with another key file.
 * A quota may admit such a copy later.
 */
function mayFollowEffect({ outcome, retryable, code, quota }: ErrorDetails): boolean {
  if (outcome !== "refused") return false;
  return retryable || quota !== undefined || ["corruption", "newer_format", "unauthenticated"].includes(code);
}

/** Awaits `reply`, and leaves `requestId` in `requests` only if its outcome is unknown. */
async function recordOutcome<T>(
  reply: Promise<T>,
  requests: PendingRequests,
  requestId: string,
  getIncarnation: () => number | undefined,
): Promise<T> {
  try {
    const result = await reply;
    requests.delete(requestId);
    return result;
  } catch (error) {
    const incarnation = getIncarnation();
    if (error instanceof LanternError && error.outcome !== "unknown") requests.delete(requestId);
    else if (incarnation !== undefined) addPendingRequest(requests, requestId, incarnation);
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
   * A copy also names the incarnation of the tenant at `sourcePath`.
   */
  async sendWithGeneration<T>(call: Call, absentIncarnationKey?: string, sourcePath?: string): Promise<T> {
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
    const sourceIncarnation = sourcePath && (await this.#lookUpSource(sourcePath, call, deadline, hasUnknownAttempt));
    const idempotencyKey = generateUuid(generation.time_ms ?? Date.now());
    const path = call.needsPinUuid ? call.path + idempotencyKey : call.path;
    const getHeaders = (): Record<string, string> => ({
      "idempotency-key": idempotencyKey,
      "lantern-incarnation": `${generation.incarnation}`,
      ...(sourceIncarnation !== undefined && { "lantern-source-incarnation": `${sourceIncarnation}` }),
      ...(!hasUnknownAttempt && { "lantern-drop-generation": `${generation.drop_generation ?? 0}` }),
    });
    // The lookup has passed, so a proxy's earlier copy of the attempt may have passed too.
    const reviseError = (details: ErrorDetails): ErrorDetails =>
      details.code === "tenant_not_found" || mayFollowEffect(details) ? { ...details, outcome: "unknown" } : details;
    const reply = this.router
      .sendCall<T>({ ...call, path, hasUnknownAttempt, getHeaders, reviseError }, deadline)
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
    const [{ session }, fixedGeneration] = [this, transaction?.generation];
    const hasUnknownAttempt = pendingRequests.has(requestId);
    let incarnation = pendingRequests.get(requestId) ?? fixedGeneration?.incarnation ?? session.incarnation;
    let lookup = fixedGeneration ?? session.vectorFields;
    let [hasSent, hasBase64] = [false, false];
    const listVectorFields = (): string[] => (lookup?.incarnation === incarnation && lookup?.vector_fields) || [];
    const prepareAttempt = async (followsUnknownAttempt: boolean): Promise<Buffer | undefined> => {
      const arrayFields = transaction?.listArrayFields() ?? [];
      const hasOtherArrays = arrayFields.some((name) => !listVectorFields().includes(name));
      if (!fixedGeneration && (incarnation === undefined || hasOtherArrays)) {
        lookup = { vector_fields: arrayFields, ...(await this.#lookUp("/incarnation", call, deadline)) };
        [session.incarnation, session.vectorFields] = [lookup.incarnation, lookup];
        if (!hasSent && !followsUnknownAttempt) incarnation = pendingRequests.get(requestId) ?? lookup.incarnation;
      }
      const body = transaction?.encode(listVectorFields());
      [hasSent, hasBase64] = [true, Boolean(transaction?.listArrayFields().length)];
      if (incarnation !== undefined) addPendingRequest(pendingRequests, requestId, incarnation);
      return body;
    };
    const getHeaders = (): Record<string, string> => {
      const headers = { "lantern-incarnation": `${incarnation}` };
      const generation = fixedGeneration || hasBase64 ? lookup?.vector_fields_generation : undefined;
      return generation === undefined ? headers : { "lantern-drop-generation": `${generation}`, ...headers };
    };
    const reviseError: Call["reviseError"] = (details, durationMs, followsUnknownAttempt) => {
      if (mayFollowEffect(details)) return { ...details, outcome: "unknown" };
      // If the arrays had no vector field when the request id was first used, only the same lists equal them.
      if (details.code === "request_id_reused" && hasBase64 && transaction) {
        return { ...details, retryable: transaction.encode([]).length <= MAX_REQUEST_BYTES };
      }
      if (details.code !== "tenant_not_found" && details.code !== "schema_conflict") return details;
      session.vectorFields = lookup = undefined;
      if (details.code === "schema_conflict") return { ...details, retryable: !fixedGeneration };
      const replacement = (session.incarnation = details.incarnation as number | undefined);
      // If the tenant was deleted during the attempt, a proxy's copy may have reached it before.
      if (followsUnknownAttempt || durationMs > Number(details.age_ms ?? 0)) {
        return { ...details, outcome: "unknown" };
      }
      if (replacement === undefined || fixedGeneration) return details;
      incarnation = replacement;
      return { ...details, retryable: true };
    };
    // In V8, a literal that starts with a spread and then adds keys takes ten times as long.
    const fullCall = Object.assign({ hasUnknownAttempt, prepareAttempt, getHeaders, reviseError }, call);
    const reply = this.router.sendCall<T>(fullCall, deadline);
    return recordOutcome(reply, pendingRequests, requestId, () => incarnation);
  }

  /** Returns the incarnation that the copy `call` may read. */
  async #lookUpSource(
    sourcePath: string,
    call: Call,
    deadline: number,
    hasUnknownAttempt: boolean,
  ): Promise<number | undefined> {
    try {
      const lookup = { ...call, session: undefined, hasUnknownAttempt };
      return (await this.#lookUp("/incarnation", lookup, deadline, sourcePath)).incarnation;
    } catch (error) {
      const code = error instanceof LanternError && error.code;
      // The target can still answer a repeated copy, and an operator can copy a deleted tenant.
      if (code === "tenant_not_found" || code === "corruption") return 0;
      // A node that requires `write` for the lookup also ignores the condition.
      if (code === "forbidden") return undefined;
      throw error;
    }
  }

  #lookUp(path: string, call: Call, callDeadline: number, tenantPath = this.tenantPath): Promise<Generation> {
    const deadline = Math.min(callDeadline, performance.now() + this.router.getClientTimeoutMs());
    const lookup = { ...call, path: tenantPath + path, body: undefined, batchTenant: undefined };
    return this.router.sendCall({ ...lookup, method: "GET" }, deadline);
  }
}
