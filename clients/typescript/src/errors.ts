/** Errors. The class of an error says what the caller can assume about a commit, over all attempts of the call. */

export type Outcome = "refused" | "aborted" | "unknown";

/** The API's `error` object, with any further keys such as `current_version`. */
export interface ErrorDetails {
  code: string;
  message: string;
  outcome: Outcome;
  retryable: boolean;
  [key: string]: unknown;
}

export interface ErrorContext {
  requestId?: string;
  traceId?: string;
  cause?: unknown;
}

/**
 * The failure of a call, after all of its retries. It describes the last attempt, or the one before it if the call's
 * timeout interrupted the last.
 */
export abstract class LanternError extends Error {
  /** The API's error code, or `transport` if the attempt got no valid reply. */
  readonly code: string;
  readonly outcome: Outcome;
  readonly details: ErrorDetails;
  /** The id of the failed commit, for `resolve`. */
  readonly requestId: string | undefined;
  /** The id under which the node logged the attempt. */
  readonly traceId: string | undefined;

  constructor(details: ErrorDetails, { requestId, traceId, cause }: ErrorContext = {}) {
    super(`${details.code}: ${details.message}`, cause === undefined ? {} : { cause });
    this.name = new.target.name;
    this.code = details.code;
    this.outcome = details.outcome;
    this.details = details;
    this.requestId = requestId;
    this.traceId = traceId;
  }
}

/** No attempt of this call wrote anything. */
export class RefusedError extends LanternError {}

/** The request id has failed permanently. A new transaction needs a new id. */
export class AbortedError extends LanternError {}

/** The commit may be saved. Commit the same transaction again, or resolve `requestId`. */
export class UnknownOutcomeError extends LanternError {}
