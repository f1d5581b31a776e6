// The state of every page is in the URL's fragment, which a browser sends to no server or proxy.

import { useSyncExternalStore } from "react";

import type { Tenant } from "./api/types";

export interface Route {
  fragment: string;
  segments: string[];
  parameters: URLSearchParams;
}

export type TenantTab = "overview" | "changes" | "rows" | "graph" | "request";

export interface TabProps {
  tenant: Tenant;
  parameters: URLSearchParams;
}

function subscribeToFragment(listener: () => void): () => void {
  window.addEventListener("hashchange", listener);
  return () => window.removeEventListener("hashchange", listener);
}

export function useRoute(): Route {
  const fragment = useSyncExternalStore(subscribeToFragment, () => location.hash);
  const [path = ""] = fragment.split("?");
  return { fragment, segments: path.split("/").slice(1), parameters: new URLSearchParams(fragment.slice(path.length)) };
}

export function createTenantLink(
  tenant: string,
  tab: TenantTab = "overview",
  parameters: Record<string, string> | URLSearchParams = {},
): string {
  const query = new URLSearchParams(parameters).toString();
  return `#/tenants/${tenant}/${tab}${query && `?${query}`}`;
}

export function openLink(link: string): void {
  location.assign(link);
}

/** Adds no history entry, and updates the page at once, as a controlled input requires. */
export function replaceLink(link: string): void {
  history.replaceState(null, "", link);
  window.dispatchEvent(new HashChangeEvent("hashchange"));
}
