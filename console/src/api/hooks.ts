// Each reply is cached under its request, so a late one never appears in place of another's.

import { useQuery, type UseQueryOptions, type UseQueryResult } from "@tanstack/react-query";

import { openLink } from "../route";
import { queryClient } from "../session/session";
import { fetchJson, fetchReply, getTenantPath, isForbidden } from "./http";
import type { DeletedTenant, Tenant, TenantList, Usage } from "./types";

export const TENANT_POLL_INTERVAL_MS = 2000;

export interface TenantSummary {
  usage: Usage;
  /** Absent for a released tenant. */
  tenant?: Tenant;
}

interface CompleteTenantList {
  names: string[];
  deletedTenants: DeletedTenant[];
}

function defineTenantQuery<T>(tenant: string, suffix = "", isPolled = true): UseQueryOptions<T> {
  return {
    queryKey: ["tenant", tenant, suffix],
    queryFn: ({ signal }) => fetchJson<T>(getTenantPath(tenant, suffix), signal),
    refetchInterval: ({ state }) => isPolled && !isForbidden(state.error) && TENANT_POLL_INTERVAL_MS,
    refetchOnWindowFocus: isPolled,
  };
}

/** Describing a released tenant would open it, whereas reading its usage does not. */
export function defineSummaryQuery(name: string): UseQueryOptions<TenantSummary> {
  return {
    ...defineTenantQuery<TenantSummary>(name, "summary"),
    queryFn: async ({ signal }) => {
      const { value: usage, hasOwner } = await fetchReply<Usage>(getTenantPath(name, "/usage"), signal);
      return { usage, tenant: hasOwner ? await fetchJson<Tenant>(getTenantPath(name), signal) : undefined };
    },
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
