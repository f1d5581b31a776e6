import createLimiter from "p-limit";

import { endSession, getToken } from "../session/session";
import { parseJson, stringifyJson } from "./json";
import type { QueryResponse } from "./types";

/** Longer than a takeover followed by a query with the default timeout. */
const REQUEST_TIMEOUT_MS = 30_000;

/** A 429 is retried, since the console shares a tenant's quota with its application. */
const [MAX_ATTEMPT_COUNT, MAX_RETRY_DELAY_MS] = [20, 400];

/** A browser opens six HTTP/1.1 connections to a host. Tenants that wait must leave one for the cluster status. */
const limitTenantRequests = createLimiter(4);

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
    /** The error object of the reply. */
    readonly details: Record<string, unknown>,
  ) {
    super(message);
  }
}

interface Reply<T> {
  value: T;
  /** Whether the tenant's owner has answered. A released tenant has none. */
  hasOwner: boolean;
}

export async function fetchJson<T>(path: string, signal: AbortSignal, body?: string): Promise<T> {
  return (await fetchReply<T>(path, signal, body)).value;
}

/** Sends a GET, or a POST of `body`. A 401 ends the session, with the server's reason. */
export async function fetchReply<T>(path: string, signal: AbortSignal, body?: string): Promise<Reply<T>> {
  const startRequest = (): Promise<Reply<T>> => sendRequest(path, signal, body);
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await (path.startsWith("/v1/tenants") ? limitTenantRequests(startRequest) : startRequest());
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 429 && attemptCount < MAX_ATTEMPT_COUNT)) throw error;
      await new Promise((resolve) => setTimeout(resolve, MAX_RETRY_DELAY_MS * Math.random()));
    }
  }
}

async function sendRequest<T>(path: string, signal: AbortSignal, body?: string): Promise<Reply<T>> {
  const token = getToken();
  let response, text;
  try {
    response = await fetch(path, {
      method: body === undefined ? "GET" : "POST",
      headers: token ? { Authorization: `Bearer ${encodeURIComponent(token)}` } : {},
      body,
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    });
    text = await response.text();
  } catch (cause) {
    throw new Error(`${location.host} does not answer.`, { cause });
  }
  if (response.ok) return { value: parseJson(text) as T, hasOwner: response.headers.has("Lantern-Owner") };
  // A proxy's error page is not JSON.
  const isJson = response.headers.get("Content-Type") === "application/json";
  const details = (isJson && JSON.parse(text).error) || {};
  const message: string = details.message ?? `HTTP status ${response.status}`;
  if (response.status === 401 && token === getToken()) endSession(token ? message : undefined);
  throw new ApiError(response.status, message, details);
}

export function getTenantPath(tenant: string, suffix = ""): string {
  return `/v1/tenants/${encodeURIComponent(tenant)}${suffix}`;
}

export function runQueries(
  tenant: string,
  queries: object[],
  signal: AbortSignal,
  snapshot: { at_time?: string; at_position?: number } = {},
): Promise<QueryResponse> {
  return fetchJson(getTenantPath(tenant, "/query"), signal, stringifyJson({ queries, ...snapshot }));
}

export function isForbidden(error: unknown): boolean {
  return error instanceof ApiError && error.status === 403;
}
