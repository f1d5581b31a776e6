// The token, which lasts as long as the browser tab, and the replies that were fetched with it.

import { QueryClient } from "@tanstack/react-query";
import { useSyncExternalStore } from "react";

const TOKEN_KEY = "lantern-token";

interface Session {
  needsSignIn: boolean;
  /** Why the server refused the last token. */
  refusal?: string;
}

export const queryClient = new QueryClient({
  defaultOptions: { queries: { retry: false, gcTime: 0, refetchOnWindowFocus: false, networkMode: "always" } },
});

let session: Session = { needsSignIn: false };
const listeners = new Set<() => void>();

function replaceSession(next: Session): void {
  session = next;
  queryClient.clear();
  listeners.forEach((listener) => listener());
}

function subscribeToSession(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

export function useSession(): Session {
  return useSyncExternalStore(subscribeToSession, () => session);
}

export function getToken(): string | null {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function startSession(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
  replaceSession({ needsSignIn: false });
}

export function endSession(refusal?: string): void {
  sessionStorage.removeItem(TOKEN_KEY);
  replaceSession({ needsSignIn: true, refusal });
}

/** Ends the session if its token, which a node has verified, cannot read any page of a tenant. */
export function requireReadScope(): void {
  const payload = getToken()?.split(".")[1];
  if (!payload) return;
  const { scopes } = JSON.parse(atob(payload.replaceAll("-", "+").replaceAll("_", "/"))) as { scopes: string[] };
  if (!scopes.includes("read"))
    endSession("the console needs a token with the scope read, or with admin on all tenants");
}
