/**
 * Keeps the commits of a load in one generation of the tenant, and those of a failed load from arriving late.
 *
 * Each commit carries the load's ticket. The owner refuses an outdated ticket, and returns a renewed one with a
 * `confirmation_token`. A small request with both then replaces a second upload. The whole commit is sent again if the
 * owner no longer holds it, and after an abort, whose replay lets the error name the invalid row.
 */

import { LanternError } from "./errors.js";
import { insertBounded, MAX_PENDING_REQUEST_COUNT, type TenantGeneration } from "./sessions.js";
import type { Tenant } from "./tenant.js";
import type { Transaction } from "./transaction.js";

/** The errors of `resolve` after which the request id can no longer commit. */
const FINAL_ERROR_CODES = ["tenant_not_found", "request_expired"];
/** A commit takes two calls if its ticket is outdated, and more only after a timeout or a takeover. */
const MAX_CALL_COUNT = 32;
/** The errors of a confirmation whose commit is not held. The second is that of an owner which runs release 0.3.0. */
const UNKNOWN_TOKEN_ERROR_CODES = ["precondition_failed", "invalid_request"];

/** A commit of a failed load. Other URLs may belong to its database or to another, so each resolves it once. */
interface UnresolvedCommit {
  tenantName: string;
  urls: readonly string[];
  resolvedUrls: string[];
}

/** By request id. All clients share this, since a load is often repeated through a new one. */
const unresolvedCommits = new Map<string, UnresolvedCommit>();

/** @internal The commits of one load. */
export class LoadCommits {
  #loadTicket: string | undefined;
  readonly #unknownRequestIds = new Set<string>();

  constructor(
    readonly tenant: Tenant,
    readonly urls: readonly string[],
    readonly generation: TenantGeneration,
  ) {
    this.#loadTicket = generation.load_ticket;
  }

  /** Fails if a deletion, a restore or a field drop has followed `generation`. */
  async commitTransaction(transaction: Transaction): Promise<void> {
    try {
      await this.#commitWithTicket(transaction);
      this.#unknownRequestIds.delete(transaction.requestId);
    } catch (error) {
      if (!(error instanceof LanternError) || error.outcome === "unknown") {
        this.#unknownRequestIds.add(transaction.requestId);
      }
      throw error;
    }
  }

  /** Leaves the commits without an outcome for the next load to resolve. This load must not send them again. */
  recordUnknownOutcomes(): void {
    for (const requestId of this.#unknownRequestIds) {
      const commit = { tenantName: this.tenant.name, urls: this.urls, resolvedUrls: [] };
      insertBounded(unresolvedCommits, requestId, commit, MAX_PENDING_REQUEST_COUNT);
    }
  }

  listUnresolvedIds(): string[] {
    return this.#listUnresolvedCommits().map(([requestId]) => requestId);
  }

  async resolveFailedLoads(): Promise<void> {
    for (const [requestId, commit] of this.#listUnresolvedCommits()) {
      await this.tenant.resolve(requestId).catch((error: unknown) => {
        if (!(error instanceof LanternError && FINAL_ERROR_CODES.includes(error.code))) throw error;
      });
      commit.resolvedUrls.push(...this.urls);
      if (this.#sharesUrl(commit.urls)) unresolvedCommits.delete(requestId);
    }
  }

  async #commitWithTicket(transaction: Transaction): Promise<void> {
    transaction.generation = { ...this.generation, load_ticket: this.#loadTicket };
    transaction.confirmationToken = undefined;
    for (let callCount = 1; ; callCount++) {
      try {
        await this.tenant.commit(transaction);
        return;
      } catch (error) {
        if (!(error instanceof LanternError) || callCount >= MAX_CALL_COUNT) throw error;
        const { load_ticket: renewedTicket, confirmation_token: token } = error.details;
        const needsUpload = UNKNOWN_TOKEN_ERROR_CODES.includes(error.code) || error.outcome === "aborted";
        if (typeof renewedTicket === "string") this.#loadTicket = renewedTicket;
        else if (!(transaction.confirmationToken && needsUpload)) throw error;
        transaction.generation = { ...this.generation, load_ticket: this.#loadTicket };
        transaction.confirmationToken = token as string | undefined;
      }
    }
  }

  #listUnresolvedCommits(): [string, UnresolvedCommit][] {
    return [...unresolvedCommits].filter(
      ([, commit]) => commit.tenantName === this.tenant.name && !this.#sharesUrl(commit.resolvedUrls),
    );
  }

  #sharesUrl(urls: readonly string[]): boolean {
    return urls.some((url) => this.urls.includes(url));
  }
}
