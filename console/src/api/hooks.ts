// Each reply is cached under its request, so a late one never appears in place of another's.

import { useQuery, type UseQueryOptions, type UseQueryResult } from "@tanstack/react-query";

import { openLink } from "../route";
import { queryClient } from "../session/session";
import { fetchJson, getTenantPath, isForbidden } from "./http";
import type { DeletedTenant, TenantList } from "./types";

export const TENANT_POLL_INTERVAL_MS = 2000;

interface CompleteTenantList {
  names: string[];
  deletedTenants: DeletedTenant[];
}

export function defineTenantQuery<T>(tenant: string, suffix = "", isPolled = true): UseQueryOptions<T> {
  return {
    queryKey: ["tenant", tenant, suffix],
    queryFn: ({ signal }) => fetchJson<T>(getTenantPath(tenant, suffix), signal),
    refetchInterval: ({ state }) => isPolled && !isForbidden(state.error) && TENANT_POLL_INTERVAL_MS,
    refetchOnWindowFocus: isPolled,
  };
}

export function useTenantResource<T>(tenant: string, suffix = "", isPolled = true): UseQueryResult<T> {
  return useQuery(defineTenantQuery<T>(tenant, suffix, isPolled));
}

/** Fetches everything on the page about `tenant` again. */
export function refreshTenant(tenant: string): Promise<void> {
  return queryClient.invalidateQueries({ queryKey: ["tenant", tenant] });
}

/** Opens the link of a submitted form, or refreshes its results if the form has not changed. */
export function submitLink(tenant: string, link: string): void {
  if (link === location.hash) void refreshTenant(tenant);
  else openLink(link);
}

export function useTenantList(isPolled = false): UseQueryResult<CompleteTenantList> {
  return useQuery({
    queryKey: ["tenants"],
    queryFn: ({ signal }) => fetchTenantList(signal),
    refetchInterval: isPolled && TENANT_POLL_INTERVAL_MS,
  });
}

async function fetchTenantList(signal: AbortSignal): Promise<CompleteTenantList> {
  const list: CompleteTenantList = { names: [], deletedTenants: [] };
  for (let query = ""; ;) {
    const page = await fetchJson<TenantList>(`/v1/tenants${query}`, signal);
    list.names.push(...page.tenants);
    list.deletedTenants.push(...(page.deleted_tenants ?? []));
    if (!page.next_cursor) return list;
    query = `?${new URLSearchParams({ cursor: page.next_cursor })}`;
  }
}
